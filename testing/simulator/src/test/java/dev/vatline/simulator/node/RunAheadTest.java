package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.OverrideVerdict;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.ahead.AheadRows;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three kernels of the west run ahead of their commits, for a client in the east. */
class RunAheadTest {
    private static final List<Integer> WEST_KERNELS = List.of(3, 4, 5);
    private static final int ROW_CHARACTERS = 100_000;

    interface Station extends Remote {
        /** Counts a visit, and goes on to the rest. The last station returns its count. */
        Promise<Integer> visit(List<Station> rest);

        /** Visits one station until a time, and another from then on. */
        Promise<Integer> visitEither(long untilMillis, Station early, Station late);

        /** Writes this many large rows, over any that there are. */
        Promise<Integer> fill(int rows, String letter);

        Promise<Integer> haveFilled(Station other, int rows, String letter);

        Promise<Integer> write(int characters);

        Promise<Integer> haveWritten(Station other, int characters);

        Promise<Integer> visits();
    }

    static final class Stop extends Durable<Void> implements Station {
        private final Table<Integer, String> store = table();
        private int visits;

        @Override
        public Promise<Integer> visit(List<Station> rest) {
            visits++;
            return rest.isEmpty() ? Promise.of(visits) : rest.getFirst().visit(rest.subList(1, rest.size()));
        }

        @Override
        public Promise<Integer> visitEither(long untilMillis, Station early, Station late) {
            return (now().toEpochMilli() < untilMillis ? early : late).visit(List.of());
        }

        @Override
        public Promise<Integer> fill(int rows, String letter) {
            IntStream.range(0, rows).forEach(row -> store.put(row, letter.repeat(ROW_CHARACTERS)));
            return Promise.of(++visits);
        }

        @Override
        public Promise<Integer> haveFilled(Station other, int rows, String letter) {
            return other.fill(rows, letter);
        }

        @Override
        public Promise<Integer> write(int characters) {
            store.put(++visits, "x".repeat(characters));
            return Promise.of(visits);
        }

        @Override
        public Promise<Integer> haveWritten(Station other, int characters) {
            return other.write(characters);
        }

        @Override
        public Promise<Integer> visits() {
            return Promise.of(visits);
        }
    }

    /** A map of six would stop with the nodes of kernel 4, which some tests destroy. */
    private final World world = World.plan()
            .mapOfThree()
            .spreadReplicas()
            .clusterVersion(clusterVersion())
            .tuning(Tuning.DEFAULT.withRunningAhead(true).withoutDiversions())
            .start();

    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();
    private final List<Station> west =
            WEST_KERNELS.stream().map(kernel -> create(client, kernel)).toList();

    int clusterVersion() {
        return Versions.V7;
    }

    @Test
    void tenHopsInOneRegionTakeOneRoundTrip() {
        assertThat(timeTenHops(world, client, west)).isLessThan(Duration.ofMillis(100));
    }

    /** Kernel 4's follower there cannot learn that its batch is final, but kernel 5's hears that both its causes are stored. */
    @Test
    void fromVersionSixAPacketLeavesTheRegionWithoutWordPassingAlongEveryPath() {
        Station south = create(client, 8);
        var _ = timeWayOut(south);
        Duration usual = timeWayOut(south);
        var _ = world.network().block(List.of(southernHostOf(3)), List.of(southernHostOf(4)));

        Duration delay = timeWayOut(south).minus(usual);

        assertThat(delay.toMillis() < 10).isEqualTo(clusterVersion() >= Versions.V6);
    }

    private Duration timeWayOut(Station last) {
        world.settle();
        long startNanos = world.nowNanos();
        Promise<Integer> answer = west.getFirst().visit(List.of(west.get(1), west.get(2), last));
        var _ = west.getFirst().visit(List.of(west.get(2)));
        client.await(answer);
        return Duration.ofNanos(world.nowNanos() - startNanos);
    }

