package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chain goes through 41 kernels of the west, and the first loses the batch that set it off. */
class ManyCausesTest {
    private static final int KERNELS_PER_NODE = 20;

    private final World world = World.plan()
            .kernelsPerNode(KERNELS_PER_NODE)
            .spreadReplicas()
            .instantDisks()
            .tuning(Tuning.DEFAULT.withRunningAhead(true).withBalancing(false).withoutDiversions())
            .start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();

    @Test
    void aLostBatchMakesAboutThirtyTwoKernelsStartOverAndNotTheRest() {
        SimulatedNode victim = world.nodesIn("west").getFirst();
        List<Integer> west = world.map().kernels().stream()
                .filter(seat -> seat.region().equals("west"))
                .map(ReplicaSet::kernel)
                .toList();
        List<Integer> kernels = new ArrayList<>(west.stream()
                .filter(kernel -> !world.leaderOf(kernel).equals(victim))
                .toList());
        List<Station> rest = kernels.stream().map(this::create).toList();
        Station first = create(west.stream()
                .filter(kernel -> !kernels.contains(kernel))
                .findFirst()
                .orElseThrow());
        for (int warming = 0; warming < 3; warming++) {
            client.await(first.visit(rest));
        }
        world.run(Duration.ofSeconds(1));
        List<Host> elsewhere = world.hosts().stream()
                .filter(host -> !host.region().equals("west"))
                .toList();

        var answer = first.visit(rest);
        world.network().block(List.of(victim.host()), elsewhere);
        world.after(Duration.ofMillis(200), victim::destroy);

        assertThat(client.await(answer)).isEqualTo(4);
        assertThat(kernels)
                .filteredOn(this::hasStartedOver)
                .containsAll(kernels.subList(0, 32))
                .doesNotContainAnyElementsOf(kernels.subList(36, 40));
    }

    private boolean hasStartedOver(int kernel) {
        return world.leaderOf(kernel).replicas().stream()
                .anyMatch(replica -> replica.group() == kernel && replica.term() > 1);
    }

    private Station create(int kernel) {
        return client.await(client.create(
                "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
    }
}
