package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A voter that may have gone on with the reserve must never also go on with the other voter, whatever the keepers forget. */
class LostPermitTest {
    private static final int KERNEL = 1;
    private static final Duration A_MOMENT = Duration.ofSeconds(6);

    private final World world = World.plan()
            .nodesPerRegion(4)
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .start();
    private final SimulatedNode holder = world.node("east-1");
    private final SimulatedNode other = world.node("east-2");
    private final SimulatedNode reserve = world.node("east-3");
    private final List<SimulatedNode> keepers = holder.charter().keepers().replicas().stream()
            .map(world.nodes()::get)
            .toList();
    private int calls;

    @BeforeEach
    void createTally() {
        try (Client client = client()) {
            client.await(Traffic.create(client, "tally", KERNEL).count(1));
        }
        world.run(A_MOMENT);
    }

    @Test
    void anOldDiskWaitsAfterTheMapHasGoneOnFromAKeeperThatLacksThePermit() {
        Image early = keepers.getLast().saveDisk();
        Image old = goOnWithTheReserve();

        keepers.forEach(SimulatedNode::destroy);
        keepers.getLast().restoreDisk(early);
        overrideMapOn(keepers);

        assertWaitsForTheReserve(old);
    }

    @Test
    void anOldDiskWaitsAfterTheMapHasBeenMadeAgain() {
        Image old = goOnWithTheReserve();

        keepers.forEach(SimulatedNode::destroy);
        overrideMapOn(keepers);

        assertWaitsForTheReserve(old);
    }

    @Test
    void aKeeperThatMissedASecondOverrideDoesNotBringItsListBack() {
        keepers.forEach(SimulatedNode::destroy);
        overrideMapOn(keepers);
        Image early = keepers.getLast().saveDisk();
        Image old = goOnWithTheReserve();

        keepers.forEach(SimulatedNode::destroy);
        overrideMapOn(keepers.subList(0, 2));
        keepers.getLast().restoreDisk(early);
        keepers.getLast().restart();
        world.run(A_MOMENT);

        assertWaitsForTheReserve(old);
    }

    @Test
    void aFrozenProcessGetsNoPermitOnceAnotherHasRunUnderItsName() {
        reserve.losePower();
        world.run(A_MOMENT);
        holder.pause();
        Cut frozen = cutOff(holder);
        SimulatedNode twin = world.startTwin(holder);
        twin.restoreDisk(holder.saveDisk());
        twin.restart();
        world.network().readdress(holder.host(), twin.host());
        assertThat(count(2)).isEqualTo(2);

        var _ = cutOff(twin, other);
        world.network().readdress(holder.host(), holder.host());
        for (SimulatedNode witness : world.nodes()) {
            if (!List.of(holder, twin, other).contains(witness)) {
                witness.losePower();
            }
        }
        frozen.mend();
        keepers.forEach(SimulatedNode::restart);
        reserve.restart();
        holder.resume();
        world.runUntil(() -> !serves(holder, KERNEL));

        assertThat(world.runUntil(() -> serves(holder, KERNEL), A_MOMENT.multipliedBy(5)))
                .isFalse();
        assertThat(holder.isUp()).isTrue();
    }

    /** Set {@code -Dpermit.seeds=FROM-TO} for more. The caller is in another kernel, which would stop one that had lost a call. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noCallIsLostAsTheThreeTakeTurnsAwayAndOneOfThemForgets(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Client caller = world.clientProcess("far", "west", options -> options.onKernel(5))
                .client();
        Tally tally = caller.lookup("tally", Tally.class);
        assertThat(caller.await(tally.count(2))).isEqualTo(2);
        long sent = 2;
        List<SimulatedNode> three = new ArrayList<>(List.of(holder, other, reserve));
        Collections.shuffle(three, random);
        SimulatedNode forgetter = three.get(random.nextInt(3));
        Image old = forgetter.saveDisk();
        int harmAt = random.nextInt(2, 4);
        for (int turn = 0; turn <= harmAt; turn++) {
            Collections.swap(three, 0, random.nextInt(1, 3));
            if (turn == harmAt) {
                three.forEach(SimulatedNode::losePower);
                forgetter.restoreDisk(old);
                if (random.nextInt(3) > 0) {
                    keepers.forEach(SimulatedNode::destroy);
                    overrideMapOn(keepers);
                }
            } else if (random.nextInt(3) == 0) {
                (random.nextBoolean() ? three : keepers).get(random.nextInt(3)).losePower();
            }
            Cut away = cutOff(three.getFirst());
            world.nodes().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::restart);
            for (int left = random.nextInt(6, 24); left > 0; left--) {
                var _ = tally.count(++sent);
                world.run(Duration.ofMillis(500));
            }
            old = turn == harmAt - 2 ? forgetter.saveDisk() : old;
            away.mend();
        }

        assertThat(caller.await(tally.count(++sent))).isEqualTo(sent);
    }

    static LongStream seeds() {
        String[] range = System.getProperty("permit.seeds", "0-4").split("-", -1);
        return LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]));
    }

    /** Returns the holder's disk from before it had the permit. All three are down afterwards. */
    private Image goOnWithTheReserve() {
        reserve.losePower();
        world.run(A_MOMENT);
        Image old = holder.saveDisk();
        other.losePower();
        reserve.restart();
        assertThat(count(2)).isEqualTo(2);
        holder.losePower();
        reserve.losePower();
        return old;
    }

    private void overrideMapOn(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::restart);
        world.run(A_MOMENT);
        new Operator(world, "west").ask(new AdminRequest.OverrideGate(Charter.KEEPERS));
        world.run(A_MOMENT);
    }

    private void assertWaitsForTheReserve(Image old) {
        assertThat(keepers).anyMatch(keeper -> serves(keeper, Charter.KEEPERS));
        holder.restoreDisk(old);
        holder.restart();
        other.restart();

        assertThat(world.runUntil(() -> serves(holder, KERNEL) || serves(other, KERNEL), A_MOMENT.multipliedBy(3)))
                .as("the two that lack a commit serve")
                .isFalse();
        reserve.restart();
        assertThat(count(3)).isEqualTo(3);
    }

    private Cut cutOff(SimulatedNode... nodes) {
        var side = Stream.of(nodes).map(SimulatedNode::host).toList();
        return world.network()
                .partition(
                        side,
                        world.hosts().stream()
                                .filter(host -> !side.contains(host))
                                .toList());
    }

    private static boolean serves(SimulatedNode node, int group) {
        return node.replicas().stream().anyMatch(replica -> replica.group() == group && replica.isServing());
    }

    private long count(long number) {
        try (Client client = client()) {
            return client.await(client.lookup("tally", Tally.class).count(number));
        }
    }

    private Client client() {
        return world.clientProcess("caller-" + calls++, "east", options -> options.onKernel(KERNEL))
                .client();
    }
}
