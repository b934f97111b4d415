package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All the clocks of a region are wrong together, since its machines slept or share a wrong source. */
class RegionClocksTest {
    private static final Duration TWO_DAYS = Duration.ofDays(2);
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Tuning ASKING_AFAR = Tuning.DEFAULT.withOtherRegionsConfirmingTime(true);

    private World world;
    private Client client;
    private Desk desk;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSpreadRegionThatRestartsCutOffByFastClocksFiresNoTimer(long seed) {
        start(World.plan().seed(seed).spreadReplicas());
        desk.remind("an hour", HOUR);
        world.settle();
        world.nodes().forEach(SimulatedNode::crash);

        var cut = world.isolate("east");
        world.nodesIn("east").forEach(node -> node.setClockError(TWO_DAYS));
        world.nodesIn("east").forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(30));
        assertThat(health().problems()).anyMatch(problem -> problem.matches("east-0 has found too few other clocks.*"));
        cut.mend();
        world.nodes().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(30));

        assertThat(client.await(desk.notes())).isEmpty();
        assertThat(client.await(desk.time())).isCloseTo(world.now(), within(1, ChronoUnit.SECONDS));
    }

    @Test
    void aNodeWithNoReplicaDoesNotGiveASpreadRegionItsFastTime() {
        start(World.plan().spreadReplicas());
        world.startNode("east-3", "east").crash();
        var add = new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")));
        assertThat(world.await(world.operator("east").ask(add))).isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(10));
        world.nodes().stream().filter(SimulatedNode::isUp).forEach(SimulatedNode::crash);

        world.nodesIn("east").forEach(node -> node.setClockError(TWO_DAYS));
        world.nodesIn("east").forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(30));

        assertThat(health().problems())
                .anyMatch(problem -> problem.startsWith("east-0 has found too few other clocks"));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "3, 3", "10, 1"})
    void aSpreadRegionThatSleptAndIsAskedForVotesGivesTheTrueTime(int nodes, long seed) {
        start(World.plan().seed(seed).nodesPerRegion(nodes).spreadReplicas());
        keepTheLeaderFromBeingReplaced();

        world.suspend(world.nodesIn("east"), TWO_DAYS);

        assertGivesTheTrueTime();
    }

    @Test
    void aSpreadNodeThatLosesAConnectionToAnotherRegionHasThatConfirmTheTime() {
        start(World.plan().spreadReplicas());
        world.run(Duration.ofSeconds(15));
        Set<Long> requests = requestsSeenAfar();
        world.run(Duration.ofSeconds(15));
        assertThat(requests).hasSize(1);

        world.network()
                .reset(world.node("east-0").host(), farFollowers().getFirst().host());
        world.run(Duration.ofMillis(100));

        assertThat(requests).hasSizeGreaterThan(1);
    }

    @Test
    void aSpreadNodeThatIsHandedALeadHasAnotherRegionConfirmTheTime() {
        start(World.plan().spreadReplicas());
        client.close();
        SimulatedNode home = world.node("east-0");
        home.crash();
        world.run(Duration.ofSeconds(15));
        Set<Long> requests = requestsSeenAfar();

        home.restart();
        assertThat(world.runUntil(() -> !home.drivers().isEmpty(), Duration.ofMinutes(1)))
                .isTrue();
        world.run(Duration.ofMillis(1));

        assertThat(requests).anyMatch(request -> request > 0);
    }

    @Test
    void aDeadNodeOfAnotherRegionDoesNotMakeASpreadRegionAskAfar() {
        start(World.plan().spreadReplicas());
        Duration usual = longestCall();

        keepTheLeaderFromBeingReplaced();
        world.run(Duration.ofSeconds(5));

        assertThat(longestCall()).isLessThan(usual.plusMillis(40));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegionThatSleptWithNoSignGivesTheTrueTimeIfOthersMustConfirmIt(boolean isSpread) {
        Plan plan = World.plan().tuning(ASKING_AFAR);
        start(isSpread ? plan.spreadReplicas() : plan.replicas(1));
        if (isSpread) {
            keepTheLeaderFromBeingReplaced();
        }
        var cut = world.isolate("east");
        world.suspend(world.nodesIn("east"), TWO_DAYS);

        Instant woke = world.now();
        Promise<Instant> time = desk.time();
        world.run(Duration.ofMillis(isSpread ? 300 : 5_000));
        cut.mend();

        assertThat(client.await(time)).isAfter(woke.minusSeconds(1));
    }

    @Test
    void nineSleepersOfALargerRegionGiveTheTrueTimeIfOthersMustConfirmIt() {
        start(World.plan().nodesPerRegion(10).replicas(1).tuning(ASKING_AFAR));

        world.suspend(world.nodesIn("east").subList(0, 9), TWO_DAYS);

        assertGivesTheTrueTime();
    }

    @Test
    void confirmationByOtherRegionsCostsOneRoundTrip() {
        start(World.plan().tuning(ASKING_AFAR));

        assertThat(longestCall()).isBetween(Duration.ofMillis(80), Duration.ofMillis(100));
    }

    @Test
    void aClusterOfOneRegionTellsTheTimeThoughOthersShouldConfirmIt() {
        start(World.plan().regions("east").tuning(ASKING_AFAR));

        assertGivesTheTrueTime();
    }

    /** It sees just what a region that has been cut off sees, so this is in the failure model. */
    @Test
    void aRegionThatSleptWithNoSignIsReportedAndMisleadsNoOtherRegion() {
        start(World.plan().replicas(1));
        Desk far = client.await(
                client.create("far", Desk.class, Blueprint.of(Clerk.class).onKernel(3)));
        var cut = world.isolate("east");
        world.suspend(world.nodesIn("east"), TWO_DAYS);
        assertThat(client.await(desk.time())).isBefore(world.now().minus(HOUR));

        cut.mend();

        assertThat(client.await(far.time())).isCloseTo(world.now(), within(1, ChronoUnit.SECONDS));
        world.run(Duration.ofSeconds(15));
        assertGivesTheTrueTime();
        assertThat(health().problems()).anyMatch(problem -> problem.contains("east-0") && problem.contains("behind"));
    }

    /** A fast clock and a long outage look alike, so this is in the failure model. */
    @Test
    void theOnlyNodeBelievesAFastClockAndReportsItOnceTheClockIsSet() {
        start(World.plan().regions("east").nodesPerRegion(1).replicas(1));
        desk.remind("an hour", HOUR);
        world.settle();
        SimulatedNode only = world.node("east-0");
        only.crash();
        only.setClockError(TWO_DAYS);
        only.restart();
        Instant ahead = client.await(desk.time());

        only.setClockError(Duration.ZERO);
        world.run(Duration.ofMinutes(1));

        assertThat(client.await(desk.notes())).hasSize(1);
        assertThat(client.await(desk.time())).isAfterOrEqualTo(ahead);
        assertThat(health().notices()).anyMatch(notice -> notice.matches("kernel 0 has a time that is .* ahead.*"));
    }

    /** The one follower that is left cannot be elected. */
    private void keepTheLeaderFromBeingReplaced() {
        farFollowers().getFirst().crash();
        world.run(Duration.ofSeconds(5));
        client.await(desk.time());
    }

    /** The numbers of east-0's requests for a confirmation, as its questions to other regions show them from now on. */
    private Set<Long> requestsSeenAfar() {
        Set<Long> requests = new TreeSet<>();
        world.network().tap((from, to, packet) -> {
            if (from.name().equals("east-0")
                    && !to.region().equals("east")
                    && PeerMessage.decode(packet) instanceof PeerMessage.AskTime question) {
                requests.add(question.requests());
            }
        });
        return requests;
    }

    private List<SimulatedNode> farFollowers() {
        return world.map().kernel(0).replicas().stream()
                .map(world.nodes()::get)
                .filter(node -> !world.nodesIn("east").contains(node))
                .toList();
    }

    private void assertGivesTheTrueTime() {
        Instant woke = world.now();
        assertThat(client.await(desk.time())).isAfter(woke.minusSeconds(1));
    }

    private Duration longestCall() {
        long longestMillis = 0;
        for (int call = 0; call < 100; call++) {
            Instant start = world.now();
            client.await(desk.time());
            longestMillis =
                    Math.max(longestMillis, Duration.between(start, world.now()).toMillis());
        }
        return Duration.ofMillis(longestMillis);
    }

    private Health health() {
        return new Health(
                (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())));
    }

    private void start(Plan plan) {
        world = plan.start();
        client = world.clientProcess(
                        "caller", "east", options -> options.named("caller").onKernel(0))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        world.run(Duration.ofSeconds(16));
        client.await(desk.time());
    }
}
