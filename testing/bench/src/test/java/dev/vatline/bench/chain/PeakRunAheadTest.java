package dev.vatline.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.EarlyPacketCounts;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two neighbours each carry a node's share of the dense peak, and every call is between them. */
@Tag("long")
class PeakRunAheadTest {
    private static final int DENSE_VATS_PER_NODE = 1000;

    /** Simulated disks are in the heap. */
    private static final LogTuning SHORT_LOGS =
            new LogTuning(16 << 20, 8 << 20, 1 << 20, 1 << 20, LogTuning.DEFAULT.partBytes());

    /** Batches are as large as at the real peak only if computing takes time. */
    private static final Costs DENSE_COSTS = Costs.TWO_CORES.slowerBy(0.5);

    @ParameterizedTest
    @ValueSource(ints = {Versions.V6 - 1, Versions.V6})
    void noPacketBetweenNeighboursWaitsAtTheDensePeak(int version) {
        SimulatedPeak peak = new SimulatedPeak(
                World.plan()
                        .spreadReplicas()
                        .clusterVersion(version)
                        .logTuning(SHORT_LOGS)
                        .costs(DENSE_COSTS)
                        .tuning(Tuning.DEFAULT.withRunningAhead(true)),
                1,
                2,
                DENSE_VATS_PER_NODE);
        peak.world.run(Duration.ofMillis(500));
        Map<Outcome, Long> before = counts(peak.world);

        peak.world.run(Duration.ofSeconds(3));

        Map<Outcome, Long> after = counts(peak.world);
        assertThat(after.remove(Outcome.SENT) - before.remove(Outcome.SENT)).isGreaterThan(1000);
        assertThat(after).isEqualTo(before);
    }

    private static Map<Outcome, Long> counts(World world) {
        Map<Outcome, Long> sums = new EnumMap<>(Outcome.class);
        world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .flatMap(replica -> replica.earlyPackets().stream())
                .forEach((EarlyPacketCounts counts) -> {
                    for (Outcome outcome : Outcome.values()) {
                        sums.merge(outcome, counts.of(outcome), Long::sum);
                    }
                });
        return sums;
    }
}