    private Host southernHostOf(int kernel) {
        return holdersOf(kernel).stream()
                .map(SimulatedNode::host)
                .filter(host -> host.region().equals("south"))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aShortStallDoesNotStopIt() {
        warm();
        Promise<Integer> stalled = west.getFirst().visit(west.subList(1, 3));
        world.run(Duration.ofMillis(60));
        SimulatedNode leader = world.leaderOf(4);
        leader.pause();
        world.run(Duration.ofMillis(100));
        var _ = west.get(2).visit(west.subList(0, 1));
        world.run(Duration.ofMillis(50));
        leader.resume();
        client.await(stalled);
        world.run(Duration.ofMillis(200));

        assertThat(world.runUntil(west.get(2).visit(west.subList(0, 2))::succeeded, Duration.ofMillis(100)))
                .isTrue();
    }

    @Test
    void disksThatAreAllSlowDoNotStopIt() {
        world.nodes().forEach(node -> node.delaySyncs(Duration.ofMillis(15)));
        IntStream.range(0, 30).forEach(_ -> warm());

        assertThat(world.runUntil(west.getFirst().visit(west.subList(1, 3))::succeeded, Duration.ofMillis(160)))
                .isTrue();
    }

    @Test
    void aSlowDiskStopsItAndIsCounted() {
        holdersOf(3).getLast().delaySyncs(Duration.ofMillis(55));

        IntStream.range(0, 40).forEach(_ -> warm());

        assertThat(reportOf(3).earlyPackets().orElseThrow().of(Outcome.SLOW_REPLICA))
                .isPositive();
    }

    @Test
    void withoutItEachHopInOneRegionTakesARoundTrip() {
        World plain = World.plan().spreadReplicas().start();
        Client caller = plain.client("east");
        List<Station> stations =
                WEST_KERNELS.stream().map(kernel -> create(caller, kernel)).toList();

        assertThat(timeTenHops(plain, caller, stations)).isGreaterThan(Duration.ofMillis(800));
    }

    @Test
    void whatRanOnALostBatchIsUndoneAndRunsOnce() {
        warm();
        List<Integer> terms = terms();
        loseNextBatchOf(3);

        CompletableFuture<Integer> answer = client.future(west.getFirst().visit(west.subList(1, 3)));
        world.run(Duration.ofMillis(500));
        assertThat(answer).as("nothing leaves the region").isNotDone();

        assertThat(world.await(answer)).isEqualTo(2);
        assertThat(west).allMatch(station -> client.await(station.visits()) == 2);
        assertThat(terms()).zipSatisfy(terms, (now, before) -> assertThat(now).isGreaterThan(before));
    }

    @Test
    void aBatchThatOutlivesItsLeaderUndoesNothing() {
        warm();
        List<Integer> terms = terms();
        SimulatedNode leader = world.leaderOf(3);

        Promise<Integer> answer = west.getFirst().visit(west.subList(1, 3));
        world.after(Duration.ofMillis(100), leader::destroy);

        assertThat(client.await(answer)).isEqualTo(2);
        world.settle();
        assertThat(terms().subList(1, 3)).isEqualTo(terms.subList(1, 3));
    }

    @Test
    void anIdleKernelLogsThatItsLastBatchIsFinal() {
        warm();
        warm();
        List<PeerMessage> inquiries = new ArrayList<>();
        world.network().tap((_, _, packet) -> {
            if (PeerMessage.isDatagram(packet) && PeerMessage.decode(packet) instanceof PeerMessage.Inquiry inquiry) {
                inquiries.add(inquiry);
            }
        });

        world.leaderOf(4).crash();

        assertThat(client.await(west.get(1).visits())).isEqualTo(2);
        assertThat(inquiries).isEmpty();
    }

    @Test
    void aClientIsNotShownAnOutcomeThatMayBeLost() {
        Station east = create(client, 1);
        client.await(east.visits());
        world.settle();
        loseNextBatchOf(1);

        CompletableFuture<Integer> answer = client.future(east.visit(List.of()));
        world.run(Duration.ofMillis(500));

        assertThat(answer).isNotDone();
        assertThat(world.await(answer)).isEqualTo(1);
    }

    @Test
    void aBatchThatIsTooLargeToUndoWaitsForItsNeeds() {
        client.await(west.getFirst().haveFilled(west.get(1), 8, "a"));
        world.settle();
        assertThat(client.await(west.getFirst().haveFilled(west.get(1), 8, "b")))
                .isEqualTo(2);
        world.run(Duration.ofSeconds(2));
        loseNextBatchOf(3);

        assertThat(client.await(west.getFirst().haveFilled(west.get(1), 8, "c")))
                .isEqualTo(3);
    }

    @Test
    void aKernelWhoseStoreFillsWithUndecidedBatchesGoesOn() {
        World small = World.plan()
                .spreadReplicas()
                .clusterVersion(clusterVersion())
                .logTuning(LogTuning.TINY)
                .tuning(Tuning.DEFAULT.withRunningAhead(true))
                .start();
        Client caller = small.client("east");
        Station sender = create(caller, 3);
        Station filled = create(caller, 4);
        caller.await(sender.visit(List.of(filled)));
        small.settle();

        var _ = sender.haveWritten(filled, 15_000);
        small.run(Duration.ofMillis(20));
        caller.await(sender.haveWritten(filled, 20_000));

        assertThat(caller.await(filled.visits())).isEqualTo(3);
    }

    @Test
    void aKernelThatWaitsForALeaderlessNeighbourSaysSo() {
        warm();
        SimulatedNode leader = world.leaderOf(3);
        Cut cut = loseNextBatchOf(3);
        List<SimulatedNode> followers =
                holdersOf(3).stream().filter(node -> !node.equals(leader)).toList();
        Cut between = world.network()
                .partition(
                        List.of(followers.getLast().host()),
                        world.hosts().stream()
                                .filter(host -> !host.equals(followers.getLast().host()))
                                .toList());

        Promise<Integer> answer = west.getFirst().visit(west.subList(1, 2));
        world.run(Duration.ofSeconds(7));

        assertThat(reportOf(4).problem()).contains("kernel 3 had not yet saved");
        cut.mend();
        between.mend();
        assertThat(client.await(answer)).isEqualTo(2);
    }

    @Test
    void abandoningAKernelFreesTheNeighboursThatWaitForIt() {
        warm();
        SimulatedNode leader = world.leaderOf(4);
        SimulatedNode follower = holdersOf(4).getLast();
        loseNextBatchOf(4);
        var _ = west.get(1).visit(west.subList(2, 3));
        world.run(Duration.ofMillis(100));
        leader.destroy();
        follower.destroy();
        CompletableFuture<Integer> visits = client.future(west.get(2).visits());
        world.run(Duration.ofSeconds(12));
        assertThat(visits).isNotDone();

        AdminRequest abandon = new AdminRequest.Amend(new MetadataChange.Abandon(List.of(1, 4, 7), ""));
        assertThat(world.await(world.operator("east").ask(abandon))).isEqualTo(new AdminReply.Done());

        assertThat(world.await(visits)).isEqualTo(2);
    }

    @Test
    void whatAnAbandonedKernelPassedOnIsUndoneIfItsCauseIsDead() {
        warm();
        SimulatedNode first = world.leaderOf(3);
        List<SimulatedNode> doomed = List.of(world.leaderOf(4), holdersOf(4).getLast());
        loseNextBatchOf(3);
        var _ = west.getFirst().visit(west.subList(1, 3));
        world.run(Duration.ofMillis(100));
        doomed.forEach(SimulatedNode::destroy);
        first.crash();
        first.restart();
        world.run(Duration.ofSeconds(12));

        AdminRequest abandon = new AdminRequest.Amend(new MetadataChange.Abandon(List.of(1, 4, 7), ""));
        assertThat(world.await(world.operator("east").ask(abandon))).isEqualTo(new AdminReply.Done());

        assertThat(client.await(west.get(2).visits()))
                .as("only the warming visit")
                .isEqualTo(1);
    }

    @Test
    void whatAnAbandonedKernelHadTakenBackIsUndoneAtItsNeighbour() {
        assertThat(runsATurnAgainBeforeItIsLost(0, hostsOf(5))).isTrue();

        assertThat(client.await(west.get(2).visits()))
                .as("only the warming visit")
                .isEqualTo(1);
    }

    @Test
    void anOverrideOfTheMapLetsNoTurnCountTwice() {
        assertOneRunCountsAfterAnOverrideOfTheMap(SimulatedNode::crash);
    }

    @Test
    void anOverrideThatGivesUpNoCommitLetsNoTurnCountTwice() {
        assertOneRunCountsAfterAnOverrideOfTheMap(_ -> {});
    }

    @Test
    void noTurnCountsTwiceIfItsKernelIsLostWithTheMapsRecord() {
        Promise<Integer> visits = loseTheMapsRecord();

        assertThat(world.runUntil(visits::succeeded, Duration.ofSeconds(30))).isFalse();
        assertThatThrownBy(() -> new SimulatedSalvage(world, "east").start().run(false))
                .hasMessageContainingAll("kernel 5", "kernel 4 had not yet saved", "--keep-unsure-calls");
    }

    @Test
    void noTurnCountsTwiceIfAllTheMapsFoldersArePutBack() {
        assertPutBackMapShutsTheNeighbour();
    }

    final void assertPutBackMapShutsTheNeighbour() {
        Client witness = westernClientOn(5);
        Station neighbour = witness.await(witness.lookup("station-5", Station.class));
        List<SimulatedNode> keepers = holdersOf(0);
        List<SimulatedNode> doomed = holdersOf(4);
        Map<SimulatedNode, SimulatedDisk.Image> copies = new HashMap<>();
        assertThat(runsATurnAgain(0, hostsOf(5), () -> keepers.forEach(node -> copies.put(node, node.saveDisk()))))
                .isTrue();
        doomed.forEach(SimulatedNode::destroy);
        keepers.forEach(node -> node.restoreDisk(copies.get(node)));
        keepers.forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(15));
        abandonKernel4(doomed);

        Promise<Integer> visits = neighbour.visits();

        assertThat(world.runUntil(visits::succeeded, Duration.ofSeconds(30))).isFalse();
        assertThatThrownBy(() -> new SimulatedSalvage(world, "east").start().run(false))
                .hasMessageContainingAll("kernel 5", "--keep-unsure-calls");
    }

