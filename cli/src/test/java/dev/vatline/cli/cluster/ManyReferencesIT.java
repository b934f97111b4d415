package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Turns that each send over half of the references that a node with a small heap allows. */
class ManyReferencesIT {
    private static final int HEAP_MEBIBYTES = 96;
    private static final int KERNELS = 8;
    private static final int ROWS = 36;
    private static final int IN_A_ROW = 1_000;
    private static final int ROUNDS = 30;
    private static final Duration PATIENCE = Duration.ofMillis(100);

    interface Leaf extends Remote {}

    interface Hoard extends Remote {
        Promise<Void> fill(int row);

        Promise<Void> sendAll(Hoard to, int round);

        Promise<Void> take(List<Leaf> leaves);
    }

    static final class LeafObject extends Durable<Void> implements Leaf {}

    static final class HoardVat extends Durable<Void> implements Hoard {
        private final Table<Integer, List<Leaf>> rows = table();

        @Override
        public Promise<Void> fill(int row) {
            rows.put(
                    row,
                    Stream.generate(() -> export(Leaf.class, new LeafObject()))
                            .limit(IN_A_ROW)
                            .toList());
            return Promise.done();
        }

        @Override
        public Promise<Void> sendAll(Hoard to, int round) {
            meetOthers("met in round " + round);
            return IntStream.range(0, ROWS)
                    .mapToObj(row -> to.take(rows.get(row)))
                    .toList()
                    .getLast();
        }

        /** Makes the turns of all kernels overlap. Each thread has its own static fields, so they count in a property. */
        private static void meetOthers(String key) {
            Properties shared = System.getProperties();
            shared.merge(key, "x", (earlier, _) -> earlier + "x");
            long endNanos = System.nanoTime() + PATIENCE.toNanos();
            while (shared.getProperty(key).length() < KERNELS && System.nanoTime() - endNanos < 0) {
                LockSupport.parkNanos(100_000);
            }
        }

        @Override
        public Promise<Void> take(List<Leaf> leaves) {
            return Promise.done();
        }
    }

    @Test
    void aNodeOutlivesSuchTurnsInAllItsKernelsAtOnce() throws Exception {
        ClusterPlan plan = ClusterPlan.of(1)
                .kernelsPerNode(KERNELS)
                .heapMebibytes(HEAP_MEBIBYTES)
                .javaOptions(List.of("-XX:ActiveProcessorCount=" + 2 * KERNELS));
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            Client client = Client.connect(cluster.operatorOptions());
            try {
                LocalNode node = cluster.nodes().getFirst();
                List<Hoard> hoards = IntStream.range(0, KERNELS)
                        .mapToObj(kernel -> filled(client, kernel))
                        .toList();
                long succeeded = 0;
                for (int round = 0; round < ROUNDS; round++) {
                    int number = round;
                    List<Promise<Void>> sent = IntStream.range(0, KERNELS)
                            .mapToObj(kernel -> hoards.get(kernel).sendAll(hoards.get((kernel + 1) % KERNELS), number))
                            .toList();
                    while (node.isRunning() && !sent.stream().allMatch(Promise::isSettled)) {
                        Thread.sleep(100);
                    }
                    assertThat(node.isRunning()).isTrue();
                    // On a crowded machine a turn can pass its limit on time.
                    succeeded += sent.stream().filter(Promise::succeeded).count();
                }
                assertThat(succeeded).isGreaterThan(ROUNDS * KERNELS / 2);
            } finally {
                client.abort();
            }
        }
    }

    private static Hoard filled(Client client, int kernel) {
        Hoard hoard = client.await(client.create(
                "hoard-" + kernel,
                Hoard.class,
                TestPrograms.trusted(client, HoardVat.class).onKernel(kernel)));
        IntStream.range(0, ROWS).mapToObj(hoard::fill).forEach(client::await);
        return hoard;
    }
}
