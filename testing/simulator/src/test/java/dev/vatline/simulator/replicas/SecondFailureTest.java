package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two failures after which the replicas that are up have every commit, but cannot know it. An override resumes service and
 * loses nothing. That they go on without one is what is still wanted.
 */
class SecondFailureTest {
    enum Failures {
        AN_OUTAGE_AND_THEN_A_LOSS,
        A_LOSS_AND_THEN_A_RESTART,
        A_LONE_REPLICA_RESTARTS_AS_ITS_DESTINATION_IS_LOST
    }

    private static final Duration A_WHILE = Duration.ofSeconds(30);

    private World world;
    private Client client;
    private Tally tally;

    @ParameterizedTest
    @EnumSource
    void anOverrideResumesServiceAndLosesNothing(Failures failures) {
        suffer(failures);
        world.run(A_WHILE);
        Operator operator = new Operator(world, "east");
        List.of(ClusterMetadata.KEEPERS, 0).forEach(group -> operator.ask(new AdminRequest.OverrideGate(group)));

        assertServes();
    }

    @Test
    void anOverrideIsNotRefusedForASurvivorThatMissedOneQuestion() {
        start(World.plan());
        world.node("east-2").destroy();
        restart(world.node("east-1"));
        world.run(A_WHILE);
        var stall = world.network()
                .freeze(world.node("east-1").host(), world.node("east-0").host());
        world.after(Duration.ofMillis(2100), stall::mend);

        assertThat(world.await(world.operator("east").ask(new AdminRequest.OverrideGate(0))))
                .isEqualTo(new AdminReply.Done());
        assertServes();
    }

    /** Any of the three may be the leader. */
    @ParameterizedTest
    @CsvSource({"2, 1, 5", "2, 0, 5", "0, 1, 5", "0, 2, 5", "1, 0, 12", "1, 2, 12", "0, 1, 12"})
    void aPauseAndThenALossNeedNoOperator(int paused, int lost, int seconds) {
        start(World.plan().regions("east"));
        world.node("east-" + paused).pause();
        world.run(Duration.ofSeconds(seconds));
        world.node("east-" + lost).destroy();
        world.node("east-" + paused).resume();

        assertServes();
    }

    @Test
    void aNodeThatStaysPausedDoesNotHoldUpARestart() {
        start(World.plan().regions("east"));
        world.node("east-2").pause();
        world.run(Duration.ofSeconds(17));
        restart(world.node("east-1"));

        assertServes();
    }

    @Test
    @ExpectedToFail("a paused node keeps its vote for 15 s, and a replica that restarts must hear every voter")
    void aNodeThatHasJustPausedDoesNotHoldUpARestart() {
        restartEarlyInAPause();

        assertServes();
    }

    @Test
    void aWaitForAPausedNodeEndsWhenItIsRestarted() {
        restartEarlyInAPause();
        world.run(Duration.ofSeconds(20));
        restart(world.node("east-2"));

        assertServes();
    }

    @Test
    void aNodeThatDiesInItsPauseDoesNotHoldUpARestart() {
        start(World.plan().regions("east"));
        world.node("east-2").pause();
        world.run(Duration.ofSeconds(5));
        world.node("east-2").losePower();
        world.run(Duration.ofSeconds(1));
        restart(world.node("east-1"));

        assertServes();
    }

    @Test
    @ExpectedToFail("a replica that has lost its vote gets it back only from both of the others")
    void anOutageAndThenALossNeedNoOperator() {
        suffer(Failures.AN_OUTAGE_AND_THEN_A_LOSS);
        assertServes();
    }

    @Test
    @ExpectedToFail("the restarted replica cannot tell its disk from an old one while the lost node still has a vote")
    void aLossAndThenARestartNeedNoOperator() {
        suffer(Failures.A_LOSS_AND_THEN_A_RESTART);
        assertServes();
    }

    @Test
    @ExpectedToFail(
            value = "neither survivor can tell its disk from an old one while the lost node still has a vote",
            withExceptions = AssertionError.class)
    void aPowerCutThatOneMachineDoesNotSurviveNeedsNoOperator() {
        start(World.plan().regions("east"));
        world.nodes().forEach(SimulatedNode::losePower);
        world.nodes().subList(0, 2).forEach(SimulatedNode::restart);

        assertServes();
    }

    @Test
    @ExpectedToFail("the restarted replica cannot tell its disk from one that predates the end of the move")
    void aLoneReplicaThatRestartsAsItsDestinationIsLostNeedsNoOperator() {
        suffer(Failures.A_LONE_REPLICA_RESTARTS_AS_ITS_DESTINATION_IS_LOST);
        assertServes();
    }

    @Test
    @ExpectedToFail("the map has one keeper in each region, and the third cannot know that it has every change")
    void oneLostDiskInEachOfTwoRegionsLeavesTheMapWithALeader() {
        start(World.plan());
        List<SimulatedNode> lost = world.node("east-0").metadata().keepers().replicas().subList(0, 2).stream()
                .map(world.nodes()::get)
                .toList();
        lost.forEach(SimulatedNode::destroy);
        lost.forEach(SimulatedNode::restart);
        world.run(A_WHILE);

        assertThat(new Operator(world, "south").health().problems()).noneMatch(problem -> problem.contains("map"));
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "0, 1", "1, 0"})
    void statusDoesNotSayThatANodeWhichStayedUpHasRestarted(int away, int lost) {
        start(World.plan().regions("east"));
        world.node("east-" + away).pause();
        world.run(Duration.ofSeconds(20));
        world.node("east-" + lost).destroy();
        world.node("east-" + away).resume();
        world.run(A_WHILE);

        assertThat(new Operator(world, "east").health().problems())
                .isNotEmpty()
                .noneMatch(problem -> problem.contains("has restarted"));
    }

    private void restartEarlyInAPause() {
        start(World.plan().regions("east"));
        world.node("east-2").pause();
        world.run(Duration.ofSeconds(9));
        restart(world.node("east-1"));
    }

    private void suffer(Failures failures) {
        boolean isLone = failures == Failures.A_LONE_REPLICA_RESTARTS_AS_ITS_DESTINATION_IS_LOST;
        start(World.plan().regions("east").replicas(isLone ? 1 : 3));
        switch (failures) {
            case AN_OUTAGE_AND_THEN_A_LOSS -> {
                world.node("east-2").crash();
                world.run(Duration.ofSeconds(5));
                world.node("east-1").destroy();
                world.node("east-2").restart();
            }
            case A_LOSS_AND_THEN_A_RESTART -> {
                world.node("east-2").destroy();
                restart(world.node("east-1"));
            }
            case A_LONE_REPLICA_RESTARTS_AS_ITS_DESTINATION_IS_LOST -> {
                new Operator(world, "east").amend(new MetadataChange.Drain("east-0"));
                world.runUntil(() -> !world.map().kernel(0).leaving().isEmpty());
                world.nodes().get(world.map().kernel(0).replicas().getFirst()).destroy();
                world.run(Duration.ofSeconds(1));
                restart(world.node("east-0"));
            }
        }
    }

    private void start(Plan plan) {
        world = plan.start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        tally = client.await(Traffic.create(client, "tally", 0));
        assertThat(client.await(tally.count(1))).isEqualTo(1);
    }

    private static void restart(SimulatedNode node) {
        node.crash();
        node.restart();
    }

    private void assertServes() {
        Promise<Long> next = tally.count(2);
        assertThat(world.runUntil(next::isSettled, Duration.ofMinutes(3)))
                .as("the call is answered")
                .isTrue();
        assertThat(client.await(next)).isEqualTo(2);
    }
}
