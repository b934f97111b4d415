package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ring that was collected too soon would drop its baton. {@code -Dseeds} runs more storms. */
class CycleCollectionTest {
    private static final int VATS = 4;
    private static final int RACES = 16;

    private World world;
    private Client client;
    private AdminClient operator;
    private SplittableRandom dice;
    private List<Ring> vats;
    private long firstObjects;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void ringsThatOnlyTheirBatonsKeepAliveSurviveMovesAndFaultsAndThenGo(long seed) {
        start(
                seed,
                seed % 2 == 0
                        ? Settings.DEFAULT
                        : Settings.DEFAULT.withBlobBytes(8).withChunkBytes(128));
        if (seed % 3 == 0) {
            world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(2));
        }
        for (int race = 0; race < RACES; race++) {
            List<Ring> hosts =
                    dice.ints(dice.nextInt(2, 5), 0, VATS).mapToObj(vats::get).toList();
            any().race(hosts, List.of(Ring.Grip.values()).get(race % 3), baton(dice.nextInt(80), dice.nextInt(600)));
            if (seed % 4 < 2) {
                Move move = Move.to("v" + dice.nextInt(VATS), dice.nextInt(3), Move.Authority.FORCED);
                var _ = client.future(client.frontDesk().move(move));
            }
            world.run(Duration.ofMillis(dice.nextInt(200)));
            try {
                collect(operator);
            } catch (IllegalStateException underFaults) {
                assertThat(seed % 3).as(underFaults.getMessage()).isZero();
            }
        }
        world.heal();
        world.run(Duration.ofSeconds(20));