    @Test
    void aNeighbourThatCannotDecideALostBatchMayBeAbandonedToo() {
        var _ = loseTheMapsRecord();
        world.run(Duration.ofSeconds(3));

        assertThat(amend(new MetadataChange.Abandon(List.of(2), ""))).isInstanceOf(AdminReply.Refused.class);
        assertThat(amend(new MetadataChange.Abandon(List.of(5), ""))).isEqualTo(new AdminReply.Done());

        var _ = new SimulatedSalvage(world, "east").start().run(false);
    }

    @Test
    void anOperatorMayKeepTheCallsOfABatchThatNobodyCanDecide() {
        Promise<Integer> visits = loseTheMapsRecord();
        world.run(Duration.ofSeconds(3));

        assertThat(amend(new MetadataChange.Abandon(List.of(), "", Optional.of(true))))
                .isEqualTo(new AdminReply.Done());

        assertThat(world.runUntil(visits::succeeded, Duration.ofSeconds(5))).isTrue();
    }

    /** The sender outlives the map's loss, and its leader's word ends the map's doubt of its present term. */
    @Test
    void aKernelThatIsLostLongAfterTheMapsLossStopsNoNeighbour() {
        SimulatedNode keeper = world.node("south-0");
        keeper.crash();
        goOnFrom(keeper, List.of(ClusterMetadata.KEEPERS, 0, 3, 6));
        Client caller = westernClientOn(4);
        Station sender = caller.await(caller.lookup("station-4", Station.class));
        List<Station> rest = List.of(create(caller, "neighbour", 5));
        caller.await(sender.visit(rest));
        Client witness = westernClientOn(5);
        Station neighbour = witness.await(witness.lookup("neighbour", Station.class));
        world.run(Duration.ofSeconds(2));
        List<SimulatedNode> doomed = holdersOf(4);
        loseNextBatchOf(4);
        var _ = sender.visit(rest);
        world.run(Duration.ofMillis(100));

        abandonKernel4(doomed);

        assertThat(witness.await(neighbour.visits())).isEqualTo(2);
    }

