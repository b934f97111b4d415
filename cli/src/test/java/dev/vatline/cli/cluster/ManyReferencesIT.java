package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Turns that each send over half of the references that a node with a small heap allows. */
class ManyReferencesIT {
    private static final int HEAP_MEBIBYTES = 96;
    private static final int KERNELS = 8;
    private static final int ROWS = 36;
    private static final int ROWS_IN_A_CALL = 76;
    private static final int IN_A_ROW = 1_000;
    private static final int ROUNDS = 30;

    /** It counts toward a turn's limit of 500 ms. */
    private static final Duration PATIENCE = Duration.ofMillis(200);

    interface Leaf extends Remote {}

    interface Hoard extends Remote {
        Promise<Void> fill(int row);

        Promise<Void> sendAll(Hoard to, int round);

        Promise<Void> take(List<Leaf> leaves);

        Promise<Void> sendThroughGate(Hoard to);

        Hoard gate();

        Promise<Integer> open();

        void keep(List<Leaf> leaves);
    }

    static final class LeafObject extends Durable<Void> implements Leaf {}

    static final class HoardVat extends Durable<Void> implements Hoard {
        private final Table<Integer, List<Leaf>> rows = table();
        private final Deferred<Hoard> gate = newPromise();
        private final Deferred<Integer> kept = newPromise();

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

        @Override
        public Promise<Void> sendThroughGate(Hoard to) {
            to.gate()
                    .keep(IntStream.range(0, ROWS_IN_A_CALL)
                            .mapToObj(rows::get)
                            .flatMap(List::stream)
                            .toList());
            return Promise.done();
        }

        @Override
        public Hoard gate() {
            return gate.promise().as(Hoard.class);
        }

        @Override
        public Promise<Integer> open() {
            gate.resolver().resolve(export(Hoard.class, this));
            return kept.promise();
        }

        @Override
        public void keep(List<Leaf> leaves) {
            rows.put(-1, leaves);
            kept.resolver().resolve(leaves.size());
        }
    }

    @Test
    void aNodeOutlivesCallsWithManyReferencesThatReachAllItsKernelsAtOnce() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(plan(256))) {
            Client client = Client.connect(cluster.operatorOptions());
            try {
                List<Hoard> hoards = filled(client, ROWS_IN_A_CALL);
                for (int kernel = 0; kernel < KERNELS; kernel++) {
                    client.await(hoards.get(kernel).sendThroughGate(hoards.get((kernel + 1) % KERNELS)));
                }

                List<Promise<Integer>> kept = hoards.stream().map(Hoard::open).toList();

                assertOutlives(cluster.nodes().getFirst(), kept);
                assertThat(kept).map(client::await).containsOnly(ROWS_IN_A_CALL * IN_A_ROW);
            } finally {
                client.abort();
            }
        }
    }

    @Test
    void aNodeOutlivesSuchTurnsInAllItsKernelsAtOnce() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(plan(HEAP_MEBIBYTES))) {
            Client client = Client.connect(cluster.operatorOptions());
            try {
                LocalNode node = cluster.nodes().getFirst();
                List<Hoard> hoards = filled(client, ROWS);
                for (int round = 0; round < ROUNDS; round++) {
                    int number = round;
                    IntFunction<Promise<Void>> turn =
                            kernel -> hoards.get(kernel).sendAll(hoards.get((kernel + 1) % KERNELS), number);
                    List<Promise<Void>> sent =
                            IntStream.range(0, KERNELS).mapToObj(turn).toList();
                    assertOutlives(node, sent);
                    // A crowded machine can take a turn past its limit on time. That one is sent again.
                    while (sent.stream().anyMatch(ManyReferencesIT::ranOutOfTime)) {
                        List<Promise<Void>> last = sent;
                        sent = IntStream.range(0, KERNELS)
                                .mapToObj(kernel ->
                                        ranOutOfTime(last.get(kernel)) ? turn.apply(kernel) : last.get(kernel))
                                .toList();
                        assertOutlives(node, sent);
                    }
                    sent.forEach(client::await);
                }
            } finally {
                client.abort();
            }
        }
    }

    private static boolean ranOutOfTime(Promise<Void> turn) {
        return turn.failure()
                .filter(it -> it.getMessage().contains("ran for more than 500 ms"))
                .isPresent();
    }

    private static ClusterPlan plan(int heapMebibytes) {
        return ClusterPlan.of(1)
                .kernelsPerNode(KERNELS)
                .heapMebibytes(heapMebibytes)
                .javaOptions(List.of("-XX:ActiveProcessorCount=" + 2 * KERNELS));
    }

    private static void assertOutlives(LocalNode node, List<? extends Promise<?>> results) throws InterruptedException {
        while (node.isRunning() && !results.stream().allMatch(Promise::isSettled)) {
            Thread.sleep(100);
        }
        assertThat(node.isRunning()).isTrue();
    }

    private static List<Hoard> filled(Client client, int rows) {
        return IntStream.range(0, KERNELS)
                .mapToObj(kernel -> filled(client, kernel, rows))
                .toList();
    }

    private static Hoard filled(Client client, int kernel, int rows) {
        Hoard hoard = client.await(client.create(
                "hoard-" + kernel,
                Hoard.class,
                TestPrograms.trusted(client, HoardVat.class).onKernel(kernel)));
        IntStream.range(0, rows).mapToObj(hoard::fill).forEach(client::await);
        return hoard;
    }
}
