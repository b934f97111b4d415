package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossWhileSpreadingTest {
    private final Site site = new Site(World.plan().start());
    private final World world = site.world;

    /** The map names two nodes elsewhere for the kernel, and the second has no vote yet. */
    @Test
    void aKernelThatIsCaughtInItsSecondMoveIsAbandonedWithItsRegion() {
        site.amend(new MetadataChange.Place(Placement.SPREAD));
        world.runUntil(() -> !caught().isEmpty());
        List<Integer> caught = caught();
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));
        assertThat(world.map().kernelsLostWith("south")).doesNotContainAnyElementsOf(caught);
        var tooFew = new MetadataChange.Abandon(site.world.map().kernelsLostWith("south"), "south");
        assertThat(site.world
                        .await(site.world.operator("east").ask(new AdminRequest.Amend(tooFew)))
                        .toString())
                .contains("these are down too: " + caught);

        List<Integer> lost = health().kernelsLostWith("south");
        site.amend(new MetadataChange.Abandon(lost, "south"));
        site.repair();

        assertThat(lost).containsAll(caught);
        assertThat(health().isServing()).isTrue();
    }

    private List<Integer> caught() {
        ClusterMap map = world.map();
        return map.liveKernels().stream()
                .filter(seat -> seat.holders().size() == 4
                        && seat.holders().stream()
                                        .filter(node -> map.node(node).region().equals("south"))
                                        .count()
                                == 2
                        && seat.region().equals("south"))
                .map(ClusterMap.ReplicaSet::kernel)
                .toList();
    }

    private Health health() {
        return new Health(
                (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())));
    }
}
