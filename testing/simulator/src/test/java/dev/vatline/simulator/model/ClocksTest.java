package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong clocks can and cannot do to a kernel that has a key, a session and a timer. */
class ClocksTest {
    interface Errand extends Remote {
        Promise<Instant> timeAt(Desk desk);

        Promise<Instant> timeThrough(List<Errand> others, Desk desk);
    }

    static final class Runner extends Durable<Void> implements Errand {
        @Override
        public Promise<Instant> timeAt(Desk desk) {
            return desk.time();
        }

        @Override
        public Promise<Instant> timeThrough(List<Errand> others, Desk desk) {
            return others.isEmpty()
                    ? desk.time()
                    : others.getFirst().timeThrough(List.copyOf(others.subList(1, others.size())), desk);
        }
    }

    private static final Duration TWO_DAYS = Duration.ofDays(2);
    private static final Duration HOUR = Duration.ofHours(1);

    private World world;
    private Client client;
    private Desk desk;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLeaderWithAFastClockChangesNothingAndIsReported(int replicas) {
        start(threeNodes().replicas(replicas));
        SimulatedClient absent = world.clientProcess(
                "absent", "east", options -> options.named("absent").onKernel(0));
        absent.client().kernel();
        absent.crash();
        world.settle();
        long sessions = world.census().sessions();

        world.leaderOf(0).setClockError(Duration.ofDays(20));
        world.run(Duration.ofMinutes(1));

        assertUndisturbed();
        assertThat(world.census().sessions()).isEqualTo(sessions);
        assertThat(health().problems()).containsExactly("east-0 has a clock that is 480h ahead");
        world.heal();
        assertThat(health().problems()).isEmpty();
        world.skip(HOUR);
        assertThat(notes()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, -2})
    void aNodeThatStartsWithAWrongClockLeadsByTheTrueTimeThoughAnotherIsDead(int days) {
        start(threeNodes());
        world.node("east-0").crash();
        world.node("east-0").setClockError(Duration.ofDays(days));
        world.skip(Duration.ofMinutes(30));
        world.node("east-0").restart();
        world.runUntil(world.node("east-0")::hasCaughtUp);
        world.node("east-0").crash();
        world.node("east-2").crash();
        world.node("east-0").restart();
        world.run(Duration.ofSeconds(5));
        assertThat(health().problems())
                .contains(
                        days > 0
                                ? "east-0 has found too few other clocks that agree with its own"
                                : "east-0 has a clock that is 48h behind");

        world.node("east-2").restart();
        world.run(Duration.ofSeconds(30));

        assertThat(world.leaderOf(0)).isEqualTo(world.node("east-0"));
        assertUndisturbed();
    }

    @Test
    void clocksThatAreWrongOneAfterAnotherMakeNoMajority() {
        start(threeNodes());
        for (SimulatedNode node : world.nodes()) {
            node.setClockError(TWO_DAYS);
            world.run(Duration.ofSeconds(3));
            node.setClockError(Duration.ZERO);
        }

        assertUndisturbed();
    }

    @Test
    void clocksThatAreWrongInDifferentWaysMakeNoMajority() {
        start(threeNodes());
        world.node("east-0").setClockError(TWO_DAYS);
        world.node("east-1").setClockError(TWO_DAYS.plus(HOUR));
        world.run(Duration.ofSeconds(30));

        assertUndisturbed();
        assertThat(health().problems()).hasSize(2);
    }

