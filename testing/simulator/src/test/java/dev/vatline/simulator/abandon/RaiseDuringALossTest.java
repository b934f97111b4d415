package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaiseDuringALossTest {
    private final Site site = new Site(World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .clusterVersion(Versions.V5)
            .start());

    /** Until then no kernel lists the programs whose names hash to a lost one. */
    @Test
    void theRaiseWaitsOnlyUntilAbandonHasFinished() {
        site.loseTheSouth();
        site.world.settle();
        assertThat(unanswered()).singleElement().asString().contains("Finish `vatline abandon`");

        site.repair();
        site.world.settle();
        assertThat(unanswered()).isEmpty();
    }

    private List<String> unanswered() {
        var probe = new Probe(site.world.operator("east"), site.world::await, (_, _) -> {});
        return new RaiseConditions(probe, Versions.V5).unanswered(List.of());
    }
}
