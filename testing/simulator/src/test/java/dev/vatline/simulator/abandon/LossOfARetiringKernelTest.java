package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that a kernel is being retired from are destroyed. Its heir's vats must outlive that. */
class LossOfARetiringKernelTest {
    private static final int RETIRING = 6;

    private Site site;
    private World world;
    private int heir;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 150", "1, 400", "3, 0", "3, 150", "3, 400"})
    void aRegionThatIsLostJustAfterTheRetirementTakesNeitherKernel(int replicas, int afterMillis) {
        startRetiring(replicas, "east");
        world.runUntil(() -> world.map().isRetired(RETIRING));
        world.run(Duration.ofMillis(afterMillis));

        loseTheSouth();

        assertThat(world.map().isAbandoned(RETIRING)).isFalse();
        world.runUntil(() -> world.map().isRetired(RETIRING));
        assertThatTheBookIsWhole();
    }

    /** The kernel is then lost alone, or has got away. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1250, 1500, 2000, 3000})
    void aRegionThatIsLostWhileTheKernelLeavesItDoesNotTakeTheHeir(int afterMillis) {
        for (int replicas : List.of(1, 3)) {
            startRetiring(replicas, "east");
            world.run(Duration.ofMillis(afterMillis));

            loseTheSouth();

            world.runUntil(() -> !world.map().isBeingRetired(RETIRING));
            assertThatTheBookIsWhole();
        }
    }

    /** The kernel then goes with its heir, or returns. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900, 1250, 1750, 2500})
    void theHeirsRegionCanBeAbandonedWhileTheKernelMovesThere(int afterMillis) {
        for (int replicas : List.of(1, 3)) {
            site = new Site(World.plan().replicas(replicas).start());
            world = site.world;
            site.client.await(site.book("book", 0).write("first"));
            site.amend(new MetadataChange.Retire(List.of(3), "south"));
            world.run(Duration.ofMillis(afterMillis));

            loseTheSouth();

            world.runUntil(() -> world.map().kernel(3).holders().stream()
                    .allMatch(node -> world.map().node(node).region().equals("west")));
            assertThatTheBookIsWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aKernelOnItsWayHomeTurnsBackThoughItsAbandonedRegionReturnsAtOnce(int replicas) {
        startRetiring(replicas, "east");
        world.runUntil(() -> world.nodesIn("east").stream()
                .anyMatch(node -> node.drivers().stream().anyMatch(driver -> driver.id() == RETIRING)));
        site.amend(new MetadataChange.Keep(List.of(RETIRING)));
        world.runUntil(() -> world.map().kernel(RETIRING).replicas().stream().anyMatch(this::isInTheSouth));

        site.loseTheSouth();
        world.heal();
        world.run(Duration.ofSeconds(30));

        assertThat(world.map().kernel(RETIRING).holders()).hasSize(replicas).noneMatch(this::isInTheSouth);
        assertThat(world.map().members()).noneMatch(node -> isInTheSouth(node.id()));
        site.repair();
        assertThatTheBookIsWhole();
    }

    /** Its first replica has arrived, so it cannot simply return to the nodes that it is leaving. */
    @Test
    void aKernelThatIsPartlyHomeWhenItsRegionIsLostReplacesItsReplicasThere() {
        startRetiring(3, "east");
        world.runUntil(() -> world.nodesIn("east").stream()
                .anyMatch(node -> node.drivers().stream().anyMatch(driver -> driver.id() == RETIRING)));
        site.amend(new MetadataChange.Keep(List.of(RETIRING)));
        world.runUntil(() -> world.map().kernel(RETIRING).replicas().stream()
                        .filter(this::isInTheSouth)
                        .count()
                == 2);

        site.loseTheSouth();
        world.run(Duration.ofSeconds(30));

        assertThat(world.map().kernel(RETIRING).holders()).hasSize(3).noneMatch(this::isInTheSouth);
        assertThat(world.map().members()).noneMatch(node -> isInTheSouth(node.id()));
        site.repair();
        assertThatTheBookIsWhole();
    }

    private boolean isInTheSouth(int node) {
        return world.map().node(node).region().equals("south");
    }

