package dev.vatline.simulator.placement;

import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The placement goes back and forth among faults. A region loses its disks at the first moment that it is called spread. */
@Tag("long")
class PlacementStormTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noCallIsLostRepeatedOrReordered(long seed) {
        World world = World.plan()
                .seed(seed)
                .tuning(Tuning.DEFAULT.withRunningAhead(seed % 2 == 0))
                .start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        SplittableRandom dice = world.random();
        world.injectFaults(
                EnumSet.of(Fault.PARTITION, Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE), Duration.ofSeconds(2));
        for (Placement placement : List.of(Placement.SPREAD, Placement.REGION, Placement.SPREAD, Placement.REGION)) {
            var _ = world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Place(placement)));
            world.run(Duration.ofMillis(dice.nextLong(1000, 8000)));
        }
        world.heal();
        world.run(Duration.ofSeconds(10));
        operator.awaitHealthy();
        operator.amend(new MetadataChange.Place(Placement.REGION));

        operator.amend(new MetadataChange.Place(Placement.SPREAD));
        world.runUntil(() ->
                world.nodes().stream().allMatch(node -> node.metadata().layout().placement() != Placement.REGION));
        world.runUntil(() ->
                world.nodes().stream().anyMatch(node -> node.metadata().layout().placement() == Placement.SPREAD));
        world.nodesIn(List.of("east", "west", "south").get(dice.nextInt(3))).forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(5));
        world.heal();

        traffic.finish();
    }
}
