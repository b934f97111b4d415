package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An override goes on with the replicas that answer, and with all that they have. The ledger checks that nothing is lost. */
final class SurvivorsTest {
    private Group group = Group.started(1, 3, LogTuning.TINY);

    @Test
    void aReplicaWithNoVoteMayHaveTheLongerLog() {
        group.isolate(2);
        group.run(5000);
        group.blocked.clear();
        group.blocked.addAll(List.of(List.of(0, 1), List.of(1, 0)));
        group.leader().write();
        group.run(800);
        group.machine(0).destroy();
        group.run(10_000);

        assertThat(group.machine(1).status().awaited()).containsExactly(0);
        override();
        group.commit(1);
        assertThat(group.leader().status().voters()).containsExactly(1, 2);
    }

    @Test
    void theLastOfThreeGoesOnOnlyBesideAnEmptyReplacement() {
        group.machine(2).destroy();
        group.run(6000);
        group.commit(10);
        group.machine(0).destroy();
        group.run(6000);

        override();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        group.machine(2).start();
        group.run(6000);
        override();
        group.commit(10);
        group.want(List.of(1, 3, 4));
        List.of(3, 4).forEach(id -> group.machine(id).start());
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The two that hear each other would be a majority, without the call that only the third still has. */
    @Test
    void aReplicaAtTheGateIsNotOverriddenUntilItHearsAllWhoAnsweredTheOperator() {
        group.isolate(2);
        group.commit(1);
        group.machine(1).destroy();
        group.blocked.clear();
        group.isolate(0);
        group.machine(1).start();
        group.run(500);

        group.machine(1).replica.wishes().setPresent(Set.of(0, 1, 2));
        assertThat(group.machine(1).replica.overrideGate()).isFalse();
        group.run(5000);
        group.blocked.clear();
        group.commit(1);
        group.awaitHealth();
    }

    /** The absent leader has given a learner a vote, unheard. That learner votes for the survivors, and hears no more of them. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aSurvivorThatMissesTheNewEntriesCannotHelpAnAbsentLeaderToUndoCommits(int cutOff) {
        Machine absent = group.machine(0);
        group.machine(2).destroy();
        group.run(6000);
        assertThat(absent.status().voters()).containsExactly(0, 1);
        group.tap = (_, packet) -> {
            if (namesVoters(packet, 3)) {
                group.isolate(absent.id);
            }
        };
        List.of(cutOff, 7 - cutOff).forEach(id -> group.machine(id).start());
        group.run(2000);
        group.want(List.of(1, cutOff, 7 - cutOff));
        group.run(6000);
        group.tap = (link, packet) -> {
            if (link.getLast() == cutOff && link.getFirst() != absent.id && namesVoters(packet, 3)) {
                group.isolate(cutOff);
            }
        };

        override();
        group.await("the survivors' election", () -> group.blocked.contains(List.of(1, cutOff)));
        writeForAWhile();
        group.tap = (_, _) -> {};
        group.blocked.removeAll(List.of(List.of(absent.id, cutOff), List.of(cutOff, absent.id)));
        writeForAWhile();

        group.blocked.clear();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** A learner has the best log, so it leads the three voters that are left. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void fourSurvivorsCommitNothingUntilAllHaveTheNewEntries(int cutOff) {
        group = new Group(1, 4, 5, LogTuning.TINY);
        group.machines.forEach(Machine::start);
        group.awaitHealth();
        group.want(List.of(0, 1, 2, 3, 4));
        group.tap = (_, packet) -> {
            if (namesVoters(packet, 4)) {
                List.of(1, 2, 3).forEach(voter -> group.blocked.add(List.of(0, voter)));
            }
        };
        group.await("the learner's entry", () -> !group.blocked.isEmpty());
        group.run(100);
        group.machine(0).destroy();
        group.machines.subList(1, 5).forEach(Machine::kill);
        group.machines.subList(1, 5).forEach(Machine::start);
        group.run(6000);
        group.tap = (link, packet) -> {
            if (link.equals(List.of(4, cutOff)) && Packets.decode(packet) instanceof Message.Append) {
                group.isolate(cutOff);
            }
        };

        override();
        group.await("the survivors' election", () -> group.blocked.contains(List.of(4, cutOff)));
        writeForAWhile();
        assertThat(group.ledger.released()).isZero();

        group.tap = (_, _) -> {};
        group.blocked.clear();
        group.commit(2);
    }

    /** The other two may only be cut off. */
    @Test
    void oneVoterOfThreeDoesNotGoOnAndSaysWhy() {
        Machine third = group.machine(2);
        group.isolate(third.id);
        third.kill();
        third.start();
        group.run(6000);

        assertThat(third.replica.overrideGate()).isTrue();
        group.run(10_000);
        assertThat(third.leadership).isNull();
        assertThat(third.status().problem()).contains("members [0, 1] are most of its voters");
        group.commit(10);
        group.blocked.clear();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The only voter elsewhere is dead, so the newcomer holds the copy in another region before it has a vote. */
    @Test
    void whatOnlyAGuestInAnotherRegionHasIsKept() {
        startWithTwoVotersInTheEast();
        group.commit(5);
        group.isolate(2);
        group.machine(0).write();
        group.want(List.of(0, 1, 3));
        group.machine(3).start();
        group.stepUntil("a commit on the guest's copy", () -> group.ledger.released() > 5);
        List.of(0, 1).forEach(id -> group.machine(id).destroy());
        group.blocked.clear();
        group.run(10_000);

        override();
        group.commit(1);
    }

    @Test
    void aNewLeaderUsesTheNewcomerWhenItsOnlyVoterElsewhereIsDead() {
        startWithTwoVotersInTheEast();
        group.machine(2).destroy();
        group.isolate(group.leader().id);
        group.run(2000);
        group.blocked.clear();
        group.want(List.of(0, 1, 3));
        group.machine(3).start();

        group.commit(1);
        group.awaitHealth();
    }

    /** The removal of one voter elsewhere cannot commit, since the other has just died. So the first must be fed again. */
    @Test
    void aVoterThatReturnsIsTheCopyElsewhereForItsOwnRemoval() {
        group = new Group(1, 4, 4, LogTuning.TINY);
        group.regions = List.of("east", "east", "west", "south");
        group.machines.forEach(Machine::start);
        group.awaitHealth();
        group.isolate(3);
        group.run(2500);
        long lastIndex = group.machine(0).status().lastIndex();
        group.stepUntil("the removal", () -> group.machine(0).status().lastIndex() > lastIndex);
        group.machine(2).destroy();
        group.run(2000);
        group.blocked.clear();

        group.commit(1);
    }

    /** It led a term that the others have forgotten, or never heard of. Its entries must not pass for theirs. */
    @Test
    void aLeaderThatReturnsAfterAnOverrideIsNotTakenToMatch() {
        Machine first = group.machine(0);
        Machine second = group.machine(1);
        group.run(2000);
        SimulatedDisk.Image old = second.disk.copy();
        group.isolate(2);
        first.replica.standAgain();
        group.commit(3);
        group.run(1500);
        List.of(first, second).forEach(Machine::kill);
        second.disk.restore(old);
        group.blocked.clear();
        second.start();
        group.run(2000);
        assertThat(second.status().role()).isEqualTo(Role.WAITING);

        group.ledger.acceptLoss();
        override();
        group.commit(3);
        first.start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The destination had taken over and dropped the source, which never heard. So each is alone in its own log. */
    @Test
    void aDestinationThatReturnsAfterAnOverrideDoesNotDisplaceTheSource() {
        group = Group.started(1, 1, LogTuning.TINY);
        Machine source = group.machine(0);
        Machine destination = group.machine(1);
        destination.start();
        group.want(List.of(1));
        group.stepUntil("the handover", () -> destination.leadership != null);
        group.isolate(source.id);
        for (int batch = 0; batch < 5; batch++) {
            destination.write();
        }
        group.await("the change", () -> destination.status().voters().equals(List.of(1)));
        destination.kill();
        group.want(List.of(0));
        group.run(6000);
        group.ledger.acceptLoss();
        override();
        group.commit(20);

        source.kill();
        group.blocked.clear();
        List.of(source, destination).forEach(Machine::start);
        source.replica.wishes().setLeaving(List.of(1));
        destination.replica.wishes().setLeaving(List.of(1));
        group.commit(1);
        assertThat(group.leader()).isSameAs(source);
    }

    /** The operator was wrong, and one side's commits are lost. The two histories must still not be mixed. */
    @Test
    void twoSidesThatWereEachOverriddenEndWithOneHistory() {
        group.machine(2).destroy();
        group.run(6000);
        group.isolate(0);
        // Each side is told that it has one replica, as no map would, so that both go on.
        group.machines.subList(0, 2).forEach(side -> side.replica.wishes().setMembers(List.of(side.id)));
        group.run(6000);
        override();
        group.run(6000);
        for (Machine side : group.machines.subList(0, 2)) {
            assertThat(side.leadership).isNotNull();
            for (int batch = 0; batch < 3; batch++) {
                side.write();
            }
            group.run(100);
            group.ledger.acceptLoss();
        }

        group.want(group.founders);
        group.blocked.clear();
        group.machine(2).start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    private void startWithTwoVotersInTheEast() {
        group = new Group(1, 3, 4, LogTuning.TINY);
        group.regions = List.of("east", "east", "west", "west");
        group.founders.forEach(id -> group.machine(id).start());
        group.awaitHealth();
    }

    private static boolean namesVoters(byte[] packet, int count) {
        return Packets.decode(packet) instanceof Message.Append append
                && append.entries().stream()
                        .anyMatch(entry -> entry.kind() == LogEntry.Kind.MEMBERS
                                && entry.members().voters().size() == count);
    }

    private void writeForAWhile() {
        for (int step = 0; step < 100; step++) {
            group.machines.forEach(Machine::write);
            group.run(100);
        }
    }

    private void override() {
        assertThat(group.machines.stream().filter(Machine::isUp).map(machine -> machine.replica.overrideGate()))
                .contains(true);
    }
}