    /** Returns a question to the neighbour that has the first of a turn's two runs. */
    private Promise<Integer> loseTheMapsRecord() {
        Client witness = westernClientOn(5);
        Station neighbour = witness.await(witness.lookup("station-5", Station.class));
        assertThat(overrideTheMapAndAbandon(SimulatedNode::crash, SimulatedNode::destroy))
                .as("the turn has run again")
                .isTrue();
        return neighbour.visits();
    }

    private void assertOneRunCountsAfterAnOverrideOfTheMap(Consumer<SimulatedNode> toLastKeeperBetweenRuns) {
        Client witness = westernClientOn(5);
        Station neighbour = witness.await(witness.lookup("station-5", Station.class));
        boolean hasRunAgain = overrideTheMapAndAbandon(toLastKeeperBetweenRuns, _ -> {});

        assertThat(witness.await(neighbour.visits()))
                .as("the warming visit, and the turn's first run only if it had no second")
                .isEqualTo(hasRunAgain ? 1 : 2);
    }

    /** Returns whether the turn has run again. */
    private boolean overrideTheMapAndAbandon(
            Consumer<SimulatedNode> toLastKeeperBetweenRuns, Consumer<SimulatedNode> toSendersNodesAfterwards) {
        SimulatedNode keeper = world.node("south-0");
        boolean hasRunAgain = runsATurnAgain(0, hostsOf(5), () -> toLastKeeperBetweenRuns.accept(keeper));
        keeper.crash();
        holdersOf(4).forEach(toSendersNodesAfterwards);
        goOnFrom(keeper, List.of(ClusterMetadata.KEEPERS, 0, 3, 6));
        abandonKernel4(holdersOf(4));
        return hasRunAgain;
    }

