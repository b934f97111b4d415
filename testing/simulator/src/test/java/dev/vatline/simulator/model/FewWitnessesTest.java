package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Too few right clocks are asked, or are in reach, to confirm a node's time. */
class FewWitnessesTest {
    private static final Duration TWO_DAYS = Duration.ofDays(2);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private World world;
    private Client client;
    private Desk desk;

    @Test
    void twoSleepersOfFiveSeeTheTrueTimeWhileTwoOthersAreDrained() {
        start(World.plan().regions("east").nodesPerRegion(5));
        for (String leaver : List.of("east-3", "east-4")) {
            world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Drain(leaver))))
                    .expect(AdminReply.Done.class);
        }

        world.suspend(world.nodesIn("east").subList(0, 2), TWO_DAYS);
        Instant woke = world.now();

        assertThat(client.await(desk.time())).isAfter(woke.minusSeconds(1));
    }

    @Test
    void aRegionOfThreeThatIsCutOffTellsTheTime() {
        start(World.plan());

        assertTellsTheTimeWhileCutOff();
    }

    @Test
    @ExpectedToFail(value = "two nodes cannot rule out that they slept together", withExceptions = AssertionError.class)
    void aCutOffRegionOfThreeTellsTheTimeWithOneNodeDown() {
        start(World.plan());
        world.node("east-2").crash();

        assertTellsTheTimeWhileCutOff();
    }

    @Test
    @ExpectedToFail(value = "a region of under three always asks the others", withExceptions = AssertionError.class)
    void aCutOffRegionOfTwoTellsTheTime() {
        start(World.plan().nodesPerRegion(2));

        assertTellsTheTimeWhileCutOff();
    }

    @Test
    @ExpectedToFail(value = "a region of under three always asks the others", withExceptions = AssertionError.class)
    void aCutOffRegionOfOneTellsTheTime() {
        start(World.plan().nodesPerRegion(1));

        assertTellsTheTimeWhileCutOff();
    }

    @Test
    @ExpectedToFail(
            value = "it cannot tell dead nodes from ones that stayed awake",
            withExceptions = AssertionError.class)
    void halfOfAClusterTellsTheTimeOnceTheOtherHalfIsDead() {
        start(World.plan().regions("east").nodesPerRegion(6));
        world.nodesIn("east").subList(3, 6).forEach(SimulatedNode::crash);

        assertTellsTheTimeWhileCutOff();
    }

    @Test
    void twoNodesOfThreeTellTheTimeWhileTheThirdsReplacementHasYetToStart() {
        start(World.plan().regions("east"), 3);
        world.node("east-2").crash();
        world.run(MINUTE);
        world.startNode("east-3", "east").crash();
        var replace = new MetadataChange.Replace("east-2", "east-3", Host.addressOf("east-3"));
        world.await(world.operator("east").ask(new AdminRequest.Amend(replace))).expect(AdminReply.Done.class);

        assertTellsTheTimeWhileCutOff();
    }

    private void assertTellsTheTimeWhileCutOff() {
        var _ = world.isolate("east");
        world.run(Duration.ofSeconds(5));

        client.await(desk.notes());
        Promise<Instant> time = desk.time();

        assertThat(world.runUntil(time::isSettled, MINUTE))
                .as("now() has answered")
                .isTrue();
    }

    private void start(Plan plan) {
        start(plan, 1);
    }

    private void start(Plan plan, int replicas) {
        world = plan.replicas(replicas).start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        world.run(Duration.ofSeconds(16));
        client.await(desk.time());
    }
}
