package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How often the map's leader plans. */
class PlanningPaceTest {
    private static final Layout USUAL = new Layout(3, Placement.REGION, 1);

    private final PlanningPace pace = new PlanningPace();

    @Test
    void aSmallClusterPlansTwiceASecond() {
        assertThat(plansInAMinute(new ModelCluster(USUAL, 30, 1))).isEqualTo(120);
    }

    @Test
    void sixHundredNodesPlanEveryThreeSecondsUntilTheirMapChanges() throws Exception {
        ModelCluster cluster = new ModelCluster(USUAL, 200, 1);
        assertThat(plansInAMinute(cluster)).isEqualTo(20);

        cluster.amend(new MetadataChange.Drain("eu-7"));
        assertThat(pace.takeTurn(cluster.metadata.map(), 59_600)).isTrue();
    }

    private long plansInAMinute(ModelCluster cluster) {
        return LongStream.range(0, 120)
                .filter(tick -> pace.takeTurn(cluster.metadata.map(), 500 * tick))
                .count();
    }
}
