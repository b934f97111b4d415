package dev.vatline.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.bench.chain.ChainBench.Shape;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ItineraryTest {
    private static final int CHAINS = 9000;

    private final Plan plan = new Plan("test", 3, List.of(3, 3, 3), 500, 12);

    @Test
    void farAndNearChainsEachHaveOneFloor() {
        assertThat(crossings(Shape.FAR)).containsOnly(11);
        assertThat(crossings(Shape.NEAR)).containsOnly(2);
    }

    @Test
    void twoInThreeOfAMixedChainsElevenLegsCrossRegions() {
        IntSummaryStatistics crossings = crossings(Shape.MIXED).summaryStatistics();

        assertThat(crossings.getAverage()).isCloseTo(11 * 2 / 3.0, withinPercentage(1));
        assertThat(crossings.getMin()).isLessThan(4);
        assertThat(crossings.getMax()).isEqualTo(11);
    }

    @Test
    void aMixedHopIsAsLikelyBetweenAnyTwoKernels() {
        Itinerary itinerary = new Itinerary(plan, Shape.MIXED, 0);
        Map<List<Integer>, Integer> hops = new HashMap<>();
        int station = 0;
        for (int hop = 0; hop < 81_000; hop++) {
            int next = plan.follow(station, itinerary.link(hop, 0));
            hops.merge(
                    List.of(plan.regionOf(station), plan.kernelOf(station), plan.regionOf(next), plan.kernelOf(next)),
                    1,
                    Integer::sum);
            station = next;
        }

        assertThat(hops.values())
                .hasSize(81)
                .allSatisfy(count -> assertThat(count).isBetween(800, 1200));
    }

    private IntStream crossings(Shape shape) {
        Itinerary itinerary = new Itinerary(plan, shape, 2);
        return IntStream.range(0, CHAINS)
                .map(id ->
                        itinerary.crossings(id, plan.station(itinerary.firstRegion(id), id / 3 % plan.stationsIn(0))));
    }
}