    /** The overridden kernel calls a batch that it has lost dead, but the neighbour's disk says otherwise. */
    @Test
    void anOverrideUndoesNoConfirmedCallOfANeighbourThatLostPower() {
        assertOverrideStopsOnlyItsOwnKernel();
    }

    final void assertOverrideStopsOnlyItsOwnKernel() {
        assertThat(visitsLostAtANeighbour(SimulatedNode::losePower)).isZero();
        assertThat(new Operator(world, "east").health().problems())
                .anyMatch(problem -> problem.matches("kernel 4 .*has lost history.*"));
    }

    /** The mark never leaves the leader, and the follower that takes over has not heard the batch's fate. */
    @Test
    void anOverrideUndoesNoConfirmedCallThatOneReplicaOfTheNeighbourKnowsToBeFinal() {
        assertThat(visitsLostAtANeighbour(
                        "east-1",
                        SimulatedNode::losePower,
                        _ -> world.leaderOf(5).destroy()))
                .isZero();
        assertThat(world.leaderOf(5).name()).isEqualTo("east-2");
    }

    @Test
    @ExpectedToFail(value = "no disk that is left says that the batch was final", withExceptions = AssertionError.class)
    void anOverrideUndoesNoConfirmedCallOfANeighbourThatLostItsLeaderAndItsPower() {
        assertThat(visitsLostAtANeighbour("south-1", SimulatedNode::losePower, neighbours -> {
                    world.leaderOf(5).destroy();
                    neighbours.forEach(SimulatedNode::losePower);
                    neighbours.forEach(SimulatedNode::restart);
                }))
                .isZero();
    }

