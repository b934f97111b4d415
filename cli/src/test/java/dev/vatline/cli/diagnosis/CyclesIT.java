package dev.vatline.cli.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CyclesIT {
    @Test
    @Timeout(120)
    void aClusterCollectsCyclesByItself() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(3).settings("[tuning]\ncollect_cycles = '1s'"));
                Client client = Client.connect(cluster.operatorOptions())) {
            Hoard ann = client.create(
                    "ann",
                    Hoard.class,
                    TestPrograms.trusted(client, Hoarder.class).onKernel(1));
            Hoard bob = client.create(
                    "bob",
                    Hoard.class,
                    TestPrograms.trusted(client, Hoarder.class).onKernel(2));
            ann.tangle(client.await(bob));

            while (!logs(cluster).contains("Collected 2 objects")) {
                Thread.sleep(Duration.ofMillis(100));
            }

            assertThat(client.await(ann.label("alive"))).isEqualTo("alive");
        }
    }

    @Test
    @Timeout(120)
    void aSkippedSearchShowsInStatus() throws Exception {
        ClusterPlan plan = ClusterPlan.of(3).replicas(1).settings("[tuning]\ncollect_cycles = '1s'");
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            cluster.nodes().getLast().kill();
            List<String> notices;
            do {
                Thread.sleep(Duration.ofMillis(100));
                notices = cluster.health().notices().stream()
                        .filter(notice -> notice.contains("skipped its last search"))
                        .toList();
            } while (notices.isEmpty());
            assertThat(notices.getFirst()).contains("kernel", "vatline cycles");
        }
    }

    private static String logs(LocalCluster cluster) throws IOException {
        StringBuilder logs = new StringBuilder();
        for (LocalNode node : cluster.nodes()) {
            logs.append(Files.readString(node.logFile()));
        }
        return logs.toString();
    }
}
