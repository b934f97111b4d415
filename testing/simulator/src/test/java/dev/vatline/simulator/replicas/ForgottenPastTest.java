package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.Incarnation;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.Progress;
import dev.vatline.platform.Peer;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A kernel whose disks are empty or old is not taken for what it once was, even if no other kernel could tell. */
class ForgottenPastTest {
    private static final int KERNEL = 3;
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    /** It is listed by that same kernel, which therefore has no link. */
    private static final String NAME = "escrow";

    @TempDir
    Path folder;

    private World world;
    private int clients;
    private Map<SimulatedNode, Image> grown;

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void emptyFoldersServeNothingAndTheRealOnesCanBePutBack(int replicas) {
        start(replicas);
        Map<SimulatedNode, Image> real = saveDisks(world.nodesIn("west"));
        wipe(world.nodesIn("west"));

        assertNeverServes(KERNEL);
        assertThat(problems()).anyMatch(problem -> problem.contains("it is empty"));
        assertThatThrownBy(() -> Backups.take(world, folder)).isInstanceOf(BackupException.class);

        real.forEach((node, disk) -> putBack(Map.of(node, disk)));
        assertThat(count(2)).isEqualTo(2);
    }

    /** The folder that is put back would hide whatever had moved there. */
    @ParameterizedTest(name = "empty: {0}")
    @ValueSource(booleans = {true, false})
    void noLoneReplicaMovesToANodeWhoseFolderIsWrong(boolean isEmpty) {
        start(1);
        List<SimulatedNode> others = world.nodesIn("west").stream()
                .filter(node -> node != world.leaderOf(KERNEL))
                .toList();
        String drained = world.leaderOf(KERNEL).name();
        Map<SimulatedNode, Image> old = saveDisks(others);
        for (int kernel = KERNEL + 1; kernel <= KERNEL + others.size(); kernel++) {
            try (Client client = clientOn(kernel)) {
                client.await(Traffic.create(client, "late-" + kernel, kernel));
            }
        }
        world.run(A_WHILE);
        Map<SimulatedNode, Image> real = saveDisks(others);
        if (isEmpty) {
            others.forEach(SimulatedNode::destroy);
        }
        putBack(isEmpty ? Map.of() : old);

        new Operator(world, "east").amend(new MetadataChange.Drain(drained));
        world.run(A_WHILE);
        assertThat(world.leaderOf(KERNEL).name()).isEqualTo(drained);

        putBack(real);
        assertThat(world.leaderOf(KERNEL)).isIn(others);
        assertThat(count(2)).isEqualTo(2);
    }

    @Test
    void nothingIsConfirmedBeforeTheKeepersKnowThatTheKernelHasBegun() {
        world = World.plan().replicas(1).start();
        world.startNode("west-3", "west");
        new Operator(world, "east").amend(new MetadataChange.Add("west-3", "west", Host.addressOf("west-3")));
        world.runUntil(() -> serves(9));

        wipe(List.of(world.leaderOf(9)));
        assertNeverServes(9);
    }

    @Test
    void theOnlyKeeperIsRemindedOfItsOwnKernelByTheOtherNodes() {
        start(1);
        world.run(Duration.ofSeconds(4));
        wipe(List.of(world.node("east-0")));

        assertNeverServes(0);
    }