    @Test
    void anAnswerDoesNotWaitForALaterBatchToBeFinal() {
        warm();
        Client witness = westernClientOn(5);
        Station neighbour = witness.await(witness.lookup("station-5", Station.class));
        Client caller = westernClientOn(4);
        Station sender = caller.await(caller.lookup("station-4", Station.class));
        List<Station> rest = List.of(caller.await(caller.lookup("station-5", Station.class)));
        caller.await(sender.visit(rest));
        world.settle();
        var _ = sender.visit(rest);
        world.run(Duration.ofMillis(10));
        Promise<Integer> visit = neighbour.visit(List.of());
        world.run(Duration.ofMillis(60));
        var _ = sender.visit(rest);

        assertThat(world.runUntil(visit::succeeded, Duration.ofMillis(35))).isTrue();
    }

    @Test
    void anOverrideThatGivesUpNoCommitUndoesNothingAtANeighbour() {
        assertThat(visitsLostAtANeighbour(_ -> {})).isZero();
    }

    /** The disks that are left look as they do above, but here the batch never left its leader's node for a follower. */
    @Test
    void anOverriddenKernelGoesOnIfItsNeighbourRanABatchThatWasNeverStored() {
        warm();
        Client caller = westernClientOn(4);
        Station sender = caller.await(caller.lookup("station-4", Station.class));
        List<Station> rest = List.of(caller.await(caller.lookup("station-5", Station.class)));
        caller.await(sender.visit(rest));
        world.settle();
        SimulatedNode follower = holdersOf(4).getLast();
        List<SimulatedNode> neighbours = holdersOf(5);
        SimulatedNode leader = world.leaderOf(4);
        var cuts = holdersOf(4).stream()
                .filter(node -> node != leader)
                .map(node -> world.network().freeze(leader.host(), node.host()))
                .toList();
        var _ = sender.visit(rest);
        world.run(Duration.ofMillis(60));
        follower.losePower();
        cuts.forEach(cut -> cut.mend());
        neighbours.forEach(SimulatedNode::losePower);
        neighbours.forEach(SimulatedNode::restart);

        goOnFrom(follower, List.of(4, 1, 7));

        assertThat(client.await(client.lookup("station-4", Station.class).visits()))
                .isPositive();
    }

    /** Kernel 5 hears that a batch of kernel 4 is final, answers a later call, and meets a fault before that news has committed. */
    final int visitsLostAtANeighbour(Consumer<SimulatedNode> toSurvivorBeforeTheBatch) {
        return visitsLostAtANeighbour("south-1", toSurvivorBeforeTheBatch, neighbours -> {
            neighbours.forEach(SimulatedNode::losePower);
            neighbours.forEach(SimulatedNode::restart);
        });
    }

    private int visitsLostAtANeighbour(
            String survivor,
            Consumer<SimulatedNode> toSurvivorBeforeTheBatch,
            Consumer<List<SimulatedNode>> toNeighbours) {
        warm();
        Client caller = westernClientOn(4);
        Station sender = caller.await(caller.lookup("station-4", Station.class));
        List<Station> rest = List.of(caller.await(caller.lookup("station-5", Station.class)));
        Client witness = westernClientOn(5);
        Station bystander = witness.await(witness.create(
                "bystander", Station.class, Blueprint.of(Stop.class).onKernel(5)));
        caller.await(sender.visit(rest));
        world.settle();
        SimulatedNode follower = world.node(survivor);
        List<SimulatedNode> neighbours = holdersOf(5);
        toSurvivorBeforeTheBatch.accept(follower);
        var _ = sender.visit(rest);
        world.run(Duration.ofMillis(10));
        Promise<Integer> visit = bystander.visit(List.of());
        int confirmed = witness.await(visit);
        follower.losePower();
        toNeighbours.accept(neighbours);

        goOnFrom(follower, List.of(4, 1, 7));

        return confirmed
                - client.await(client.lookup("bystander", Station.class).visits());
    }

