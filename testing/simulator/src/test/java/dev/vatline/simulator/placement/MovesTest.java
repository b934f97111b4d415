package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one replica, an old copy of a kernel takes itself for the whole group. It must not displace the real one. */
class MovesTest {
    private static final Duration A_WHILE = Duration.ofSeconds(8);
    private static final LogTuning LONG_LOG_SMALL_PACKETS = new LogTuning(1 << 20, 1 << 20, 1 << 20, 1 << 20, 64);

    private final World world = World.plan()
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .regions("east", "west")
            .nodesPerRegion(2)
            .replicas(1)
            .logTuning(LONG_LOG_SMALL_PACKETS)
            .start();
    private final Operator operator = new Operator(world, "east");
    private final SimulatedNode keeper = world.node("east-0");
    private final SimulatedNode founder = world.node("west-0");
    private final int kernel = founder.drivers().getFirst().id();
    private final Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
            .client();
    private final Tally tally = client.await(Traffic.create(client, "tally", kernel));
    private long counted;

    @Test
    void anOldDiskDoesNotEndTheMoveOfAKernelBackToIt() {
        Image old = founder.saveDisk();
        SimulatedNode guest = moveToGuest();
        founder.restoreDisk(old);
        Cut cut = world.network().drop(guest.host(), founder.host());
        beginMoveFrom(guest);
        founder.restart();

        assertStaysOn(guest);
        cut.mend();
        assertArrivesAt(founder);
    }

    @Test
    void anOldCopyThatHasRunAheadIsReplacedAndNotExtended() {
        Image old = founder.saveDisk();
        SimulatedNode guest = moveToGuest();
        founder.restoreDisk(old);
        beginMoveFrom(guest);
        Cut cut = cutOff(founder);
        for (int term = 0; term < 5; term++) {
            founder.crash();
            founder.restart();
            world.runUntil(
                    () -> !founder.replicas().isEmpty() && replicaOn(founder).role() == Role.LEADER);
        }
        assertThat(replicaOn(founder).term()).isGreaterThan(replicaOn(guest).term());
        cut.mend();

        assertArrivesAt(founder);
    }

    @Test
    void anOldCopyServesAgainOnceItHasBeenReplaced() {
        Image old = founder.saveDisk();
        SimulatedNode guest = moveToGuest();
        founder.restoreDisk(old);
        founder.restart();
        beginMoveFrom(guest);

        assertArrivesAt(founder);
    }

