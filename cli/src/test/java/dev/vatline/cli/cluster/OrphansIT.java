package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OrphansIT {
    /** Starts a temporary cluster, freezes one node and waits to be killed. */
    public static final class Owner {
        private Owner() {}

        public static void main(String[] arguments) throws IOException {
            try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(2))) {
                cluster.nodes().getFirst().pause();
                System.out.println("ready");
                System.in.read();
            }
        }
    }

    @Test
    @Timeout(300)
    void noNodeOutlivesAnOwnerThatIsKilledEvenIfItIsPaused(@TempDir Path folder) throws Exception {
        Process owner = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Dvatline.state=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Owner.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(owner.inputReader().readLine()).isEqualTo("ready");
        List<ProcessHandle> children = owner.children().toList();
        assertThat(children).hasSizeGreaterThanOrEqualTo(2);

        owner.toHandle().destroyForcibly();
        // A process that has ended has no command, even while no one has collected its exit code.
        while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
            Thread.sleep(20);
        }
    }
}
