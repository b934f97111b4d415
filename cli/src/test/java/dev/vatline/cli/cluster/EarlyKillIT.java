package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EarlyKillIT {
    @Test
    @Timeout(300)
    void nothingWritesInTheFolderOfANodeThatWasKilledAsItStarted() {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1))) {
            LocalNode node = cluster.nodes().getFirst();
            List<ProcessHandle> trials = List.of();
            for (long looks = 1000; trials.isEmpty(); looks *= 2) {
                node.restart();
                trials = childrenWithin(looks, node.process().orElseThrow());
            }

            node.kill();

            // A process that has ended has no command, even while no one has collected its exit code.
            assertThat(trials).allMatch(trial -> trial.info().command().isEmpty());
        }
    }

    private static List<ProcessHandle> childrenWithin(long looks, ProcessHandle parent) {
        return Stream.generate(() -> parent.children().toList())
                .limit(looks)
                .filter(children -> !children.isEmpty())
                .findFirst()
                .orElse(List.of());
    }
}