    /** A keeper that is as far behind confirms the old map, so the move then looks like a new one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldDiskDoesNotOverwriteTheNodeThatItHadHandedOverTo(boolean isKeeperOldToo) {
        Image old = founder.saveDisk();
        Image oldKeeper = keeper.saveDisk();
        SimulatedNode heir = world.node("west-1");
        beginMoveFrom(founder);
        world.runUntil(() -> heir.drivers().size() == 2);
        Cut fromKeeper = world.network().partition(List.of(heir.host()), List.of(keeper.host()));
        Client local = world.clientProcess("local", "west", options -> options.onKernel(kernel + 1))
                .client();
        Tally late = local.await(Traffic.create(local, "late", kernel));
        local.await(late.count(1));
        Cut fromAll = cutOff(heir);
        founder.restoreDisk(old);
        if (isKeeperOldToo) {
            world.node("east-1").crash();
            keeper.restoreDisk(oldKeeper);
            keeper.restart();
        }
        founder.restart();
        world.run(A_WHILE);
        fromAll.mend();
        world.run(A_WHILE.multipliedBy(2));
        fromKeeper.mend();
        world.node("east-1").restart();

        world.runUntil(() -> keeper.metadata().map().named(founder.name()) == null);
        assertThat(local.await(late.count(2))).isEqualTo(2);
    }

    /** The heir is away for so long that the move is given to another, and the old copy must not be what that one gets. */
    @Test
    void anOldDiskDoesNotFeedTheNewcomerOfAMoveThatHasChangedItsDestination() {
        world.startNode("guest", "west");
        operator.amend(new MetadataChange.Add("guest", "west", Host.addressOf("guest")));
        operator.awaitMap(map -> map.kernels().size() == 5);
        operator.awaitHealthy();
        Image old = founder.saveDisk();
        Image oldKeeper = keeper.saveDisk();
        beginMoveFrom(founder);
        SimulatedNode heir = world.nodes().get(seat().replicas().getFirst());
        world.runUntil(() -> heir.drivers().size() == 2);
        Cut fromKeeper = world.network().partition(List.of(heir.host()), List.of(keeper.host()));
        int heirsOwn = heir.drivers().stream()
                .mapToInt(KernelDriver::id)
                .filter(id -> id != kernel)
                .sum();
        Client local = world.clientProcess("local", "west", options -> options.onKernel(heirsOwn))
                .client();
        Tally late = local.await(Traffic.create(local, "late", kernel));
        local.await(late.count(1));
        Cut fromAll = cutOff(heir);
        world.runUntil(() -> seat().leaving().size() == 2);
        world.run(Duration.ofSeconds(1));

        founder.restoreDisk(old);
        keeper.restoreDisk(oldKeeper);
        List<Host> behind = List.of(founder.host(), keeper.host());
        Cut fromNews = world.network()
                .partition(
                        behind,
                        world.hosts().stream()
                                .filter(host -> !behind.contains(host))
                                .toList());
        keeper.restart();
        founder.restart();
        world.run(A_WHILE);
        fromNews.mend();
        world.run(A_WHILE.multipliedBy(4));
        fromAll.mend();
        fromKeeper.mend();
        world.run(A_WHILE.multipliedBy(4));

        world.runUntil(() -> keeper.metadata().map().named(founder.name()) == null);
        assertThat(local.await(late.count(2))).isEqualTo(2);
    }

    /**
     * The founder is given a second kernel, and then parts with its own to even the load. The second is then retired, since no move
     * goes on to a disk that is seen to lack one.
     */
    private SimulatedNode moveToGuest() {
        count();
        operator.awaitHealthy();
        int second = world.node("west-1").drivers().getFirst().id();
        operator.amend(new MetadataChange.Drain("west-1"));
        operator.awaitMap(map -> map.named("west-1") == null);
        SimulatedNode guest = world.startNode("guest", "west");
        operator.amend(new MetadataChange.Add("guest", "west", Host.addressOf("guest")));
        world.runUntil(() -> !holds(founder));
        operator.amend(new MetadataChange.Retire(List.of(second), "east"));
        operator.awaitMap(map -> map.isRetired(second));
        count();
        return guest;
    }

    private void beginMoveFrom(SimulatedNode node) {
        operator.amend(new MetadataChange.Drain(node.name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
    }

    private void assertStaysOn(SimulatedNode node) {
        assertThat(world.runUntil(() -> seat().leaving().isEmpty() || !holds(node), A_WHILE))
                .as("the move has ended")
                .isFalse();
    }

    private void assertArrivesAt(SimulatedNode node) {
        world.runUntil(() -> seat().leaving().isEmpty());
        assertThat(world.leaderOf(kernel)).isEqualTo(node);
        count();
    }

    private Cut cutOff(SimulatedNode node) {
        return world.network()
                .partition(
                        List.of(node.host()),
                        world.hosts().stream()
                                .filter(host -> !host.equals(node.host()))
                                .toList());
    }

    private void count() {
        counted++;
        assertThat(client.await(tally.count(counted))).isEqualTo(counted);
    }

    private ReplicaSet seat() {
        return keeper.metadata().map().kernel(kernel);
    }

    private boolean holds(SimulatedNode node) {
        return node.disk().storage().groups().contains(kernel);
    }

    private ReplicaReport replicaOn(SimulatedNode node) {
        return node.replicas().stream()
                .filter(each -> each.group() == kernel)
                .findFirst()
                .orElseThrow();
    }
}
