package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.Plan;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node runs on an empty folder, and later gets its real one back, which hides whatever has moved there meanwhile. */
class WrongFolderTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);
    private static final String NAME = "escrow";

    private World world;
    private int kernel;
    private int clients;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aMoveIsCalledOffIfItsTargetRestartsOnOne(long seed) {
        start(
                World.plan()
                        .tuning(Tuning.DEFAULT.withoutDiversions())
                        .seed(seed)
                        .nodesPerRegion(2)
                        .replicas(1),
                2);
        SimulatedNode source = world.leaderOf(kernel);
        SimulatedNode target = world.leaderOf(kernel + 1);
        Cut cut = world.network()
                .partition(
                        List.of(source.host()),
                        world.hosts().stream()
                                .filter(host -> host != source.host()
                                        && host != world.node("east-0").host())
                                .toList());
        new Operator(world, "east").amend(new MetadataChange.Drain(source.name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
        Image real = target.saveDisk();
        target.destroy();
        cut.mend();
        target.restart();
        world.run(A_WHILE);

        assertThat(world.leaderOf(kernel).name()).isEqualTo(source.name());
        putBack(target, real);
        assertThat(world.leaderOf(kernel).name()).isEqualTo(target.name());
        assertThat(count(2)).isEqualTo(2);
    }

    /** It learns which kernels have begun only from the other nodes, after its own has checked in. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aNewLeaderOfTheMapMovesNothingOntoItsOwn(long seed) {
        start(World.plan().seed(seed).nodesPerRegion(2).replicas(1), 1);
        SimulatedNode keeper = world.node("east-0");
        ReplicaSet home = seat();
        keeper.destroy();
        keeper.restart();
        world.run(A_WHILE);
        new Operator(world, "east").amend(new MetadataChange.Drain("east-1"));
        world.run(A_WHILE);
        keeper.destroy();
        keeper.restart();

        assertThat(world.runUntil(() -> !seat().equals(home), A_WHILE))
                .as("it sets out")
                .isFalse();
    }

    @ParameterizedTest(name = "empty: {0}")
    @ValueSource(booleans = {true, false})
    void aKernelThatIsRetiredIntoARegionOfThemStaysWhereItIs(boolean isEmpty) {
        start(World.plan(), 1);
        List<SimulatedNode> west = world.nodesIn("west");
        List<Image> old = west.stream().map(SimulatedNode::saveDisk).toList();
        try (Client client = world.clientProcess("late", "west", options -> options.onKernel(5))
                .client()) {
            client.await(Traffic.create(client, "late", 5));
        }
        world.run(A_WHILE);
        List<Image> real = west.stream().map(SimulatedNode::saveDisk).toList();
        if (isEmpty) {
            west.forEach(SimulatedNode::destroy);
        }
        putBack(west, isEmpty ? List.of() : old);
        kernel = 2;
        ReplicaSet home = seat();

        var retire = new MetadataChange.Retire(List.of(kernel), "west");
        assertThat(new Operator(world, "east").ask(new AdminRequest.Amend(retire)))
                .isInstanceOf(isEmpty ? AdminReply.Refused.class : AdminReply.Done.class);
        world.run(A_WHILE);
        assertThat(seat()).isEqualTo(home);

        putBack(west, real);
        new Operator(world, "east").amend(retire);
        new Operator(world, "east").await(reports -> reports.map().isRetired(kernel));
    }

    @Test
    void aKernelGoesBackIfItsTargetsRestartOnWrongFoldersWhileItIsOnItsWay() {
        start(World.plan(), 1);
        kernel = 2;
        ReplicaSet home = seat();
        List<SimulatedNode> west = world.nodesIn("west");
        new Operator(world, "east").amend(new MetadataChange.Retire(List.of(kernel), "west"));
        world.runUntil(() -> !seat().leaving().isEmpty());
        List<Image> real = restartOnEmptyFolders(west);
        assertThat(seat()).isEqualTo(home);

        putBack(west, real);
        new Operator(world, "east").await(reports -> reports.map().isRetired(kernel));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aMoveToWrongFoldersGoesBackWhileOneOfItsOldNodesIsDown(long seed) {
        start(World.plan().seed(seed), 2);
        List<SimulatedNode> west = world.nodesIn("west");
        new Operator(world, "east").amend(new MetadataChange.Retire(List.of(kernel), "west"));
        world.runUntil(() -> !seat().leaving().isEmpty());
        List<Image> real = west.stream().map(SimulatedNode::saveDisk).toList();
        west.forEach(SimulatedNode::destroy);
        world.node("east-1").crash();
        world.run(A_WHILE);
        west.forEach(SimulatedNode::restart);
        world.run(A_WHILE);

        putBack(west, real);
        new Operator(world, "east").await(reports -> reports.map().isRetired(kernel));
        kernel = 0;
        assertThat(count(2)).isEqualTo(2);
    }

    /** The drain of a silent node overtakes that of another, so two of the three replicas are on their way. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aMoveOfTwoReplicasGoesBackIfBothTargetsRestartOnThem(long seed) {
        start(World.plan().tuning(Tuning.DEFAULT.withoutDiversions()).seed(seed).nodesPerRegion(5), 6);
        ReplicaSet home = seat();
        List<SimulatedNode> old =
                home.replicas().stream().map(world.nodes()::get).toList();
        var _ = world.network()
                .partition(
                        old.stream().map(SimulatedNode::host).toList(),
                        world.nodesIn("west").stream()
                                .filter(node -> !old.contains(node))
                                .map(SimulatedNode::host)
                                .toList());
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Drain(old.get(1).name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
        old.get(2).crash();
        operator.amend(new MetadataChange.Drain(old.get(2).name()));
        List<SimulatedNode> targets = awaitTwoTargets(home);
        List<Image> real = restartOnEmptyFolders(targets);
        assertThat(seat().holders()).containsExactlyInAnyOrderElementsOf(home.replicas());
        assertThat(count(2)).isEqualTo(2);

        putBack(targets, real);
        assertThat(count(3)).isEqualTo(3);
        operator.await(
                reports -> old.stream().skip(1).allMatch(node -> reports.map().hasRemoved(node.name())));
    }

    /** It is retired while its cluster is gathered, so one replica is in its heir's region already. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aMoveOfTwoReplicasGoesBackFromAnotherRegion(long seed) {
        start(World.plan().seed(seed).spreadReplicas(), 1);
        kernel = 2;
        ReplicaSet home = seat();
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Place(Placement.REGION));
        // It is held up until the targets' own kernels have settled, since only those can show a wrong folder.
        world.node("east-0").crash();
        world.node("east-1").crash();
        world.run(A_WHILE);
        operator.amend(new MetadataChange.Retire(List.of(kernel), "west"));
        world.heal();
        List<SimulatedNode> targets = awaitTwoTargets(home);
        List<Image> real = restartOnEmptyFolders(targets);
        assertThat(seat().holders()).map(world.nodes()::get).doesNotContainAnyElementsOf(targets);

        putBack(targets, real);
        operator.await(reports -> reports.map().isRetired(kernel));
        assertThat(serves()).isTrue();
    }

    private List<SimulatedNode> awaitTwoTargets(ReplicaSet home) {
        world.runUntil(() -> seat().leaving().size() == 2);
        List<SimulatedNode> targets = seat().replicas().stream()
                .filter(node -> !home.replicas().contains(node))
                .map(world.nodes()::get)
                .toList();
        assertThat(targets).hasSize(2);
        return targets;
    }

    /** Returns their real folders. */
    private List<Image> restartOnEmptyFolders(List<SimulatedNode> nodes) {
        List<Image> real = nodes.stream().map(SimulatedNode::saveDisk).toList();
        nodes.forEach(SimulatedNode::destroy);
        putBack(nodes, List.of());
        return real;
    }

    /** Its only old node is away just when the move would end. */
    @Test
    void aMoveThatCannotGoBackYetDoesNotEnd() {
        start(World.plan().nodesPerRegion(2).replicas(1), 2);
        SimulatedNode source = world.leaderOf(kernel);
        SimulatedNode target = world.leaderOf(kernel + 1);
        Image real = moveWithNoWayBack(source, target);

        putBack(List.of(), List.of());
        assertThat(world.leaderOf(kernel).name()).isEqualTo(source.name());
        putBack(target, real);
        assertThat(world.leaderOf(kernel).name()).isEqualTo(target.name());
        assertThat(count(2)).isEqualTo(2);
    }

    @Test
    void aMovingKernelServesIfTheRealFolderIsBackBeforeItsOldNode() {

        start(World.plan().nodesPerRegion(2).replicas(1), 2);
        SimulatedNode target = world.leaderOf(kernel + 1);

        putBack(target, moveWithNoWayBack(world.leaderOf(kernel), target));

        assertThat(serves()).isTrue();
    }

    /** Returns the target's real folder. */
    private Image moveWithNoWayBack(SimulatedNode source, SimulatedNode target) {
        target.crash();
        new Operator(world, "east").amend(new MetadataChange.Drain(source.name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
        Image real = target.saveDisk();
        target.destroy();
        source.crash();
        world.run(A_WHILE);
        target.restart();
        world.run(A_WHILE);
        Cut outside = world.isolate("west");
        source.restart();
        assertThat(world.runUntil(() -> target.drivers().stream().anyMatch(each -> each.id() == kernel), A_WHILE))
                .as("it is handed over")
                .isFalse();
        source.crash();
        outside.mend();
        world.run(A_WHILE);
        return real;
    }

    /** The first target dies, and is back by the time the second has restarted, or is not. */
    @ParameterizedTest(name = "back: {0}")
    @ValueSource(booleans = {true, false})
    void aMoveThatHasOvertakenAnotherGoesBackToo(boolean isFirstTargetBack) {
        start(World.plan().tuning(Tuning.DEFAULT.withoutDiversions()).replicas(1), 3);
        SimulatedNode source = world.leaderOf(kernel);
        Cut cut = world.network()
                .partition(
                        List.of(source.host()),
                        List.of(
                                world.node("west-1").host(),
                                world.node("west-2").host()));
        new Operator(world, "east").amend(new MetadataChange.Drain(source.name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
        SimulatedNode first = world.nodes().get(seat().replicas().getFirst());
        first.crash();
        assertThat(world.runUntil(() -> seat().leaving().size() == 2, Duration.ofMinutes(2)))
                .isTrue();
        SimulatedNode second = world.nodes().get(seat().replicas().getFirst());
        Image real = second.saveDisk();
        second.destroy();
        second.restart();
        if (isFirstTargetBack) {
            first.restart();
        }
        cut.mend();
        world.run(A_WHILE);
        assertThat(world.leaderOf(kernel).name()).isNotEqualTo(second.name());
        assertThat(count(2)).isEqualTo(2);

        putBack(second, real);
        assertThat(count(3)).isEqualTo(3);
        new Operator(world, "east").await(reports -> reports.map().hasRemoved(source.name()));
    }

    @Test
    void nothingMovesOntoOneWhoseOnlyKernelIsMovingAway() {
        start(World.plan().nodesPerRegion(2).replicas(1), 2);
        SimulatedNode source = world.leaderOf(kernel);
        SimulatedNode target = world.leaderOf(kernel + 1);
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Retire(List.of(kernel + 1), "east"));
        world.runUntil(() -> !world.map().kernel(kernel + 1).leaving().isEmpty());
        target.destroy();
        putBack(List.of(), List.of());

        operator.amend(new MetadataChange.Drain(source.name()));
        world.run(A_WHILE);

        assertThat(world.leaderOf(kernel).name()).isEqualTo(source.name());
    }

    @Test
    void noKernelIsHiddenOnANodeThatHeldNothing() {
        start(World.plan().nodesPerRegion(2).replicas(1), 2);
        SimulatedNode target = world.leaderOf(kernel + 1);
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Retire(List.of(kernel + 1), "east"));
        operator.await(reports -> reports.map().isRetired(kernel + 1));
        world.run(A_WHILE);
        List<Image> real = restartOnEmptyFolders(List.of(target));

        operator.amend(new MetadataChange.Drain(world.leaderOf(kernel).name()));
        world.run(A_WHILE);
        putBack(List.of(target), real);

        assertServes();
    }

    @Test
    void noKernelIsHiddenWhileItsReplicasAreGathered() {
        start(World.plan().spreadReplicas(), 3);
        ReplicaSet home = seat();
        new Operator(world, "east").amend(new MetadataChange.Place(Placement.REGION));
        List<SimulatedNode> targets = world.nodesIn("west").stream()
                .filter(node -> !home.replicas().contains(world.nodes().indexOf(node)))
                .toList();
        List<Image> real = restartOnEmptyFolders(targets);
        world.run(Duration.ofMinutes(1));

        putBack(targets, real);

        assertServes();
    }

    @Test
    void aDrainOntoReplacedDisksEndsOnceOneIsAccepted() {
        start(World.plan(), 3);
        Operator operator = new Operator(world, "east");
        for (String name : List.of("west-1", "west-2")) {
            var _ = restartOnEmptyFolders(List.of(world.node(name)));
            operator.awaitHealthy();
        }
        world.startNode("west-3", "west");
        operator.amend(new MetadataChange.Add("west-3", "west", Host.addressOf("west-3")));
        world.run(A_WHILE);
        operator.amend(new MetadataChange.Drain("west-0"));
        world.losePower();
        putBack(List.of(), List.of());
        assertThat(seat().replicas()).map(world.nodes()::get).contains(world.node("west-0"));
        assertThat(operator.health().problems().getFirst()).contains("vatline nodes accept west-1");

        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Accept("nobody"))))
                .isEqualTo(new AdminReply.Refused("the cluster has no node named nobody"));
        operator.amend(new MetadataChange.Accept("west-1"));

        operator.await(reports -> reports.map().hasRemoved("west-0"));
        assertThat(count(2)).isEqualTo(2);
        assertThat(operator.health().nodesOnNewFolders()).isEqualTo(List.of("west-2"));
    }

    /** The target's word that it has the kernel is on its way to the map when it restarts. */
    @Test
    @ExpectedToFail(value = "no check-in comes in time to show the wrong folder", withExceptions = AssertionError.class)
    void noMoveEndsOnOneThatItsTargetRestartsOnAtTheLastMoment() {
        // A first run of the same seed shows when the move ends.
        var _ = beginALoneMove();
        world.runUntil(() -> seat().leaving().isEmpty());
        long endNanos = world.nowNanos();
        ReplicaSet moving = beginALoneMove();
        world.run(Duration.ofNanos(endNanos - world.nowNanos()).minusMillis(20));

        var _ = restartOnEmptyFolders(
                List.of(world.nodes().get(moving.replicas().getFirst())));

        assertThat(seat().holders()).as("the nodes that keep a copy").containsAll(moving.leaving());
    }

    private ReplicaSet beginALoneMove() {
        clients = 0;
        start(World.plan().nodesPerRegion(2).replicas(1), 2);
        new Operator(world, "east")
                .amend(new MetadataChange.Drain(world.leaderOf(kernel).name()));
        world.runUntil(() -> !seat().leaving().isEmpty());
        return seat();
    }

    private void assertServes() {
        assertThat(serves())
                .as(
                        "it serves, while status says %s",
                        new Operator(world, "east").health().problems())
                .isTrue();
    }

    /** Its node cannot be stopped first, since the map would stop with it. */
    @Test
    void aKernelWhoseOnlyReplicaIsEmptyCanBeAbandonedWhileItsNodeRuns() {
        start(World.plan().replicas(1), 0);
        Operator operator = new Operator(world, "east");
        var abandon = new MetadataChange.Abandon(List.of(kernel), "");
        SimulatedNode keeper = world.node("east-0");
        keeper.crash();
        keeper.restart();
        world.run(A_WHILE);
        assertThat(operator.ask(new AdminRequest.Amend(abandon))).isInstanceOf(AdminReply.Refused.class);

        keeper.destroy();
        putBack(List.of(), List.of());
        operator.amend(abandon);
        assertThat(operator.status().map().isAbandoned(kernel)).isTrue();
    }

    /** Such a node looks just like one with a new disk, so it is used. */
    @Test
    void aKernelThatIsHiddenOnANodeThatHadNoneServesNothingUntilThatFolderIsBack() {
        start(World.plan().nodesPerRegion(1).replicas(1), 1);
        SimulatedNode target = world.startNode("west-1", "west");
        Image empty = target.saveDisk();
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Add("west-1", "west", Host.addressOf("west-1")));
        world.run(A_WHILE);
        operator.amend(new MetadataChange.Drain("west-0"));
        world.run(A_WHILE);
        assertThat(world.leaderOf(kernel).name()).isEqualTo(target.name());
        assertThat(count(2)).isEqualTo(2);
        Image hidden = target.saveDisk();

        putBack(target, empty);
        assertThat(serves()).isFalse();
        assertThat(operator.health().problems()).anyMatch(problem -> problem.contains("has lost history"));
        putBack(target, hidden);
        assertThat(count(3)).isEqualTo(3);
    }

    @Test
    void twoReplicasThatAreHiddenAtOnceMakeTheirKernelWaitForEitherFolder() {
        start(World.plan(), 3);
        Operator operator = new Operator(world, "east");
        List<SimulatedNode> targets = List.of(world.startNode("west-3", "west"), world.startNode("west-4", "west"));
        List<Image> empty = targets.stream().map(SimulatedNode::saveDisk).toList();
        targets.forEach(
                node -> operator.amend(new MetadataChange.Add(node.name(), "west", Host.addressOf(node.name()))));
        world.run(A_WHILE);
        operator.amend(new MetadataChange.Drain("west-0"));
        operator.amend(new MetadataChange.Drain("west-1"));
        operator.await(
                reports -> reports.map().hasRemoved("west-0") && reports.map().hasRemoved("west-1"));
        world.node("west-2").crash();
        assertThat(count(2)).isEqualTo(2);
        Image hidden = targets.getFirst().saveDisk();

        putBack(targets, empty);
        assertThat(serves()).isFalse();
        putBack(targets.getFirst(), hidden);
        assertThat(count(3)).isEqualTo(3);
    }

    private void start(Plan plan, int ofKernel) {
        world = plan.start();
        kernel = ofKernel;
        try (Client client = client()) {
            client.await(Traffic.create(client, NAME, kernel).count(1));
        }
        world.settle();
        world.run(A_WHILE);
    }

    private ReplicaSet seat() {
        return world.map().kernel(kernel);
    }

    private boolean serves() {
        return world.nodes().stream().flatMap(node -> node.drivers().stream()).anyMatch(each -> each.id() == kernel);
    }

    private long count(long number) {
        try (Client client = client()) {
            return client.await(client.lookup(NAME, Tally.class).count(number));
        }
    }

    private Client client() {
        return world.clientProcess("caller-" + clients++, "east", options -> options.onKernel(kernel))
                .client();
    }

    private void putBack(SimulatedNode node, Image disk) {
        putBack(List.of(node), List.of(disk));
    }

    private void putBack(List<SimulatedNode> nodes, List<Image> disks) {
        for (int i = 0; i < disks.size(); i++) {
            nodes.get(i).restoreDisk(disks.get(i));
        }
        world.heal();
        world.run(A_WHILE);
    }
}