    /** The keepers share kernel 3's nodes. */
    @Test
    void aKernelThatReachesNeitherItsNeighbourNorTheMapRunsNoTurnAgain() {
        assertThat(runsATurnAgainBeforeItIsLost(1, hostsOf(3, 5))).isFalse();

        assertThat(client.await(west.get(2).visits()))
                .as("the turn's only run counts")
                .isEqualTo(2);
    }

    /** Kernel 5 never hears that the batch was final, and the new leader's list of aborted batches names its term. */
    @Test
    void aFinalBatchIsKeptByANeighbourThatNeverHeardOfItsFinality() {
        warm();
        SimulatedNode first = world.leaderOf(4);
        List<SimulatedNode> doomed = holdersOf(4);
        var _ = west.get(1).visit(west.subList(2, 3));
        world.run(Duration.ofMillis(60));
        world.network().partition(hostsOf(4), hostsOf(5));
        Cut cut = world.network().partition(hostsOf(3), hostsOf(5));
        world.run(Duration.ofMillis(300));
        first.crash();
        first.restart();
        world.run(Duration.ofSeconds(7));
        assertThat(reportOf(5).problem()).contains("kernel 4 had not yet saved");
        doomed.forEach(SimulatedNode::destroy);
        cut.mend();

        abandonKernel4(doomed);

        assertThat(client.await(west.get(2).visits())).isEqualTo(2);
    }

    @Test
    void anEarlyPacketFromAKernelThatHasCutForABackupMakesItsReceiverCut() {
        warm();
        AdminClient operator = world.operator("east");
        BiFunction<Integer, Step, AdminReply> ask = (kernel, step) ->
                world.await(operator.open(Host.addressOf(world.leaderOf(kernel).name()))
                        .ask(new AdminRequest.Copy(kernel, 7, step)));
        assertThat(ask.apply(3, Step.PREPARE)).isEqualTo(new AdminReply.Done());
        assertThat(ask.apply(4, Step.PREPARE)).isEqualTo(new AdminReply.Done());
        assertThat(ask.apply(3, Step.CUT)).isEqualTo(new AdminReply.Done());

        client.await(west.getFirst().visit(west.subList(1, 2)));

        assertThat(ask.apply(4, Step.CONFIRM)).isEqualTo(new AdminReply.Done());
    }

    @Test
    void atRestOnlyTheFlagAndOneRowForEachTermAreLeft() {
        warm();

        for (int kernel : WEST_KERNELS) {
            List<Rows.Row> rows = world.rows(kernel).scan(new byte[] {-2}, new byte[] {-2, -1}, 100, false);
            assertThat(rows).hasSize(2).allMatch(AheadRows::owns);
        }
    }

    private boolean runsATurnAgainBeforeItIsLost(int eastKernel, List<Host> cutOff) {
        List<SimulatedNode> doomed = holdersOf(4);
        boolean hasRunAgain = runsATurnAgain(eastKernel, cutOff, () -> {});
        abandonKernel4(doomed);
        return hasRunAgain;
    }

    /** Kernel 4 visits kernel 5 in a batch that is lost. A second run of that turn would visit the east instead. */
    private boolean runsATurnAgain(int eastKernel, List<Host> cutOff, Runnable betweenRuns) {
        warm();
        Client caller = world.clientProcess("caller", "east", options -> options.onKernel(eastKernel))
                .client();
        Station east = create(caller, eastKernel);
        Station sender = caller.await(caller.lookup("station-4", Station.class));
        Station neighbour = caller.await(caller.lookup("station-5", Station.class));
        SimulatedNode first = world.leaderOf(4);
        var _ = caller.await(sender.visitEither(0, neighbour, east));
        world.settle();
        Cut lost = loseNextBatchOf(4);
        var answer = sender.visitEither(world.now().toEpochMilli() + 500, neighbour, east);
        world.run(Duration.ofMillis(100));
        world.network().partition(hostsOf(4), cutOff);
        betweenRuns.run();
        first.crash();
        world.run(Duration.ofSeconds(1));
        lost.mend();
        first.restart();
        return world.runUntil(answer::succeeded, Duration.ofSeconds(30));
    }

