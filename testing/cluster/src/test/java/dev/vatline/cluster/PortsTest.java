package dev.vatline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsTest {
    /** Unclaimed, about 25 pairs of these ranges would overlap. */
    @Test
    void aPortIsGivenOutOnceEvenBeforeItsNodeListens() {
        assertThat(Stream.generate(() -> Ports.free(2)).limit(330).flatMap(List::stream))
                .hasSize(660)
                .doesNotHaveDuplicates()
                .allMatch(address -> address.port() < 16_384, "below any usual range for outgoing connections");
    }

    @Test
    void aStoppedClusterKeepsItsPortsUntilItsFolderIsGone(@TempDir Path folder) {
        List<Address> addresses;
        try (LocalCluster cluster = LocalCluster.prepare(ClusterPlan.of(3), folder.resolve("cluster"))) {
            addresses = cluster.nodes().stream()
                    .flatMap(node -> Stream.of(node.address(), node.webAddress()))
                    .toList();
        }
        assertThat(addresses).hasSize(6).allMatch(Ports::isReserved);

        Folders.delete(folder.resolve("cluster"));
        assertThat(addresses).noneMatch(Ports::isReserved);
    }
}
