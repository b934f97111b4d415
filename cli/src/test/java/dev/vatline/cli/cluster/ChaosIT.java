package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(600)
class ChaosIT {
    @TempDir
    Path folder;

    @Test
    void everyFaultCostsTimeAndNoAnswer() throws Exception {
        JsonNode report = Launcher.packaged(folder)
                .succeed("chaos --nodes 6 --seconds 1 --hold 2 --rate 15 --seed 1 --history history.txt --json")
                .json();
        assertThat(report.get("violations").asInt()).isZero();
        assertThat(report.get("faults").asInt()).isEqualTo(8);
        assertThat(report.get("forms")).hasSize(8);
        assertThat(report.get("worst_over_floor_ms").asDouble()).isPositive();
        assertThat(Files.readAllLines(folder.resolve("history.txt")).stream().filter(line -> line.contains(" sends ")))
                .hasSize(report.get("calls").asInt())
                .hasSizeGreaterThan(500);
        assertThat(folder.resolve("runs")).isEmptyDirectory();
    }

    @Test
    void aNodeRestartsWithNoOperatorAfterARegionIsDestroyed() throws Exception {
        JsonNode report = Launcher.packaged(folder)
                .succeed("chaos --nodes 3 --spread --faults destroy --seconds 45 --hold 1 --rate 15 --seed 5 --json")
                .json();
        assertThat(report.get("violations").asInt()).isZero();
        assertThat(report.get("forms").toString()).contains("destroy a region and restart");
    }

    @Test
    void packetsThatAreReallyLostCostNoAnswer() throws Exception {
        assumeTrue(canMakeATunnelInANamespace(), "this machine gives no network namespace with a tunnel");
        Launcher vatline = Launcher.packaged(folder);
        JsonNode report = vatline.succeed("real-loss " + vatline.script()
                        + " chaos --nodes 3 --spread --delay 5 --faults loss --seconds 5 --hold 2 --rate 15 --json")
                .json();
        assertThat(report.get("violations").asInt()).isZero();
        assertThat(report.get("calls").asInt()).isGreaterThan(100);
    }

    /** Asks the machine and not the product, so that a broken {@code real-loss} fails the test. */
    private static boolean canMakeATunnelInANamespace() throws Exception {
        String probe = "unshare --net --map-root-user ip tuntap add mode tun name probe";
        return new ProcessBuilder("sh", "-c", probe).start().waitFor() == 0;
    }
}
