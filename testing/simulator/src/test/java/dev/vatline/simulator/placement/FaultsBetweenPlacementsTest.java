package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A kernel whose followers are on their way abroad outlives what it would under either placement. */
@Tag("long")
class FaultsBetweenPlacementsTest {
    private World world;

    /** Its nodes abroad fail, once so many have been chosen and the last of them has its vote, or is still being filled. */
    @ParameterizedTest
    @CsvSource({"3, 1, true", "3, 2, false", "6, 1, true", "6, 2, true", "6, 3, false"})
    void aKernelGoesOnWithTheMajorityInItsOwnRegion(int replicas, int chosen, boolean hasVote) {
        world = World.plan().replicas(replicas).nodesPerRegion(replicas).start();
        Operator operator = new Operator(world, "east");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 0));
        var _ = world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Place(Placement.SPREAD)));
        world.runUntil(() -> followersAbroad().size() == chosen && isOneAbroadLagging());
        world.runUntil(() -> !hasVote || !isOneAbroadLagging());

        followersAbroad().forEach(node -> world.node(node.name()).crash());

        Promise<Long> counted = tally.count(1);
        assertThat(world.runUntil(counted::isSettled, Duration.ofSeconds(5))).isTrue();
        assertThat(counted.get()).isOne();
        world.heal();
        operator.awaitMap(map -> map.liveKernels().stream().allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes())));
        operator.awaitHealthy();
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    /** One that has no vote counts as lagging. */
    private boolean isOneAbroadLagging() {
        return world.leaderOf(0).replicas().stream()
                .filter(replica -> replica.group() == 0)
                .flatMap(replica -> replica.lagging().stream())
                .anyMatch(node -> followersAbroad().stream().anyMatch(follower -> follower.id() == node));
    }

    private List<ClusterMap.Member> followersAbroad() {
        ClusterMap map = world.leaderOf(0).metadata().map();
        return map.kernel(0).replicas().stream()
                .map(map::node)
                .filter(node -> !node.region().equals("east"))
                .toList();
    }
}
