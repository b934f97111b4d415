package dev.vatline.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.chain.SimulatedPeak.Counts;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a call of the peak's mix costs its kernels. See journal/design/rows-of-a-call.md. */
@Tag("long")
class PeakCostTest {
    @Test
    void aCallTakesFewLookupsReadsAndWrites() {
        SimulatedPeak peak = new SimulatedPeak(World.plan().seed(5).replicas(1), 50);
        peak.world.run(Duration.ofSeconds(2));
        Counts before = peak.counts();
        peak.world.run(Duration.ofSeconds(8));
        Counts after = peak.counts();

        assertThat(after.calls() - before.calls()).isGreaterThan(9_000);
        assertAtMost(34, "lookups", before, after, Counts::lookups);
        assertAtMost(0.25, "reads", before, after, Counts::reads);
        assertAtMost(5.3, "writes", before, after, Counts::writes);
    }

    private static void assertAtMost(
            double most, String what, Counts before, Counts after, Function<Counts, Map<Space, Long>> counter) {
        Map<Space, Double> perCall = new EnumMap<>(Space.class);
        counter.apply(after)
                .forEach((space, count) -> perCall.put(
                        space,
                        (double) (count - counter.apply(before).getOrDefault(space, 0L))
                                / (double) (after.calls() - before.calls())));
        // These are once for each batch or packet, and here a batch holds only a call or two.
        perCall.keySet()
                .removeAll(EnumSet.of(
                        Space.HEADER,
                        Space.LINKS,
                        Space.OUTBOXES,
                        Space.ENTRY_COUNTS,
                        Space.ARRIVALS,
                        Space.LINGERING_SPANS,
                        Space.SIZE_NOTES,
                        Space.FENCE_NOTES));
        perCall.values().removeIf(count -> count == 0);
        assertThat(perCall.values().stream().mapToDouble(count -> count).sum())
                .as("%s %s", what, perCall)
                .isLessThanOrEqualTo(most);
    }
}
