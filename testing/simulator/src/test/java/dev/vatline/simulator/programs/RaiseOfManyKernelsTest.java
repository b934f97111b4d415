package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Founding a cluster checks the raise's conditions too, so both would take minutes if kernels were asked in turn. */
class RaiseOfManyKernelsTest {
    @Test
    void theConditionsOfThirtyKernelsTakeAFewRoundTrips() {
        World world =
                World.plan().nodesPerRegion(10).clusterVersion(Versions.V5).start();
        var probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
        long startNanos = world.nowNanos();

        var conditions = new RaiseConditions(probe, Versions.V5);

        assertThat(conditions.describe()).isEmpty();
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }
}
