package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Census;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Trusted turns that no limit can stop, on real nodes. The test restarts a node that ends, as a supervisor would. */
@Timeout(300)
class FatalTurnsIT {
    interface Rash extends Remote {
        Promise<Integer> read(int port) throws IOException;

        Promise<Void> halt();

        Promise<Void> exit();

        Promise<String> throwElsewhere();
    }

    static final class RashVat extends Durable<Void> implements Rash {
        @Override
        public Promise<Integer> read(int port) throws IOException {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return Promise.of(socket.getInputStream().read());
            }
        }

        @Override
        public Promise<Void> halt() {
            Runtime.getRuntime().halt(1);
            return Promise.done();
        }

        @Override
        public Promise<Void> exit() {
            System.exit(0);
            return Promise.done();
        }

        @Override
        public Promise<String> throwElsewhere() {
            Thread thread = new Thread(() -> {
                throw new IllegalStateException("the program's own");
            });
            thread.start();
            return Promise.of("done");
        }
    }

    @Test
    void aTurnThatBlocksForGoodIsParkedAndItsNodeSaysWhyItEnds() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                LocalCluster cluster = LocalCluster.start(ClusterPlan.of(3));
                Client client = Client.connect(cluster.operatorOptions())) {
            Rash rash = create(client, "rash");
            Rash neighbour = create(client, "neighbour");
            var _ = rash.read(silent.getLocalPort());
            while (cluster.nodes().stream().allMatch(LocalNode::isRunning)) {
                Thread.sleep(100);
            }
            LocalNode ended = cluster.nodes().stream()
                    .filter(node -> !node.isRunning())
                    .findFirst()
                    .orElseThrow();

            assertThat(ended.logFile()).content().contains("in vat rash cannot be stopped", "RashVat.read");
            superviseUntilParked(cluster);
            assertThat(client.await(neighbour.throwElsewhere())).isEqualTo("done");
        }
    }

    @Test
    void aTurnThatEndsItsProcessWithNoWarningIsParked() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1));
                Client client = Client.connect(cluster.operatorOptions())) {
            Rash rash = create(client, "rash");
            Rash neighbour = create(client, "neighbour");
            var _ = rash.halt();

            superviseUntilParked(cluster);

            assertThat(client.await(neighbour.throwElsewhere())).isEqualTo("done");
            Path log = cluster.nodes().getFirst().logFile();
            while (!Files.readString(log).contains("the program's own")) {
                Thread.sleep(100);
            }
            assertThat(Files.readString(log))
                    .contains("failed twice while it ran", "no thread of the node's")
                    .doesNotContain("Exiting");
        }
    }

    @Test
    void aTurnThatTellsItsProcessToExitIsParked() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1));
                Client client = Client.connect(cluster.operatorOptions())) {
            var _ = create(client, "rash").exit();

            superviseUntilParked(cluster);

            assertThat(cluster.nodes().getFirst().logFile()).content().contains("in vat rash asked for it");
        }
    }

    private static Rash create(Client client, String name) {
        Rash vat = client.create(
                name, Rash.class, TestPrograms.trusted(client, RashVat.class).onKernel(0));
        client.await(vat);
        return vat;
    }

    private static void superviseUntilParked(LocalCluster cluster) throws InterruptedException {
        while (parkedTurns(cluster) == 0) {
            cluster.nodes().forEach(LocalNode::start);
            Thread.sleep(200);
        }
    }

    private static long parkedTurns(LocalCluster cluster) {
        try {
            return cluster.censuses().stream().mapToLong(Census::parkedTurns).sum();
        } catch (RuntimeException noNodeAnswers) {
            return 0;
        }
    }
}