        assertAllGoneAfter(RACES);
    }

    @Test
    void aParkedStepAKeptFailureAndAClientEachKeepARingAlive() {
        start(1, Settings.DEFAULT);
        Instant mended = world.now().plusSeconds(60);
        for (boolean inStep : List.of(true, false)) {
            Ring member = ring();
            member.stumble(inStep, mended, baton(4, 0));
            client.release(member);
        }
        Ring held = ring();
        world.settle();

        assertThat(collect(operator)).isZero();

        world.skip(Duration.ofSeconds(60));
        long parked = world.kernel(1).parkedTurns().getFirst().id();
        long failure = world.kernel(1).failures().getFirst().id();
        assertThat(world.await(operator.ask(Decide.of(1, Decide.Action.RETRY, parked, failure))))
                .isEqualTo(new AdminReply.Decided(2));
        held.pass(baton(4, 0));
        client.release(held);
        assertAllGoneAfter(3);
    }

    @Test
    void aCallThatWaitsInAnInboxKeepsItsRingAlive() {
        start(World.plan().turnTimes(_ -> Duration.ofMillis(5)));
        Ring member = ring();
        world.settle();
        Ring judge = vats.get(1);
        for (int call = 0; call < 1000; call++) {
            judge.finished();
        }
        member.pass(baton(4, 0));
        client.release(member);
        world.run(Duration.ofSeconds(1));

        assertThat(collect(operator)).isZero();

        assertThat(client.await(vats.getFirst().finishes()))
                .as("the call still waits")
                .isZero();
        assertAllGoneAfter(1);
    }

    @Test
    void onlyARingThatAnAbsentKernelHoldsOutlivesASearchWithoutIt() {
        startWithLoneReplicas();
        Ring held = ringOf(0, 1);
        client.await(vats.get(2).hold(held, Ring.Grip.FIELD));
        client.release(held);
        client.release(ringOf(0, 1));
        world.settle();
        world.leaderOf(2).crash();

        assertThat(collect(operator)).isEqualTo(2);

        world.heal();
        vats.get(2).pass(baton(4, 0));
        client.await(vats.get(2).hold(vats.get(2), Ring.Grip.FIELD));
        assertAllGoneAfter(1);
    }

    @Test
    void aSearchNeedsNoLeaderOfTheMap() {
        startWithLoneReplicas();
        Ring held = ringOf(1, 2);
        client.release(ringOf(1, 2));
        world.settle();
        assertThat(probe(operator).standsInForMap(0)).isFalse();
        world.node("east-0").crash();
        world.run(Duration.ofSeconds(5));

        assertThat(collect(operator)).isEqualTo(2);
        assertThat(List.of(1, 2, 3)).filteredOn(probe(operator)::standsInForMap).containsExactly(1);

        world.heal();
        held.pass(baton(4, 0));
        client.release(held);
        assertAllGoneAfter(1);
    }

    /** The call goes to the old home of its target, and from there to that vat's birth kernel, which is 2. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aCallThatAnAbsentKernelIsRelayingKeepsItsRingAlive(int oldHome) {
        startWithLoneReplicas();
        move("v2", oldHome);
        Ring member = ringOf(0, 2);
        move("v2", 1);
        // A new leader has no hint of the new home.
        world.leaderOf(0).crash();
        world.heal();
        world.settle();
        SimulatedNode relay = world.leaderOf(2);
        world.network().freeze(relay.host(), world.leaderOf(1).host());
        member.pass(baton(4, 0));
        client.release(member);
        world.run(Duration.ofSeconds(1));
        relay.crash();

        assertThat(collect(operator)).isZero();

        assertThat(client.await(vats.getFirst().finishes()))
                .as("the call still waits")
                .isZero();
        world.heal();
        assertAllGoneAfter(1);
    }

    @Test
    void aSearchFailsIfAnAbsentKernelIsHeardBeforeTheCut() {
        startWithLoneReplicas();
        world.leaderOf(2).crash();
        boolean[] isBack = {false};
        Administration slow = (request, patience) -> {
            if (request instanceof AdminRequest.Scan scan && scan.step() == AdminRequest.Copy.Step.CUT && !isBack[0]) {
                isBack[0] = true;
                world.heal();
                client.await(vats.get(2).finishes());
            }
            return operator.ask(request, patience);
        };

        Probe probe = probe(slow);
        var _ = catchThrowable(() -> Cycles.collect(probe, new Cycles.Search(1, 1 << 24), 0));

        assertThat(isBack[0]).isTrue();
        assertThat(probe.silentKernels())
                .as("those that a finished search left out")
                .isEmpty();
    }

    @Test
    void powerCanFailAtAnyRequestOfACollection() {
        boolean hasFailed = true;
        for (int doomed = 1; hasFailed; doomed++) {
            start(doomed, Settings.DEFAULT);
            any().race(vats, Ring.Grip.ROWS, baton(0, 0));
            Ring held = ring();
            world.settle();
            int[] left = {doomed};
            Administration dying = (request, patience) -> {
                if (--left[0] == 0) {
                    world.after(Duration.ofMillis(dice.nextInt(8)), world::losePower);
                }
                return left[0] < 0
                        ? CompletableFuture.completedFuture(new AdminReply.Unavailable("the collector has died"))
                        : operator.ask(request, Duration.ZERO);
            };
            try {
                collect(dying);
                hasFailed = left[0] <= 0;
            } catch (IllegalStateException expected) {
                assertThat(left[0]).isNotPositive();
            }
            world.run(Duration.ofMillis(10));
            world.heal();
            held.pass(baton(4, 0));
            client.release(held);
            assertAllGoneAfter(2);
        }
    }

    @Test
    void aSearchGivesWayToABackupAndRefusesWhatDoesNotFit(@TempDir Path folder) {
        start(1, Settings.DEFAULT);
        any().race(vats, Ring.Grip.FIELD, baton(0, 0));
        world.settle();
        Administration interrupted = (request, patience) -> {
            if (request instanceof AdminRequest.ReadCharter) {
                Backups.take(world, folder.resolve("backup"));
            }
            return operator.ask(request, patience);
        };

        assertThatThrownBy(() -> collect(interrupted)).isInstanceOf(IllegalStateException.class);
        assertThat(folder.resolve("backup/manifest")).exists();
        assertThatThrownBy(() -> Cycles.collect(probe(operator), new Cycles.Search(1, 1000, folder.resolve("none")), 0))
                .hasMessageContaining("has no room in");
        assertThat(Cycles.collect(probe(operator), new Cycles.Search(2, 1000, folder), 0)
                        .objectCount())
                .isEqualTo(VATS);
        assertThat(folder.toFile().list()).containsExactly("backup");
    }

    private void start(long seed, Settings settings) {
        start(World.plan().seed(seed).settings(settings));
    }

    private void start(Plan plan) {
        world = plan.nodesPerRegion(1).spreadReplicas().start();
        client = world.client("east");
        operator = world.operator("west");
        makeVats();
    }

    private void startWithLoneReplicas() {
        world = World.plan()
                .regions("east")
                .nodesPerRegion(4)
                .replicas(1)
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        operator = world.operator("east");
        makeVats();
    }

    private void move(String vat, int kernel) {
        client.await(client.frontDesk().move(Move.to(vat, kernel, Move.Authority.FORCED)));
        world.settle();
    }

    private void makeVats() {
        dice = world.random();
        vats = IntStream.range(0, VATS)
                .mapToObj(vat -> client.create(
                        "v" + vat, Ring.class, Blueprint.of(RingMember.class).onKernel(vat % 3)))
                .map(client::await)
                .toList();
        world.settle();
        firstObjects = world.census().objects();
    }

    /** A member in kernel 1 of a ring of two, which only the client holds. */
    private Ring ring() {
        return ringOf(1, 2);
    }

    private Ring ringOf(int first, int second) {
        List<Ring> members = List.of(
                client.await(vats.get(first).member()),
                client.await(vats.get(second).member()));
        client.await(members.get(0).hold(members.get(1), Ring.Grip.FIELD));
        client.await(members.get(1).hold(members.get(0), Ring.Grip.ROWS));
        client.release(members.get(1));
        return members.getFirst();
    }

    private void assertAllGoneAfter(int finishes) {
        world.settle();
        assertThat(client.await(vats.getFirst().finishes())).isEqualTo(finishes);
        world.settle();
        collect(operator);
        world.assertTablesEmpty();
        assertThat(world.census().objects()).isEqualTo(firstObjects);
    }

    private long collect(Administration cluster) {
        return Cycles.collect(probe(cluster), new Cycles.Search(dice.nextLong(), 1 << 24), 0)
                .objectCount();
    }

    private Probe probe(Administration cluster) {
        return new Probe(cluster, world::await, (_, _) -> {});
    }

    private Ring.Baton baton(int hops, int bytes) {
        return new Ring.Baton(vats.getFirst(), hops, new byte[bytes]);
    }

    private Ring any() {
        return vats.get(dice.nextInt(VATS));
    }
}
