package dev.vatline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.vatline.node.config.ConfigFile;
import dev.vatline.platform.inject.Party;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterPlanTest {
    @Test
    void nodesFillAsManyRegionsAsTheirReplicasAllow() {
        assertThat(ClusterPlan.of(1).describe()).isEqualTo("1 node in eu, with 1 replica and 1 kernel a node");
        assertThat(ClusterPlan.of(3).replicas(1).regions()).containsExactly("eu", "us", "asia");
        assertThat(ClusterPlan.of(7).members().stream().map(Party::name))
                .containsExactly("eu-1", "eu-2", "eu-3", "eu-4", "us-1", "us-2", "us-3");
        assertThatThrownBy(ClusterPlan.of(4).regions(3)::check).hasMessageContaining("need at least 9 nodes");
        assertThatThrownBy(() -> ClusterPlan.of(3).regions(List.of("any"))).hasMessageContaining("cannot name");
    }

    @Test
    void aPlanThatDoesNotFitIsToldWhatWould() {
        assertThatThrownBy(() -> new Room(10 * Room.NODE_BYTES, 100_000, 100_000, 2).check(ClusterPlan.of(11)))
                .hasMessageEndingWith("10 would fit");
        assertThatThrownBy(() -> new Room(Long.MAX_VALUE, 1024, 100_000, 2).check(ClusterPlan.of(600)))
                .hasMessageContaining("open files")
                .hasMessageEndingWith("96 would fit");
        assertThatThrownBy(() -> new Room(Long.MAX_VALUE, 100_000, 10_000, 32).check(ClusterPlan.of(600)))
                .hasMessageContaining("threads")
                .hasMessageEndingWith("344 would fit");
    }

    @Test
    void whatWouldFitMeetsEveryLimit() {
        assertThatThrownBy(() -> new Room(500 * Room.NODE_BYTES, 1024, 100_000, 2).check(ClusterPlan.of(600)))
                .hasMessageContaining("memory")
                .hasMessageEndingWith("96 would fit");
    }

    @Test
    void onlyACrowdGetsAFrugalJvmAndThePlanCanOverrideIt() {
        assertThat(NodeJvm.options(ClusterPlan.of(32))).doesNotContain("-XX:ActiveProcessorCount=1");
        assertThat(NodeJvm.isCrowd(128, 32)).isFalse();
        ClusterPlan crowd = ClusterPlan.of(1000).javaOptions(List.of("-XX:ActiveProcessorCount=4"));
        assumeTrue(NodeJvm.isCrowd(1000, Runtime.getRuntime().availableProcessors()));
        assertThat(NodeJvm.options(crowd))
                .containsSubsequence("-XX:ActiveProcessorCount=1", "-XX:ActiveProcessorCount=4");
    }

    @Test
    void aPreparedClusterIsPrivateOnLoopbackAndValid(@TempDir Path parent) throws Exception {
        Path folder = parent.resolve("a \"strange\" folder");
        try (LocalCluster cluster = LocalCluster.prepare(ClusterPlan.of(3), folder)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.tokenFile())))
                    .isEqualTo("rw-------");
            for (LocalNode node : cluster.nodes()) {
                assertThat(ConfigFile.read(node.configFile()).listen().host()).isEqualTo("127.0.0.1");
            }
        }
        assertThatThrownBy(() -> LocalCluster.prepare(ClusterPlan.of(1), folder))
                .hasMessageContaining("holds a cluster of 3 nodes");
        assertThatThrownBy(() -> LocalCluster.prepare(ClusterPlan.of(1), parent))
                .hasMessageContaining("is not empty");
    }

    @Test
    void aUsersSettingsOutlastTheNextStart(@TempDir Path parent) throws Exception {
        Path folder = parent.resolve("cluster");
        Path config = folder.resolve("nodes/eu-1/node.toml");

        LocalCluster.prepare(ClusterPlan.of(1), folder).close();
        Files.writeString(config, Files.readString(config) + "[tracing]\none_in = 7\n");

        LocalCluster.prepare(ClusterPlan.of(1), folder).close();
        assertThat(config).content().contains("one_in = 7");

        String ofARelease = "programs = [\"app.jar\"]";
        Files.writeString(
                config,
                Files.readString(config)
                        .replace(
                                "allow_trusted = true",
                                ofARelease
                                        + " # Each `vatline cluster up` sets this line, unless this comment is gone."));
        assertThatThrownBy(() -> ConfigFile.read(config)).hasMessageContaining("deploy --trusted --adopt");
        LocalCluster.prepare(ClusterPlan.of(1), folder).close();
        assertThat(ConfigFile.read(config).allowsTrusted()).isTrue();
        assertThat(config).content().contains("one_in = 7");
    }

    @Test
    void aProcessThatOnlyHasTheRecordedIdIsLeftAlone(@TempDir Path folder) throws Exception {
        Process bystander = new ProcessBuilder("sleep", "60").start();
        try (LocalCluster cluster = LocalCluster.prepare(ClusterPlan.of(1), folder)) {
            Files.writeString(folder.resolve("nodes/eu-1/pid"), bystander.pid() + "\n");
            assertThat(cluster.isRunning()).isFalse();
            cluster.killAll();
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroyForcibly();
        }
    }
}