    /** Groups that share their nodes lose every disk but that of one which is down, and an operator lets them go on from that one. */
    private void goOnFrom(SimulatedNode survivor, List<Integer> groups) {
        List<SimulatedNode> lost = holdersOf(groups.getFirst());
        lost.forEach(SimulatedNode::destroy);
        lost.forEach(SimulatedNode::restart);
        survivor.restart();
        world.run(Duration.ofSeconds(15));
        Operator operator = new Operator(world, "east");
        int first = groups.getFirst();
        assertThat(operator.ask(new AdminRequest.OverrideGate(first)))
                .asString()
                .contains("Refused", "--accept-data-loss");
        assertThat(new OverrideVerdict(first, operator.status()).describeLoss())
                .contains(
                        first == ClusterMetadata.KEEPERS
                                ? "audit entries"
                                : "kernels that ran ahead of it may also undo calls");
        for (int group : groups) {
            var _ = operator.ask(new AdminRequest.OverrideGate(group, OverrideConsent.TO_LOSS))
                    .expect(AdminReply.Done.class);
        }
        world.run(Duration.ofSeconds(30));
    }

    private Client westernClientOn(int kernel) {
        return world.clientProcess("western-" + kernel, "west", options -> options.onKernel(kernel))
                .client();
    }

    /** Kernels 1 and 7 have the same nodes. */
    private void abandonKernel4(List<SimulatedNode> holders) {
        holders.forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(12));
        AdminRequest abandon = new AdminRequest.Amend(new MetadataChange.Abandon(List.of(1, 4, 7), ""));
        assertThat(world.await(world.operator("east").ask(abandon))).isEqualTo(new AdminReply.Done());
    }

    private AdminReply amend(MetadataChange change) {
        return world.await(world.operator("east").ask(new AdminRequest.Amend(change)));
    }

    private List<Host> hostsOf(int... kernels) {
        return IntStream.of(kernels)
                .boxed()
                .flatMap(kernel -> holdersOf(kernel).stream())
                .map(SimulatedNode::host)
                .toList();
    }

    private static Duration timeTenHops(World world, Client client, List<Station> stations) {
        List<Station> rest =
                IntStream.range(1, 10).mapToObj(hop -> stations.get(hop % 3)).toList();
        client.await(stations.getFirst().visit(rest));
        world.settle();
        long startNanos = world.nowNanos();
        assertThat(client.await(stations.getFirst().visit(rest))).isEqualTo(8);
        return Duration.ofNanos(world.nowNanos() - startNanos);
    }

    /** A leader's first batch for a neighbour only raises its flag. */
    private void warm() {
        client.await(west.getFirst().visit(west.subList(1, 3)));
        world.settle();
    }

    /** The leader still hears the other regions and reaches its neighbours, but nothing that it sends gets further. */
    private Cut loseNextBatchOf(int kernel) {
        Host leader = world.leaderOf(kernel).host();
        return world.network()
                .block(
                        List.of(leader),
                        world.hosts().stream()
                                .filter(host -> !host.region().equals(leader.region()))
                                .toList());
    }

    private List<SimulatedNode> holdersOf(int kernel) {
        return world.nodes().stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == kernel))
                .toList();
    }

    private List<Integer> terms() {
        return WEST_KERNELS.stream().map(kernel -> reportOf(kernel).term()).toList();
    }

    private ReplicaReport reportOf(int kernel) {
        return reportOf(world, kernel);
    }

    private static ReplicaReport reportOf(World world, int kernel) {
        return world.leaderOf(kernel).replicas().stream()
                .filter(replica -> replica.group() == kernel)
                .findFirst()
                .orElseThrow();
    }

    private static Station create(Client client, int kernel) {
        return create(client, "station-" + kernel, kernel);
    }

    private static Station create(Client client, String name, int kernel) {
        return client.await(
                client.create(name, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
    }
}