    @Test
    void theOnlyKeeperIsAlsoRemindedHowFarItsOwnKernelHadCome() {
        start(1);
        Map<SimulatedNode, Image> old = saveDisks(List.of(world.node("east-0")));
        Client client = clientOn(0);
        client.await(Traffic.create(client, "late", 0));
        client.close();
        world.run(Duration.ofSeconds(10));
        old.forEach(SimulatedNode::restoreDisk);
        world.heal();

        assertNeverServes(0);
        assertThat(problems()).anyMatch(problem -> problem.contains("has lost history"));
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void aMapThatIsMadeAgainFoundsNoKernelThatItsWitnessHadNotHeardOf(int replicas) {
        start(replicas);
        Map<SimulatedNode, Image> real = saveDisks(world.nodes());
        SimulatedNode witness = world.node("south-2");
        witness.crash();
        witness.disk().storage().save("begun", new byte[] {1});
        wipe(world.nodes().stream().filter(node -> node != witness).toList());
        witness.restart();
        if (replicas == 3) {
            world.run(A_WHILE);
            override(ClusterMetadata.KEEPERS, "south");
        }

        assertNeverServes(KERNEL);
        assertThat(problems()).anyMatch(problem -> problem.matches("kernel 3 .*has lost history.*"));

        putBack(real);
        assertThat(count(2)).isEqualTo(2);
    }

    @Test
    void aMapThatIsMadeAgainFoundsNoKernelThatOnlyALateWitnessKnows() {
        start(1);
        SimulatedNode early = world.node("south-1");
        Image old = early.saveDisk();
        world.startNode("west-3", "west");
        new Operator(world, "east").amend(new MetadataChange.Add("west-3", "west", Host.addressOf("west-3")));
        world.runUntil(() -> serves(9));
        world.run(A_WHILE);
        SimulatedNode late = world.node("south-2");
        late.crash();
        late.disk().storage().save("begun", new byte[] {1});
        wipe(world.nodes().stream().filter(node -> node != late).toList());
        early.restoreDisk(old);
        early.restart();
        world.run(A_WHILE);

        late.restart();

        assertNeverServes(9);
        assertNeverServes(9);
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void oldFoldersServeNothingWhileTheMapIsSilent(int replicas) {
        start(replicas);
        world.run(A_WHILE);
        Map<SimulatedNode, Image> latest = goBackInTime();
        var _ = world.isolate("west");

        assertThat(world.runUntil(() -> serves(KERNEL), Duration.ofSeconds(50))).isFalse();
        assertThat(new Operator(world, "west").health().problems())
                .anyMatch(problem -> problem.matches("kernel 3 .*waits for the map.*override.*"));

        putBack(latest);
        assertThat(count(3)).isEqualTo(3);
    }

    @ParameterizedTest(name = "it led: {0}")
    @ValueSource(booleans = {true, false})
    void twoOldFoldersServeNothingBesideAReplicaThatWasPausedSinceTheyWereCopied(boolean isLeader) {
        start(3);
        List<SimulatedNode> others = new ArrayList<>(world.nodesIn("west"));
        SimulatedNode paused = others.remove(isLeader ? others.indexOf(world.leaderOf(KERNEL)) : 2);
        Map<SimulatedNode, Image> old = saveDisks(others);
        paused.pause();
        assertThat(count(2)).isEqualTo(2);
        world.run(A_WHILE);
        var _ = world.isolate("west");
        old.forEach(SimulatedNode::restoreDisk);
        others.forEach(SimulatedNode::restart);
        paused.resume();
        world.run(Duration.ofSeconds(2));

        assertNeverServes(KERNEL);
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void anOverrideGoesOnWithoutTheMap(int replicas) {
        start(replicas);
        world.run(A_WHILE);
        var _ = world.isolate("west");
        world.nodesIn("west").forEach(SimulatedNode::losePower);
        world.nodesIn("west").forEach(SimulatedNode::restart);
        assertNeverServes(KERNEL);

        override(KERNEL, "west");

        assertThat(count(2)).isEqualTo(2);
        world.heal();
        world.run(A_WHILE);
        assertThat(count(3)).isEqualTo(3);
    }

    @Test
    void nodesCanRestartInTurnWhileTheMapIsSilent() {
        start(3);
        world.run(A_WHILE);
        var _ = world.isolate("west");

        for (int restarts = 0; restarts < 6; restarts++) {
            SimulatedNode node = world.nodesIn("west").get(restarts % 3);
            node.crash();
            node.restart();
            world.run(Duration.ofSeconds(6));
            assertThat(count(2 + restarts)).isEqualTo(2 + restarts);
        }
    }

    @Test
    void theOnlyKeeperWaitsForTheOtherNodesWhichRememberThroughAnOutage() {
        start(1);
        SimulatedNode keeper = world.node("east-0");
        Image old = keeper.saveDisk();
        world.nodesIn("east").subList(1, 3).forEach(SimulatedNode::crash);
        clientOn(0).kernel();
        world.run(A_WHILE);
        world.losePower();
        keeper.restoreDisk(old);
        world.nodesIn("east").forEach(SimulatedNode::restart);
        assertNeverServes(0);

        world.heal();

        assertNeverServes(0);
        assertThat(problems()).anyMatch(problem -> problem.contains("has lost history"));
    }

    @Test
    void theOnlyKeeperIsNotClearedByNodesThatWereDownWhileItCommitted() {
        start(1);
        SimulatedNode keeper = world.node("east-0");
        Image old = keeper.saveDisk();
        List<SimulatedNode> absent = world.nodes().subList(1, 5);
        absent.forEach(SimulatedNode::crash);
        clientOn(0).kernel();
        world.run(A_WHILE);
        world.losePower();
        keeper.restoreDisk(old);
        keeper.restart();
        absent.forEach(SimulatedNode::restart);

        assertNeverServes(0);
    }

    @Test
    void anOldMapIsNotClearedWithoutTheNodeThatWasUpUntilAnOperatorOverridesIt() {
        start(1);
        SimulatedNode keeper = world.node("east-0");
        Image old = keeper.saveDisk();
        List<SimulatedNode> absent = world.nodes().stream()
                .filter(node -> node != keeper && node != world.node("west-0"))
                .toList();
        absent.forEach(SimulatedNode::crash);
        clientOn(0).kernel();
        world.run(A_WHILE);

        world.losePower();
        keeper.restoreDisk(old);
        keeper.restart();
        absent.forEach(SimulatedNode::restart);

        assertNeverServes(0);
        override(0, "east");
        assertThat(world.runUntil(() -> serves(0), A_WHILE)).isTrue();
    }

    @Test
    void anOldMapIsNotClearedByAWitnessWhoseVolumeIsNotMounted() {
        Map<SimulatedNode, Image> volume = goBackBesideAnEmptyWitness();
        assertNeverServes(0);

        putBack(volume);
        assertThat(problems()).anyMatch(problem -> problem.matches("kernel 0 .*has lost history.*"));
    }

    @Test
    void aVolumeThatWasOnceNotMountedNeedsNoCommand() {
        startInTheEast(2);
        world.node("east-1").crash();
        Map<SimulatedNode, Image> volume = saveDisks(List.of(world.node("east-1")));
        wipe(List.of(world.node("east-1")));
        world.run(A_WHILE);

        world.losePower();
        putBack(volume);
        world.run(A_WHILE);

        assertThat(serves(0)).isTrue();
    }

    @Test
    void theFolderBeneathThatVolumeVouchesForNothingOnceTheVolumeIsBack() {
        startInTheEast(2);
        List<SimulatedNode> witness = List.of(world.node("east-1"));
        Map<SimulatedNode, Image> volume = saveDisks(witness);
        wipe(witness);
        world.run(A_WHILE);
        Map<SimulatedNode, Image> wrong = saveDisks(witness);
        putBack(volume);
        wrong.putAll(saveDisks(List.of(world.node("east-0"))));
        commitOnTheKeeper(1);

        world.losePower();
        putBack(wrong);

        assertNeverServes(0);
    }

    @Test
    void anOldFolderBesideAnEmptyWitnessThatItNeverMetStopsOnceThatVolumeIsMounted() {
        startInTheEast(1);
        SimulatedNode witness = world.startNode("east-1", "east");
        witness.destroy();
        new Operator(world, "east").amend(new MetadataChange.Add("east-1", "east", Host.addressOf("east-1")));
        world.run(A_WHILE);
        Map<SimulatedNode, Image> old = saveDisks(List.of(world.node("east-0")));
        witness.restart();
        commitOnTheKeeper(1);
        Map<SimulatedNode, Image> volume = saveDisks(List.of(witness));
        witness.destroy();
        putBack(old);
        world.run(A_WHILE);

        putBack(volume);
        assertNeverServes(0);
        assertThat(problems()).anyMatch(problem -> problem.matches("kernel 0 .*has lost history.*"));
    }

    /** Returns the witness's real folder. */
    private Map<SimulatedNode, Image> goBackBesideAnEmptyWitness() {
        startInTheEast(2);
        Map<SimulatedNode, Image> old = saveDisks(List.of(world.node("east-0")));
        commitOnTheKeeper(1);
        Map<SimulatedNode, Image> volume = saveDisks(List.of(world.node("east-1")));
        world.node("east-1").destroy();
        putBack(old);
        return volume;
    }

    @Test
    void aWitnessOnAReplacedDiskCountsOnceItIsAccepted() {
        startInTheEast(2);
        world.losePower();
        world.node("east-1").destroy();
        world.heal();
        assertNeverServes(0);

        new Operator(world, "east").amend(new MetadataChange.Accept("east-1"));

        assertThat(world.runUntil(() -> serves(0), A_WHILE)).isTrue();
    }

    /** Until then the folder names no node to wait for. */
    @ParameterizedTest(name = "it has restarted: {0}")
    @ValueSource(booleans = {false, true})
    void aFolderFromBeforeTheClusterGrewStopsOnceTheAddedNodesReturnUntilItIsOverridden(boolean hasRestarted) {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        if (hasRestarted) {
            world.node("east-0").crash();
            world.node("east-0").restart();
        }

        putBack(Map.of());
        assertNeverServes(0);
        world.losePower();
        world.heal();
        assertNeverServes(0);
        assertThat(problems()).anyMatch(problem -> problem.matches("kernel 0 .*has lost history.*"));

        override(0, "east");
        world.run(A_WHILE);
        assertThat(serves(0)).isTrue();
    }

    @Test
    void anOldFolderStopsThoughTheAddedNodesHadNoReceiptsFromTheLastRelease() {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        for (String witness : List.of("east-1", "east-2")) {
            world.node(witness).disk().storage().disk().delete("witnesses");
        }

        putBack(Map.of());

        assertNeverServes(0);
    }

    @Test
    void anOldFolderStopsIfItsMapHasChangedMeanwhile() {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        world.startNode("east-3", "east");
        new Operator(world, "east").amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")));

        putBack(Map.of());

        assertNeverServes(0);
    }

    @ParameterizedTest(name = "its map has changed: {0}, after {1} drains")
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void anOldFolderStopsIfItsNodeHasSinceBeenDrained(boolean isChanged, int drains) {
        startInTheEast(1);
        SimulatedNode first = world.node("east-0");
        Image old = first.saveDisk();
        for (int i = 0; i < drains; i++) {
            String drained = "east-" + i;
            String next = "east-" + (i + 1);
            add(next);
            world.run(A_WHILE);
            new Operator(world, "east").amend(new MetadataChange.Drain(drained));
            world.runUntil(() -> world.node(next).metadata().map().hasRemoved(drained));
            world.run(A_WHILE);
        }
        world.losePower();
        first.restoreDisk(old);
        first.restart();
        world.runUntil(() -> !first.drivers().isEmpty());
        if (isChanged) {
            add("east-9");
            world.run(A_WHILE);
        }

        SimulatedNode last = world.node("east-" + drains);
        last.restart();
        world.run(A_WHILE.multipliedBy(2));

        assertThat(first.drivers()).isEmpty();
        assertThat(last.drivers()).isNotEmpty();
    }

    /** One of them gets its old number, and the other does not. */
    @ParameterizedTest
    @ValueSource(strings = {"east-1", "east-2"})
    void anOldFolderStopsThoughItsWitnessWasAddedAgain(String name) {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        new Operator(world, "east").amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));

        world.node(name).restart();
        world.run(A_WHILE);

        assertNeverServes(0);
    }

    @Test
    void anOldFolderStopsThoughItsWitnessCanTellOnlyAnotherNodeWhichThenRestarts() {
        startInTheEast(2);
        growAndGoBack();
        world.node("east-1").restart();
        commitOnTheKeeper(40);
        add("east-4");
        world.run(A_WHILE);
        world.node("east-0").crash();
        world.node("east-2").restart();
        world.runUntil(() -> !world.node("east-2").isUp());

        world.losePower();
        List.of("east-0", "east-1", "east-4").forEach(name -> world.node(name).restart());

        assertNeverServes(0);
    }

    @ParameterizedTest(name = "after {0} ms")
    @ValueSource(ints = {0, 2, 5, 10, 20, 50, 100, 200, 400, 800, 1600})
    void anOldFolderStopsThoughItsKeeperCrashesAsItHearsOfTheLostVersions(int millis) {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        SimulatedNode keeper = world.node("east-0");
        world.heal();
        world.runUntil(() -> keeper.metadata().map().nodes().size() > 1);
        world.run(Duration.ofMillis(millis));

        keeper.crash();
        putBack(Map.of());

        assertNeverServes(0);
    }

    @Test
    void anOldFolderStopsThoughAnEarlierReleaseWroteIt() {
        startInTheEast(1);
        world.node("east-0").crash();
        world.node("east-0").disk().storage().disk().delete("witnesses");
        world.node("east-0").disk().storage().disk().sync();
        growAndGoBack();
        commitOnTheKeeper(40);

        putBack(Map.of());

        assertNeverServes(0);
    }

    @Test
    void anOldFolderStopsForAWitnessOfTheLastRelease() {
        goBackToBeforeTheClusterGrew();
        commitOnTheKeeper(40);
        byte[] later = world.node("east-1").disk().storage().load(ClusterMetadata.FILE);
        ClusterMetadata metadata = ClusterMetadata.decode(later);
        var hello = new PeerMessage.Hello(
                PeerMessage.VERSION,
                metadata.fingerprint(),
                metadata.map().cluster(),
                "east-0",
                metadata.version(),
                0,
                Lane.LINKS,
                new Incarnation(1, Incarnation.UNKNOWN, List.of()),
                Incarnation.UNKNOWN);
        var checkIn = new PeerMessage.CheckIn(
                List.of(new Progress(0, Progress.Kind.ECHOED, 1, 1)),
                new byte[0],
                new byte[0],
                false,
                LoadReport.NONE,
                DiskReport.NONE,
                1,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());

        for (PeerMessage message : List.of(new PeerMessage.CharterCopy(later), checkIn)) {
            new Probe(world, "east-0", new Peer.Node("east-1"))
                    .send(hello.encode())
                    .send(message.encode());
            world.run(Duration.ofSeconds(2));
        }

        assertNeverServes(0);
    }

    @Test
    void anOldFolderStopsEachTimeAndTheLatestFolderThenServes() {
        goBackToBeforeTheClusterGrew();
        Map<SimulatedNode, Image> old = saveDisks(List.of(world.node("east-0")));
        for (int round = 0; round < 2; round++) {
            putBack(old);
            assertThat(problems()).anyMatch(problem -> problem.matches("kernel 0 .*before a node joined.*"));
        }

        putBack(grown);

        assertThat(serves(0)).isTrue();
    }

    @ParameterizedTest(name = "after {0} ms")
    @ValueSource(ints = {0, 5, 50, 250, 500, 505, 510, 520, 1000, 4000})
    void aPowerCutAsTheClusterGrowsStopsNothing(int millis) {
        startInTheEast(1);
        add("east-1");
        world.run(Duration.ofMillis(millis));

        assertServesAfterAnOutage();
    }

    private void assertServesAfterAnOutage() {
        world.losePower();
        putBack(Map.of());
        assertThat(serves(0)).isTrue();
    }

    private void add(String name) {
        world.startNode(name, "east");
        new Operator(world, "east").amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));
    }

    private void goBackToBeforeTheClusterGrew() {
        startInTheEast(1);
        growAndGoBack();
    }

    /** Leaves only the keeper up, and every founder on its folder from before. */
    private void growAndGoBack() {
        SimulatedNode keeper = world.node("east-0");
        keeper.crash();
        Map<SimulatedNode, Image> old = saveDisks(world.nodes());
        keeper.restart();
        world.run(A_WHILE);
        add("east-" + old.size());
        add("east-" + (old.size() + 1));
        commitOnTheKeeper(1);
        world.losePower();
        grown = saveDisks(List.of(keeper));
        old.forEach(SimulatedNode::restoreDisk);
        keeper.restart();
    }

    private void startInTheEast(int nodes) {
        world = World.plan().regions("east").nodesPerRegion(nodes).replicas(1).start();

        world.run(A_WHILE);
    }

    private void commitOnTheKeeper(int sessions) {
        for (int i = 0; i < sessions; i++) {
            try (Client client = world.clientProcess("caller-" + clients++, "east", options -> options.onKernel(0))
                    .client()) {
                client.kernel();
            }
        }
        world.run(A_WHILE);
    }

    /** The map's answer comes before the version that it speaks of. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void anOldFolderDoesNotServeAKernelThatHasSinceMovedAway(long seed) {
        world = World.plan()
                .seed(seed)
                .regions("east", "west")
                .nodesPerRegion(2)
                .replicas(1)
                .start();
        world.run(A_WHILE);
        SimulatedNode former = world.leaderOf(KERNEL);
        Image old = former.saveDisk();
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Retire(List.of(KERNEL), "east"));
        operator.await(reports -> reports.map().isRetired(KERNEL));
        world.run(A_WHILE);

        world.nodesIn("west").forEach(SimulatedNode::crash);
        former.restoreDisk(old);
        former.restart();

        assertThat(world.runUntil(() -> former.drivers().stream().anyMatch(each -> each.id() == KERNEL), A_WHILE))
                .isFalse();
    }

    @Test
    void aFolderThatMissedAFalseFoundingIsSetAside() {
        start(World.plan().foundedByInit());
        SimulatedNode node = world.leaderOf(KERNEL);
        Map<SimulatedNode, Image> real = saveDisks(List.of(node));
        wipe(world.nodes());
        // With the same token, as if its draft had been kept, so that the two clusters have one id.
        assertThat(world.await(world.init(World.TOKEN))).isEqualTo(new AdminReply.Done());
        for (int elections = 0; elections < 3; elections++) {
            world.run(A_WHILE);
            SimulatedNode leader = world.leaderOf(KERNEL);
            leader.crash();
            leader.restart();
        }
        world.run(A_WHILE);
        putBack(real);

        assertThat(node.disk().storage().disk().folder("replica-" + KERNEL).list())
                .anyMatch(name -> name.startsWith("damaged-"));
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void oldFoldersServeNothingUntilTheLatestArePutBack(int replicas) {
        Map<SimulatedNode, Image> latest = goBackInTime(replicas);

        assertNeverServes(KERNEL);
        assertThat(problems()).anyMatch(problem -> problem.contains("has lost history"));
        assertThatThrownBy(() -> Backups.take(world, folder)).isInstanceOf(BackupException.class);

        putBack(latest);
        assertThat(count(3)).isEqualTo(3);
    }

    @Test
    void anOverrideGoesOnFromOldFoldersForGood() {
        goBackInTime(3);
        world.run(A_WHILE);

        assertThat(new Operator(world, "east").ask(new AdminRequest.OverrideGate(KERNEL, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        world.run(Duration.ofSeconds(70));
        putBack(saveDisks(world.nodesIn("west")));
        assertThat(count(3)).isEqualTo(3);
    }

    /** No copy and no witness of the second call is left, so the cluster is just as if it had lost power before that call. */
    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void foldersThatAllGoBackUnwitnessedServeAsTheyWere(int replicas) {
        start(replicas);
        Map<SimulatedNode, Image> old = saveDisks(world.nodes());
        assertThat(count(2)).isEqualTo(2);
        putBack(old);

        assertThat(count(2)).isEqualTo(2);
        assertThat(problems()).isEmpty();
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void aClientThatSawCommitsWhichEveryFolderHasLostIsEnded(int replicas) {
        start(replicas);
        Client client = clientOn(KERNEL);
        Tally tally = client.await(client.lookup(NAME, Tally.class));
        world.settle();
        Map<SimulatedNode, Image> old = saveDisks(world.nodes());
        assertThat(client.await(tally.count(2))).isEqualTo(2);
        putBack(old);

        assertThat(client.ended()).isDone();
        assertThatThrownBy(() -> client.await(tally.count(3))).hasMessageContaining("lost");
    }

    @Test
    void aKernelThatAPeerContradictsStaysDownAndCanBeAbandoned() {
        loseACallThatAPeerSaw();
        Operator operator = new Operator(world, "east");

        assertNeverServes(KERNEL);
        assertThat(problems()).anyMatch(problem -> problem.contains("vatline abandon"));
        assertThat(operator.ask(new AdminRequest.OverrideGate(KERNEL, OverrideConsent.TO_LOSS)))
                .isInstanceOf(AdminReply.Refused.class);
        operator.amend(new MetadataChange.Abandon(List.of(KERNEL), ""));
        assertThat(operator.status().map().isAbandoned(KERNEL)).isTrue();
    }

    /** Its vats would do again what another kernel has already seen. */
    @Test
    void aKernelThatAPeerContradictsStaysDownThroughOverridesAndRestarts() {
        loseACallThatAPeerSaw();
        for (int round = 0; round < 2; round++) {
            assertThat(new Operator(world, "east").ask(new AdminRequest.OverrideGate(KERNEL, OverrideConsent.TO_LOSS)))
                    .isInstanceOf(AdminReply.Refused.class);
            assertNeverServes(KERNEL);
            world.losePower();
            world.heal();
            assertNeverServes(KERNEL);
        }

        assertThat(world.kernelIds()).filteredOn(kernel -> !serves(kernel)).containsExactly(KERNEL);
    }

    private void start(int replicas) {
        start(World.plan().replicas(replicas));
    }

    private void start(Plan plan) {
        world = plan.start();
        Client client = clientOn(KERNEL);
        client.await(Traffic.create(client, NAME, KERNEL).count(1));
        client.close();
        world.settle();
    }

    /** Returns the disks that have the second call. */
    private Map<SimulatedNode, Image> goBackInTime(int replicas) {
        start(replicas);
        return goBackInTime();
    }

    private Map<SimulatedNode, Image> goBackInTime() {
        Map<SimulatedNode, Image> old = saveDisks(world.nodesIn("west"));
        count(2);
        world.run(Duration.ofSeconds(5));
        Map<SimulatedNode, Image> latest = saveDisks(world.nodesIn("west"));
        old.forEach(SimulatedNode::restoreDisk);
        world.heal();
        return latest;
    }

    private void loseACallThatAPeerSaw() {
        start(3);
        Client client = clientOn(0);
        Tally tally = client.await(client.lookup(NAME, Tally.class));
        world.settle();
        Map<SimulatedNode, Image> old = saveDisks(world.nodesIn("west"));
        client.await(tally.count(2));
        old.forEach(SimulatedNode::restoreDisk);
        world.heal();
        var _ = tally.count(3);
        world.run(A_WHILE);
    }

    private void override(int group, String region) {
        assertThat(new Operator(world, region).ask(new AdminRequest.OverrideGate(group, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
    }

    private long count(long number) {
        try (Client client = clientOn(KERNEL)) {
            return client.await(client.lookup(NAME, Tally.class).count(number));
        }
    }

    private Client clientOn(int kernel) {
        return world.clientProcess("caller-" + clients++, "west", options -> options.onKernel(kernel))
                .client();
    }

    private List<String> problems() {
        return new Operator(world, "east").health().problems();
    }

    private void assertNeverServes(int kernel) {
        assertThat(world.runUntil(() -> serves(kernel), A_WHILE))
                .as("kernel %d serves", kernel)
                .isFalse();
    }

    private boolean serves(int kernel) {
        return world.nodes().stream().flatMap(node -> node.drivers().stream()).anyMatch(each -> each.id() == kernel);
    }

    private void putBack(Map<SimulatedNode, Image> disks) {
        disks.forEach(SimulatedNode::restoreDisk);
        world.heal();
        world.run(A_WHILE);
    }

    private static void wipe(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::destroy);
        nodes.forEach(SimulatedNode::restart);
    }

    private static Map<SimulatedNode, Image> saveDisks(List<SimulatedNode> nodes) {
        Map<SimulatedNode, Image> disks = new LinkedHashMap<>();
        nodes.forEach(node -> disks.put(node, node.saveDisk()));
        return disks;
    }
}