    /** Four of its six holders still answer, but three of those have no vote. */
    @Test
    void aKernelThatLosesTwoNodesAsItSetsOutCanBeAbandoned() {
        startRetiring(3, "east");
        world.runUntil(() -> !world.map().kernel(RETIRING).leaving().isEmpty());
        world.node("south-1").destroy();
        world.node("south-2").destroy();
        world.run(Duration.ofSeconds(15));

        assertThat(ask(new AdminRequest.Amend(new MetadataChange.Abandon(List.of(7, 8), ""))))
                .isInstanceOf(AdminReply.Refused.class);
        site.amend(new MetadataChange.Abandon(List.of(RETIRING, 7, 8), ""));
        site.repair();

        assertThatTheBookIsWhole();
    }

    @Test
    void aKernelThatIsKeptAfterAllGoesHome() {
        startRetiring(3, "east");
        world.runUntil(() -> !world.map().kernel(RETIRING).leaving().isEmpty());

        site.amend(new MetadataChange.Keep(List.of(RETIRING)));

        world.runUntil(() -> world.map().kernel(RETIRING).holders().stream()
                .allMatch(node -> world.map().node(node).region().equals("south")));
        site.create("late", RETIRING);
        assertThat(site.writeFrom(0, "late", "first")).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 900, 1250, 2000})
    void twoOfItsNodesThatAreLostMeanwhileDoNotTakeTheHeir(int afterMillis) {
        for (boolean isSpread : List.of(false, true)) {
            List<Integer> own = startRetiringAmongFive(isSpread);
            world.run(Duration.ofMillis(afterMillis));

            loseForGood(own);

            world.runUntil(() -> !world.map().isBeingRetired(13));
            assertThatTheBookIsWhole();
        }
    }

    private void startAmongFive(boolean isSpread) {
        Plan plan = World.plan().regions("east", "west", "south").nodesPerRegion(5);
        site = new Site((isSpread ? plan.spreadReplicas() : plan).start());
        world = site.world;
        heir = 10;
        site.client.await(site.book("book", heir).write("first"));
    }

    /** Returns two nodes of the retiring kernel which its heir does not have. */
    private List<Integer> startRetiringAmongFive(boolean isSpread) {
        startAmongFive(isSpread);
        List<Integer> own = world.map().kernel(13).replicas().stream()
                .filter(node -> !world.map().kernel(heir).replicas().contains(node))
                .limit(2)
                .toList();
        assertThat(own).hasSize(2);
        site.amend(new MetadataChange.Retire(List.of(13), ""));
        assertThat(world.map().destinationOf(13)).isEqualTo(heir);
        return own;
    }

    /** Abandons the kernels that no longer have a leader. */
    private void loseForGood(List<Integer> nodes) {
        nodes.forEach(node -> world.node(world.map().node(node).name()).destroy());
        world.run(Duration.ofSeconds(15));
        List<Integer> lost = world.map().liveKernels().stream()
                .map(ClusterMap.ReplicaSet::kernel)
                .filter(kernel -> world.nodes().stream()
                        .noneMatch(node ->
                                node.isUp() && node.drivers().stream().anyMatch(driver -> driver.id() == kernel)))
                .toList();
        assertThat(lost).doesNotContain(heir);
        site.amend(new MetadataChange.Abandon(lost, ""));
        site.repair();
    }

    private void startRetiring(int replicas, String into) {
        site = new Site(World.plan().replicas(replicas).start());
        world = site.world;
        heir = into.isEmpty() ? RETIRING + 1 : 0;
        site.client.await(site.book("book", heir).write("first"));
        site.amend(new MetadataChange.Retire(List.of(RETIRING), into));
        assertThat(world.map().destinationOf(RETIRING)).isEqualTo(heir);
    }

    /** Chooses the kernels as the command does. */
    private void loseTheSouth() {
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));
        Health health = new Health((AdminReply.Reports) ask(new AdminRequest.Status()));
        site.amend(new MetadataChange.Abandon(health.kernelsLostWith("south"), "south"));
        site.repair();
    }

    private void assertThatTheBookIsWhole() {
        assertThat(site.writeFrom(1, "book", "second")).containsExactly("first", "second");
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }
}