    /** The map's keepers compare clocks across regions. Here a wrong one answers first, and one of the right ones is dead. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aRegionWhoseClocksAllJumpMovesNoOtherRegionsTime(int regions) {
        start(regions == 2 ? World.plan().regions("east", "west") : World.plan());
        world.node("east-2").crash();
        world.network()
                .setDelay(world.node("east-1").host(), world.node("east-0").host(), Duration.ofMillis(100));
        world.nodesIn("west").forEach(node -> node.setClockError(TWO_DAYS));
        world.run(Duration.ofSeconds(40));

        assertThat(notes()).containsExactly("paid");
        assertThat(health().notices()).noneMatch(notice -> notice.matches("kernel [012] has a time that is .*"));
    }

    @Test
    void aJumpOfMostClocksIsFollowed() {
        start(threeNodes());
        world.node("east-1").setClockError(TWO_DAYS);
        world.node("east-2").setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(12));

        assertThat(notes()).hasSize(2);
        assertThat(health().problems()).containsExactly("east-0 has a clock that is 48h behind");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void timersFireAfterAnOutageThoughOneClockComesBackWrong(int replicas) {
        start(threeNodes().replicas(replicas));
        desk.remind("next week", Duration.ofDays(7));
        outage(HOUR.multipliedBy(2));

        world.node("east-0").setClockError(Duration.ofDays(30));
        world.nodes().forEach(SimulatedNode::restart);
        world.settle();

        assertThat(notes()).hasSize(2).last().asString().startsWith("an hour");
        assertOnTime();
    }

    @ParameterizedTest
    @CsvSource({"3, east-0, 2", "1, east-0, 2", "1, east-1, -2"})
    void twoClocksThatDisagreeAfterAnOutageStartNoKernelUntilOneIsSet(int replicas, String wrong, int days) {
        start(threeNodes().replicas(replicas));
        outage(Duration.ofMinutes(1));
        world.node(wrong).setClockError(Duration.ofDays(days));
        world.node("east-0").restart();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(20));

        assertThat(world.nodes()).allMatch(node -> node.drivers().isEmpty());
        assertThat(health().problems()).contains("east-0 has found too few other clocks that agree with its own");

        world.heal();
        assertUndisturbed();
    }

    @Test
    void threeClocksThatAllDisagreeStartByTheMiddleOne() {
        start(threeNodes());
        outage(Duration.ofMinutes(1));
        world.node("east-0").setClockError(TWO_DAYS);
        world.node("east-1").setClockError(TWO_DAYS.negated());
        world.nodes().forEach(SimulatedNode::restart);

        assertUndisturbed();
    }

    @ParameterizedTest(name = "{0} start, and then {1}. Overridden: {2}")
    @CsvSource({
        "east-1 east-2 east-3, east-4, true",
        "east-1 west-0 west-1 west-2, west-4, true",
        "east-1 east-2 east-3, east-4, false",
        "east-1 west-0 west-1 west-2, west-4, false"
    })
    void aSingleReplicaThatFindsNoPeerWaitsForItsRegionOrMostNodes(String first, String last, boolean isOverridden) {
        start(World.plan().regions("east", "west").nodesPerRegion(5).replicas(1));
        outage(HOUR.multipliedBy(2));
        world.node("east-0").restart();
        world.run(Duration.ofSeconds(20));
        assertThat(world.node("east-0").drivers()).isEmpty();
        assertThat(health().problems()).contains("east-0 has found too few other clocks that agree with its own");

        Stream.of(first.split(" ")).map(world::node).forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(20));
        assertThat(world.nodes()).allMatch(node -> node.drivers().isEmpty());
        world.node(last).restart();
        assertThat(world.runUntil(() -> !world.node("east-1").drivers().isEmpty(), Duration.ofSeconds(30)))
                .isTrue();
        endTheWaitOfTheKeepersKernel(isOverridden);
        assertThat(notes()).hasSize(2);
        assertOnTime();
    }

    @Test
    void aSingleReplicaRestartsAtOnceInARegionThatIsCutOff() {
        start(World.plan().nodesPerRegion(4).replicas(1));
        var _ = world.isolate("east");
        SimulatedNode last = world.node("east-3");
        last.crash();
        last.restart();

        assertThat(world.runUntil(() -> !last.drivers().isEmpty(), Duration.ofSeconds(2)))
                .isTrue();
    }

    /** The connection between the two nodes is idle, so it outlasts the sleep. */
    @Test
    void aSingleReplicaThatWasSuspendedFindsThatOutFromAnotherKernelsCall() {
        start(threeNodes().nodesPerRegion(6).replicas(1));
        client.close();
        client = world.clientProcess("far", "east", options -> options.onKernel(3))
                .client();
        desk = client.await(client.lookup("desk", Desk.class));
        suspendTheFirstNode();

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void aSingleReplicaThatWasSuspendedFindsThatOutBeforeItTakesANewClient() {
        start(threeNodes().replicas(1));
        String name = Stream.iterate("d", each -> each + "d")
                .filter(each -> Shards.numberOf(each, world) == 0)
                .findFirst()
                .orElseThrow();
        client.await(client.create(name, Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        client.close();
        suspendTheFirstNode();
        client = world.clientProcess("late", "east", options -> options.onKernel(0))
                .client();
        desk = client.lookup(name, Desk.class);

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void withNoPeerInReachOnlyVatsThatUseTimeWait() {
        start(threeNodes().replicas(1));
        Desk other = client.await(
                client.create("other", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        world.node("east-1").losePower();
        world.node("east-2").losePower();
        Promise<Instant> time = other.time();
        other.remind("a minute", Duration.ofMinutes(1));
        world.run(Duration.ofMinutes(2));
        long startNanos = world.nowNanos();
        for (int i = 0; i < 10; i++) {
            world.network().reset(world.hosts().getLast(), world.node("east-0").host());
            client.await(pay());
            assertThat(notes()).containsExactly("paid");
        }

        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(3));
        assertThat(time.isSettled()).isFalse();
        assertThat(health().problems())
                .contains(
                        "east-0 reaches too few other nodes to confirm the time, so vats that use now() or set timers wait");

        Instant healed = world.now();
        world.node("east-2").restart();
        assertThat(client.await(time)).isAfter(healed);
        assertThat(client.await(other.notes())).isEmpty();
        assertThat(health().problems()).noneMatch(problem -> problem.contains("confirm the time"));
    }

    @Test
    void aTurnThatAwaitsItsTimeRunsAfterARestart() {
        start(threeNodes().replicas(1));
        world.node("east-1").losePower();
        world.node("east-2").losePower();
        Promise<Instant> time = desk.time();
        world.run(Duration.ofSeconds(5));
        world.node("east-0").losePower();
        Instant healed = world.now();
        world.heal();

        assertThat(client.await(time)).isAfter(healed);
    }

    @Test
    void aCallThroughAnotherNodeSeesTheTrueTimeAfterASleep() {
        world = threeNodes().replicas(1).start();
        callFromKernelOne("east");
        world.run(Duration.ofMillis(11_500));
        client.await(desk.time());

        world.suspend(world.leaderOf(0), TWO_DAYS);

        Instant woke = world.now();
        assertThat(client.await(desk.time())).isAfter(woke.minusSeconds(1));
    }

    @Test
    void callsFromAnotherNodeSeldomWaitForTheTimeToBeConfirmed() {
        world = World.plan()
                .regions("east", "west")
                .nodesPerRegion(1)
                .replicas(1)
                .start();
        callFromKernelOne("west");
        Instant start = world.now();

        for (int call = 0; call < 100; call++) {
            client.await(desk.time());
        }

        assertThat(Duration.between(start, world.now()))
                .as("a round trip takes 80 ms")
                .isLessThan(Duration.ofSeconds(10));
    }

    private void callFromKernelOne(String region) {
        client = world.clientProcess("caller", region, options -> options.onKernel(1))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
    }

    /** The only peer is in another region. */
    @Test
    void oneRoundTripConfirmsTheTimeForManyCalls() {
        start(World.plan().regions("east", "west").nodesPerRegion(1).replicas(1));
        world.settle();
        long startNanos = world.nowNanos();
        client.await(desk.time());
        long oneCallNanos = world.nowNanos() - startNanos;

        Stream.generate(desk::time).limit(200).toList().forEach(client::await);

        assertThat(world.nowNanos() - startNanos).isLessThan(4 * oneCallNanos);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNodeThatStartsDoesNotTakeItsTimeFromOneThatWasSuspended(int replicas) {
        start(threeNodes().replicas(replicas));
        world.node("east-1").losePower();
        world.node("east-2").losePower();
        suspendTheFirstNode();
        Instant woke = world.now().plus(TWO_DAYS);
        world.node("east-1").restart();
        Promise<Instant> time = desk.time();
        world.run(Duration.ofSeconds(20));
        world.node("east-2").restart();

        assertThat(client.await(time)).isAfter(woke);
    }

    @Test
    void aLeaderThatWasSuspendedWhileNobodyCouldReplaceItSeesTheTrueTime() {
        start(threeNodes());
        world.node("east-2").losePower();
        world.run(Duration.ofSeconds(2));
        world.suspend(world.leaderOf(0), TWO_DAYS);

        assertLastsItsTime(Duration.ZERO);
    }

    @Test
    void aLeaderThatWasSuspendedJustAsAFollowerWasLostSeesTheTrueTime() {
        start(threeNodes());
        world.run(Duration.ofSeconds(2));
        assertOnTime();
        world.run(Duration.ofSeconds(5));
        world.node("east-2").losePower();
        world.suspend(world.leaderOf(0), TWO_DAYS);

        assertLastsItsTime(Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource({"4,1,0", "4,3,0", "4,3,1", "6,1,0", "6,1,1", "6,3,0", "6,3,1"})
    void twoSleepersVouchForEachOtherNeitherByAnswersNorByCalls(int nodes, int replicas, int kernel) {
        start(threeNodes().nodesPerRegion(nodes).replicas(replicas));
        desk = client.await(
                client.create("other", Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
        world.run(Duration.ofSeconds(16));
        assertOnTime();
        world.run(Duration.ofMillis(100));
        assertOnTime();
        world.suspend(world.nodes().subList(0, 2), TWO_DAYS);

        Instant woke = world.now();
        Promise<Instant> time = desk.time();
        world.run(Duration.ofSeconds(20));
        if (nodes == 4) {
            // Two clocks against two decide nothing, so a sleeper that still leads waits until its clock is set.
            world.heal();
            world.run(Duration.ofSeconds(20));
        }

        assertThat(time.get()).isAfter(woke.minusSeconds(1));
    }

    @Test
    void twoSleepersDoNotVouchForACallThatComesThroughANodeThatIsAwake() {
        world = threeNodes().nodesPerRegion(6).replicas(1).start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(3))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(1)));
        Errand errand = client.await(
                client.create("errand", Errand.class, Blueprint.of(Runner.class).onKernel(0)));
        world.run(Duration.ofSeconds(16));
        for (int call = 0; call < 2; call++) {
            client.await(errand.timeAt(desk));
            world.run(Duration.ofSeconds(1));
        }
        world.suspend(world.nodes().subList(0, 2), TWO_DAYS);

        Instant woke = world.now();
        assertThat(client.await(errand.timeAt(desk))).isAfter(woke.minusSeconds(1));
    }

    @ParameterizedTest(name = "{2} of a region''s {0} sleep, with {1} replicas")
    @CsvSource({"2,1,2", "3,1,2", "3,3,2", "4,3,3", "6,1,3", "6,3,5", "10,1,8"})
    void sleepersThatAreMostOfTheirRegionSeeTheTrueTime(int nodes, int replicas, int sleepers) {
        start(World.plan().nodesPerRegion(nodes).replicas(replicas));
        useDeskOn(1);
        world.suspend(world.nodesIn("east").subList(0, sleepers), TWO_DAYS);

        assertLastsItsTime(Duration.ZERO);
    }

    @ParameterizedTest(name = "the third {0}")
    @ValueSource(strings = {"runs", "restarts", "is dead"})
    void twoSleepersInARegionThatIsCutOffWaitForTheTrueTime(String third) {
        start(World.plan());
        useDeskOn(1);
        var cut = world.isolate("east");
        world.suspend(world.nodesIn("east").subList(0, 2), TWO_DAYS);
        Instant woke = world.now();
        if (!third.equals("runs")) {
            world.node("east-2").crash();
        }
        if (third.equals("restarts")) {
            world.node("east-2").restart();
        }
        Promise<Instant> time = desk.time();
        world.run(Duration.ofSeconds(30));
        cut.mend();

        assertThat(client.await(time)).isAfter(woke);
    }

    @Test
    void aCallThatPassesThroughSeveralSleepersSeesTheTrueTime() {
        start(threeNodes().nodesPerRegion(9).replicas(1));
        List<Errand> errands = Stream.of(0, 1, 2)
                .map(kernel -> client.await(client.create(
                        "errand-" + kernel,
                        Errand.class,
                        Blueprint.of(Runner.class).onKernel(kernel))))
                .toList();
        List<Errand> others = List.copyOf(errands.subList(1, 3));
        useDeskOn(3);
        for (int call = 0; call < 2; call++) {
            client.await(errands.getFirst().timeThrough(others, desk));
            world.run(Duration.ofSeconds(1));
        }
        world.suspend(world.nodes().subList(0, 4), TWO_DAYS);
        Instant woke = world.now();

        assertThat(client.await(errands.getFirst().timeThrough(others, desk))).isAfter(woke.minusSeconds(1));
    }

    @ParameterizedTest(name = "{0} clocks, after an outage: {1}")
    @CsvSource({"2,false", "3,false", "2,true"})
    void fastClocksThatAreMostOfOneRegionFireNoTimer(int clocks, boolean isOutage) {
        start(World.plan());
        if (isOutage) {
            outage(Duration.ofMinutes(1));
        }
        world.nodesIn("east").subList(0, clocks).forEach(node -> node.setClockError(TWO_DAYS));
        if (isOutage) {
            world.nodes().forEach(SimulatedNode::restart);
        }
        world.run(Duration.ofSeconds(30));

        assertThat(notes()).containsExactly("paid");
        assertThat(client.await(desk.time())).isCloseTo(world.now(), within(1, ChronoUnit.SECONDS));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 3", "10, 1"})
    void aWholeRegionThatRestartsByFastClocksFiresNoTimer(int nodes, int replicas) {
        restartTheEastByFastClocks(nodes, replicas);
        world.run(Duration.ofSeconds(30));

        assertThat(client.await(desk.notes())).isEmpty();
        assertThat(client.await(desk.time())).isCloseTo(world.now(), within(1, ChronoUnit.SECONDS));
    }

    private void restartTheEastByFastClocks(int nodes, int replicas) {
        start(World.plan().nodesPerRegion(nodes).replicas(replicas));
        useDeskOn(nodes / 2 + 1);
        desk.remind("an hour", Duration.ofHours(1));
        world.settle();

        world.nodesIn("east").forEach(SimulatedNode::crash);
        world.nodesIn("east").forEach(node -> node.setClockError(TWO_DAYS));
        world.nodesIn("east").forEach(SimulatedNode::restart);
    }

    @Test
    void aWholeRegionThatSleptFindsThatOutFromAnotherRegionsCall() {
        world = World.plan().replicas(1).start();
        client = world.clientProcess("far", "west", options -> options.onKernel(3))
                .client();
        useDeskOn(1);
        world.suspend(world.nodesIn("east"), TWO_DAYS);

        assertLastsItsTime(Duration.ZERO);
    }

    @Test
    void aStepThatIsLongOverDoesNotStopARegionThatIsLeftAlone() {
        start(World.plan().regions("east", "west"));
        for (SimulatedNode node : world.nodes().reversed()) {
            node.setClockError(Duration.ofSeconds(5));
            world.run(Duration.ofMillis(1_500));
        }
        world.run(Duration.ofSeconds(35));
        world.nodesIn("west").forEach(SimulatedNode::crash);

        Promise<Instant> time = desk.time();

        assertThat(world.runUntil(time::isSettled, Duration.ofSeconds(20))).isTrue();
    }

    @Test
    void twoSmallRegionsGoOnWithoutTheLargest() {
        start(World.plan().nodesPerRegion(1).spreadReplicas());
        world.startNode("west-1", "west");
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Add("west-1", "west", Host.addressOf("west-1")))));
        world.run(Duration.ofSeconds(30));
        world.nodesIn("west").forEach(SimulatedNode::crash);

        Promise<Instant> time = desk.time();

        assertThat(world.runUntil(time::isSettled, Duration.ofSeconds(20))).isTrue();
    }

    private void useDeskOn(int kernel) {
        desk = client.await(
                client.create("other", Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
        world.run(Duration.ofSeconds(16));
        client.await(desk.time());
    }

    @Test
    void twoOfSixNodesThatWereSuspendedTogetherSeeTheTrueTime() {
        start(threeNodes().nodesPerRegion(6));
        world.run(Duration.ofSeconds(16));
        List<SimulatedNode> sleepers = world.nodes().subList(0, 2);
        sleepers.forEach(SimulatedNode::pause);
        world.nodes().stream().skip(2).forEach(node -> node.setClockError(TWO_DAYS));
        world.run(Duration.ofSeconds(3));
        sleepers.forEach(SimulatedNode::resume);

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void aCallOnAConnectionThatOutlastedASuspensionSeesTheTrueTime() {
        start(threeNodes().replicas(1));
        world.run(Duration.ofSeconds(11));
        // The client sleeps on the same machine, so for both no time passes.
        world.nodes().stream().skip(1).forEach(node -> node.setClockError(TWO_DAYS));

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void twoMachinesThatSleptTogetherKeepTheirTimeUntilTheirClocksAreSet() {
        start(threeNodes());
        world.run(Duration.ofSeconds(11));
        world.node("east-2").setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(30));
        assertOnTime();

        world.nodes().forEach(node -> node.setClockError(TWO_DAYS));
        world.run(Duration.ofSeconds(11));

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void theOnlyNodeOfAClusterBelievesOnlyAJumpThatLasts() {
        start(threeNodes().nodesPerRegion(1).replicas(1));
        SimulatedNode only = world.node("east-0");
        only.setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(25));
        only.setClockError(Duration.ZERO);
        world.run(Duration.ofMinutes(1));
        assertUndisturbed();

        only.setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(35));
        assertThat(notes()).hasSize(2);
    }

    /** The steady clock stands still while a machine sleeps, so it sees its wall clock jump. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void whatIsSetJustAfterAMachineHasSleptLastsItsTime(int nodes) {
        start(threeNodes().nodesPerRegion(nodes).replicas(nodes));
        world.nodes().forEach(node -> node.setClockError(TWO_DAYS));

        assertLastsItsTime(TWO_DAYS);
    }

    @Test
    void clocksThatJumpInTurnAreFollowedAtTheNextComparisonAndExpireNoKey() {
        start(threeNodes());
        stepTheLeadersClockAndThenTheOthers();
        client.await(client.once("invoice-2", () -> desk.note("paid again")));
        world.run(Duration.ofSeconds(11));

        assertThat(client.await(desk.time())).isCloseTo(world.now().plus(TWO_DAYS), within(1, ChronoUnit.SECONDS));
        client.await(client.once("invoice-2", () -> desk.note("paid again")));
        assertThat(notes()).containsOnlyOnce("paid again");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTimerThatIsSetJustAfterClocksHaveJumpedInTurnLastsItsTime(int replicas) {
        start(threeNodes().replicas(replicas));
        stepTheLeadersClockAndThenTheOthers();

        assertLastsItsTime(TWO_DAYS);
    }

    /** Both clocks of a suspended virtual machine stand still, so it sees nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatWasSuspendedComparesClocksBeforeItLeadsAgain(boolean isAnotherDead) {
        start(threeNodes());
        world.run(Duration.ofSeconds(11));
        SimulatedNode suspended = world.leaderOf(0);
        suspended.pause();
        world.run(Duration.ofMillis(1500));
        world.nodes().stream().filter(node -> node != suspended).forEach(node -> node.setClockError(TWO_DAYS));
        world.run(Duration.ofSeconds(2));
        if (isAnotherDead) {
            world.leaderOf(0).crash();
        }
        suspended.resume();
        world.runUntil(() -> suspended.drivers().isEmpty());
        world.runUntil(() -> suspended.drivers().stream().anyMatch(driver -> driver.id() == 0));

        assertLastsItsTime(TWO_DAYS);
    }

    @ParameterizedTest
    @CsvSource({"1, 30, false", "3, 30, false", "3, -30, false", "3, 30, true", "3, -30, true"})
    void aSingleReplicaThatStartsByAWrongClockKeepsItsKeysAndSessions(int nodes, int days, boolean isOverridden) {
        start(threeNodes().nodesPerRegion(nodes).replicas(1));
        SimulatedClient absent = world.clientProcess(
                "absent", "east", options -> options.named("absent").onKernel(0));
        absent.client().kernel();
        absent.crash();
        Desk noter = client.await(client.lookup("desk", Desk.class));
        world.settle();
        long sessions = world.census().sessions();
        outage(days > 0 ? Duration.ofMinutes(1) : TWO_DAYS);
        for (SimulatedNode node : world.nodes().subList(0, nodes / 2 + 1)) {
            node.setClockError(Duration.ofDays(days));
            node.restart();
        }
        if (nodes > 1) {
            endTheWaitOfTheKeepersKernel(isOverridden);
        }
        client.await(client.once("invoice-2", () -> noter.note("paid again")));
        world.heal();
        world.run(Duration.ofSeconds(45));

        client.await(pay());
        client.await(client.once("invoice-2", () -> noter.note("paid again")));
        assertThat(notes()).containsOnlyOnce("paid", "paid again");
        assertThat(world.census().sessions()).isEqualTo(sessions);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aClusterThatRestartsByAWrongClockKeepsItsKeys(int replicas) {
        start(threeNodes().nodesPerRegion(replicas).replicas(replicas));
        outage(Duration.ofMinutes(1));
        for (SimulatedNode node : world.nodes()) {
            node.setClockError(TWO_DAYS);
            node.restart();
        }
        world.run(Duration.ofSeconds(45));

        client.await(pay());
        assertThat(notes()).containsOnlyOnce("paid");

        world.skip(Duration.ofHours(27));
        client.await(pay());
        assertThat(notes()).filteredOn("paid"::equals).hasSize(2);
    }

    @Test
    void aKeyOutlastsAJumpThatIsBelievedAndExpiresAfterADayHasBeenMeasured() {
        start(threeNodes().nodesPerRegion(1).replicas(1));
        client.await(client.once("invoice-2", () -> desk.note("never repeated")));
        world.skip(Duration.ofHours(10));
        client.await(pay());
        world.node("east-0").setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(45));
        client.await(desk.note("saved with the time"));
        outage(Duration.ZERO);
        world.node("east-0").restart();
        world.skip(Duration.ofHours(15));

        client.await(pay());
        client.await(client.once("invoice-2", () -> desk.note("never repeated")));
        assertThat(notes()).containsOnlyOnce("paid");
        assertThat(notes()).filteredOn("never repeated"::equals).hasSize(2);
    }

    @Test
    void aSingleReplicaThatStartsAloneByAFastClockFiresNoTimerEarly() {
        start(threeNodes().replicas(1));
        outage(Duration.ofMinutes(1));
        world.node("east-0").setClockError(TWO_DAYS);
        world.node("east-0").restart();
        world.run(Duration.ofSeconds(10));
        world.node("east-1").restart();
        world.node("east-2").restart();

        assertThat(notes()).containsExactly("paid");
    }

    @Test
    void aSingleReplicaThatWasSuspendedWithBothItsClocksFiresNoTimerEarly() {
        start(threeNodes().replicas(1));
        suspendTheFirstNode();
        desk.remind("tomorrow", Duration.ofDays(1));
        world.run(Duration.ofSeconds(45));

        assertThat(notes()).noneMatch(note -> note.startsWith("tomorrow"));
    }

    /** The first release left a kernel so after its leader's clock had been ahead. */
    @Test
    void aKernelThatWasLeftAheadIsReportedAndSlowsDownUntilTheClocksCatchUp() {
        start(threeNodes());
        world.nodes().forEach(node -> node.setClockError(Duration.ofMinutes(1)));
        world.run(Duration.ofSeconds(3));
        desk.remind("soon", Duration.ofSeconds(10));
        Instant ahead = client.await(desk.time());
        outage(Duration.ZERO);
        world.heal();

        assertThat(client.await(desk.time())).isAfterOrEqualTo(ahead);
        assertThat(health().notices()).anyMatch(notice -> notice.matches("kernel 0 has a time that is 5.s ahead.*"));
        world.run(Duration.ofSeconds(9));
        assertThat(notes()).hasSize(1);
        world.run(Duration.ofSeconds(12));
        assertThat(notes()).hasSize(2);
        world.run(Duration.ofMinutes(2));
        assertOnTime();
        assertThat(health().notices()).isEmpty();
    }

    private static Plan threeNodes() {
        return World.plan().regions("east");
    }

    private void start(Plan plan) {
        world = plan.start();
        client = world.clientProcess(
                        "payer", "east", options -> options.named("payer").onKernel(0))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        desk.remind("an hour", HOUR);
        client.await(pay());
    }

    /** Both its clocks stand still for two days, just after it has compared them. */
    private void suspendTheFirstNode() {
        world.run(Duration.ofSeconds(11));
        world.node("east-0").pause();
        world.nodes().stream().skip(1).forEach(node -> node.setClockError(TWO_DAYS));
        world.run(Duration.ofSeconds(2));
        world.node("east-0").resume();
    }

    private void stepTheLeadersClockAndThenTheOthers() {
        world.leaderOf(0).setClockError(TWO_DAYS);
        world.run(Duration.ofSeconds(2));
        world.nodes().forEach(node -> node.setClockError(TWO_DAYS));
    }

    private Promise<Void> pay() {
        return client.once("invoice-1", () -> desk.note("paid"));
    }

    /** The only keeper's own kernel also waits for every other node, since its folder may be old. */
    private void endTheWaitOfTheKeepersKernel(boolean isOverridden) {
        world.run(Duration.ofSeconds(5));
        assertThat(world.node("east-0").replicas())
                .anyMatch(replica -> replica.group() == 0 && replica.problem().contains("its folders may be old"));
        if (isOverridden) {
            world.await(world.operator("east").ask(new AdminRequest.OverrideGate(0)))
                    .expect(AdminReply.Done.class);
        } else {
            world.nodes().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::restart);
        }
    }

    private void outage(Duration time) {
        world.settle();
        world.losePower();
        world.skip(time);
    }

    private void assertUndisturbed() {
        client.await(pay());
        assertThat(notes()).containsExactly("paid");
        assertOnTime();
    }

    private void assertLastsItsTime(Duration slept) {
        Instant woke = world.now().plus(slept);
        Promise<Instant> time = desk.time();
        desk.remind("tomorrow", Duration.ofDays(1));
        client.await(client.once("invoice-2", () -> desk.note("paid again")));
        world.run(Duration.ofSeconds(45));
        client.await(client.once("invoice-2", () -> desk.note("paid again")));

        assertThat(notes()).containsOnlyOnce("paid again").noneMatch(note -> note.startsWith("tomorrow"));
        assertThat(client.await(time)).isAfter(woke.minusSeconds(1));
    }

    private void assertOnTime() {
        assertThat(client.await(desk.time())).isCloseTo(world.now(), within(100, ChronoUnit.MILLIS));
    }

    private List<String> notes() {
        return client.await(desk.notes());
    }

    private Health health() {
        return new Health(
                (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())));
    }
}
