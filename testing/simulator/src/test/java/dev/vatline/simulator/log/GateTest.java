package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class GateTest {
    private static final int FOUNDING_MICROS = 10_000;

    private final Group group = Group.started(1, 3, LogTuning.TINY);
    private final Machine first = group.machine(0);
    private final Machine second = group.machine(1);
    private final Machine third = group.machine(2);

    @Test
    void anOldDiskDoesNotElectAReplicaThatLacksACommit() {
        SimulatedDisk.Image old = second.disk.copy();
        commitWithoutThird();
        second.kill();
        second.disk.restore(old);
        forgetfulSecondMeetsThird();
    }

    @Test
    void anEmptyDiskDoesNotElectAReplicaThatLacksACommit() {
        commitWithoutThird();
        second.destroy();
        forgetfulSecondMeetsThird();
    }

    @Test
    void aReplicaThatHasPassedTheGateStillBacksNoShorterLog() {
        commitWithoutThird();
        second.destroy();
        group.blocked.clear();
        group.blocked.add(List.of(0, 2));
        second.start();
        group.await("the gate", () -> second.is(Role.CATCHING_UP));
        first.kill();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(second.status().problem()).contains("entries that it lacks");
        group.blocked.clear();
        first.start();
        group.checkEveryReplica();
    }

    @Test
    void withOneDestroyedAndAnotherRestartingAnOverrideResumesService() {
        group.commit(30);
        third.destroy();
        second.losePower();
        second.start();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(second.status().awaited()).containsExactly(2);
        assertThat(second.status().problem()).contains("members [2]", "Overriding", "loses");
        assertThat(first.replica.overrideGate()).isFalse();
        assertThat(second.replica.overrideGate()).isTrue();
        group.commit(5);
    }

    @Test
    void twoEmptyDisksWaitForAnOperator() {
        commitWithoutThird();
        first.destroy();
        second.destroy();
        group.blocked.clear();
        first.start();
        second.start();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(first.status().problem()).contains("members [0, 1] of [0, 1, 2] have empty or damaged disks");
        group.ledger.acceptLoss();
        assertThat(first.replica.overrideGate()).isTrue();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    @Test
    void aReplicaThatReturnsAfterAnOverrideGivesUpItsOwnHistory() {
        commitWithoutThird();
        group.run(2000);
        first.kill();
        second.destroy();
        group.blocked.clear();
        second.start();
        group.run(2000);
        group.ledger.acceptLoss();
        assertThat(second.replica.overrideGate()).isTrue();
        group.commit(2);
        first.start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    @Test
    void theWholeGroupRestartsAfterLosingPower() {
        for (int round = 0; round < 20; round++) {
            group.commit(10);
            group.leader().write();
            group.timeline.runUntil(group.timeline.nowNanos() + round * 50_000L);
            List.of(first, second, third).forEach(Machine::losePower);
            List.of(first, second, third).forEach(Machine::start);
            assertThat(group.commit(1)).isLessThan(1500);
        }
        group.checkEveryReplica();
    }

    @Test
    void foundersThatHaveAllBeenReplacedDoNotFoundTheGroupAgain() {
        for (int seed = 1; seed <= 60; seed++) {
            Group moved = movedToNewcomers(seed);
            AtomicBoolean hasEnded = new AtomicBoolean();
            moved.leader().leadership.confirmMembers(moved.wanted, () -> hasEnded.set(true));
            moved.stepUntil("the end of the move", hasEnded::get);
            restartWithEmptyFoundersFirst(moved);
            moved.checkEveryReplica();
        }
    }

    /** Until a newcomer's disk shows that the move has committed, a founder that left counts, so two disks are lost. */
    @Test
    void foundersLostBeforeTheirMoveHasEndedMayNeedAnOverrideThatLosesNothing() {
        int waited = 0;
        for (int seed = 1; seed <= 60; seed++) {
            Group moved = movedToNewcomers(seed);
            restartWithEmptyFoundersFirst(moved);
            moved.run(10_000);
            if (moved.leader() == null) {
                waited++;
                for (Machine member : moved.machines.subList(2, 5)) {
                    assertThat(member.status().problem()).containsPattern("members \\[[01], 2] of .* have empty");
                    assertThat(member.replica.overrideGate()).isTrue();
                }
            }
            moved.checkEveryReplica();
        }
        assertThat(waited).as("runs that waited").isBetween(1, 59);
    }

    @Test
    void anOldDiskDoesNotTrustAMemberThatLeftAndIsReturningEmpty() {
        moveAwayFromSecondAndBack();
        List.of(first, third).forEach(machine -> machine.replica.wishes().setLeaving(List.of(3)));
        awaitHeir(first);
    }

    @Test
    void anOldDiskDoesNotTrustALeavingMemberThatItsMapIsTooOldToName() {
        moveAwayFromSecondAndBack();
        first.replica.wishes().setMapVersion(0);
        group.run(10_000);
        assertThat(group.leader()).isNull();
        first.replica.wishes().setLeaving(List.of(3));
        first.readMap();
        awaitHeir(first);
    }

    /** The third has not restarted, so it passes no gate, and needs only the empty one's vote. */
    @Test
    void aMemberThatReturnsEmptyDoesNotTrustAnOldDisk() {
        moveAwayFromSecondAndBack();
        group.blocked.add(List.of(first.id, third.id));
        awaitHeir(second);
    }

    /** Only the leader had recorded that the change committed, and the member that it took out never returns. */
    @Test
    void aDiskLostJustAfterAChangeDoesNotWaitForAMemberThatWasRemoved() {
        Machine heir = group.machine(3);
        heir.start();
        group.commit(5);
        third.kill();
        List<Integer> members = Stream.of(first.id, third.id, heir.id).sorted().toList();
        group.want(members);
        group.await("the change", () -> Set.copyOf(first.status().voters()).equals(Set.copyOf(members)));
        List.of(second, heir).forEach(Machine::kill);
        first.destroy();
        List.of(first, third, heir).forEach(Machine::start);
        group.run(5000);
        assertThat(first.status().awaited()).containsExactly(second.id);

        List.of(first, third, heir).forEach(machine -> machine.replica.wishes().setRemoved(Set.of(second.id)));
        group.commit(5);
        group.checkEveryReplica();
    }

    @Test
    void aDiskLostAtAnyMomentOfTheFoundingNeedsNoOperatorAndLosesNoCommit() {
        int served = 0;
        int runs = 0;
        for (int micros = 0; micros < FOUNDING_MICROS; micros += 100) {
            for (int victim = 0; victim < 2; victim++, runs++) {
                Group young = foundedWithThirdCutOffAt(micros);
                boolean hasServed = young.leader() != null;
                if (hasServed) {
                    young.commit(5);
                    served++;
                }
                Machine survivor = young.machine(1 - victim);
                survivor.kill();
                young.machine(victim).destroy();
                young.blocked.clear();
                young.machine(victim).start();
                young.run(10_000);
                assertThat(young.leader()).as("a leader without the only copy").isNull();
                survivor.start();
                young.awaitHealth();
                young.checkEveryReplica();
            }
        }
        assertThat(served).as("runs that committed without the third").isBetween(1, runs - 1);
    }

    @Test
    void twoDisksLostAfterTheFirstCommitAreNotTakenForAFounding() {
        for (int micros = 0; micros < FOUNDING_MICROS; micros += 100) {
            Group young = foundedWithThirdCutOffAt(micros);
            if (young.leader() != null) {
                young.commit(1);
                List<Machine> lost = young.machines.subList(0, 2);
                lost.forEach(Machine::destroy);
                young.blocked.clear();
                lost.forEach(Machine::start);
                young.run(3000);
                assertThat(young.machine(0).status().problem()).contains("members [0, 1] of [0, 1, 2] have empty");
                assertThat(young.leader()).isNull();
            }
        }
    }

    @Test
    void damageBesideAFounderThatHasNotJoinedNeedsNoOperator() {
        int noticed = 0;
        for (int seed = 0; seed < 20; seed++) {
            Group young = foundedWithoutThirdJoining(seed);
            Machine victim = young.machine(1);
            victim.losePower();
            victim.disk.corrupt();
            young.machine(0).kill();
            victim.start();
            young.run(1000);
            noticed += victim.status().problem().contains("log") ? 1 : 0;
            young.machine(0).start();
            young.blocked.clear();
            young.awaitHealth();
            young.checkEveryReplica();
        }
        assertThat(noticed)
                .as("runs whose damage was not taken for a torn write")
                .isPositive();
    }

    /** The other two cannot hear each other, so only the first has joined when its log is damaged. */
    @Test
    void damageToTheOnlyFounderThatHasJoinedNeedsNoOperator() {
        damageTheOnlyFounder(true);
        assertThat(damageTheOnlyFounder(false))
                .as("runs whose damage was not taken for a torn write")
                .isPositive();
    }

    /** Returns how often the damage showed. A founder that keeps its mark passes the gate before it can. */
    private static int damageTheOnlyFounder(boolean keepsMark) {
        int noticed = 0;
        for (int seed = 0; seed < 20; seed++) {
            Group young = new Group(seed, 3, 3, LogTuning.TINY);
            young.blocked.addAll(List.of(List.of(1, 2), List.of(2, 1)));
            young.machines.forEach(Machine::start);
            young.run(1000);
            Machine victim = young.machine(0);
            victim.losePower();
            victim.disk.corrupt();
            if (!keepsMark) {
                victim.disk.storage().disk().folder("replica-7").delete("no-term");
            }
            victim.start();
            young.run(1000);
            noticed += victim.status().problem().contains("log") ? 1 : 0;
            young.blocked.clear();
            young.awaitHealth();
            young.checkEveryReplica();
        }
        return noticed;
    }

    @Test
    void anOverrideStartsANewGroupWithoutAFounderThatIsGone() {
        Group young = foundedWithoutThirdJoining(1);
        young.machine(2).destroy();
        assertThat(young.leader()).isNull();
        assertThat(young.machine(1).status().awaited()).containsExactly(2);
        assertThat(young.machine(1).replica.overrideGate()).isTrue();
        young.commit(5);
    }

    private static Group movedToNewcomers(long seed) {
        Group moved = Group.started(seed, 3, LogTuning.TINY);
        moved.machine(3).start();
        moved.machine(4).start();
        moved.commit(5);
        moved.want(List.of(2, 3, 4));
        moved.awaitHealth();
        return moved;
    }

    private static void restartWithEmptyFoundersFirst(Group moved) {
        moved.machines.forEach(Machine::kill);
        List<Machine> founders = moved.machines.subList(0, 3);
        founders.forEach(Machine::destroy);
        founders.forEach(Machine::start);
        moved.run(5000);
        assertThat(moved.leader()).isNull();
        moved.machine(3).start();
        moved.machine(4).start();
    }

    private static Group foundedWithThirdCutOffAt(int micros) {
        Group young = new Group(micros, 3, 3, LogTuning.TINY);
        young.machines.forEach(Machine::start);
        young.timeline.runUntil(micros * 1000L);
        young.isolate(2);
        young.run(3000);
        return young;
    }

    /** The third answers the others, so they pass the gate. It never hears the first's answer, so it does not. */
    private static Group foundedWithoutThirdJoining(long seed) {
        Group young = new Group(seed, 3, 3, LogTuning.TINY);
        young.machine(0).start();
        young.machine(2).start();
        young.run(1000);
        young.machine(2).kill();
        young.machine(1).start();
        young.run(1000);
        young.blocked.add(List.of(0, 2));
        young.machine(2).start();
        young.run(3000);
        assertThat(young.machine(0).status().problem()).contains("first election waits for members [2]");
        assertThat(young.machine(1).status().problem()).contains("first election waits for members [2]");
        return young;
    }

    /** The first's disk is the only one that is lost. The second deleted its copy because its move had ended. */
    private void moveAwayFromSecondAndBack() {
        Machine heir = group.machine(3);
        heir.start();
        SimulatedDisk.Image old = first.disk.copy();
        group.isolate(third.id);
        group.want(List.of(first.id, third.id, heir.id));
        group.await("the move", () -> Set.copyOf(first.status().voters()).equals(Set.copyOf(group.wanted)));
        second.destroy();
        group.commit(5);
        List.of(first, heir).forEach(Machine::kill);
        first.disk.restore(old);
        group.blocked.clear();
        group.want(group.founders);
        List.of(first, second).forEach(Machine::start);
        second.replica.wishes().setLeaving(List.of(heir.id));
    }

    private void awaitHeir(Machine waiter) {
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(waiter.status().awaited()).containsExactly(3);
        group.machine(3).start();
        group.blocked.clear();
        group.checkEveryReplica();
    }

    private void commitWithoutThird() {
        group.isolate(third.id);
        group.commit(5);
    }

    private void forgetfulSecondMeetsThird() {
        first.kill();
        group.blocked.clear();
        second.start();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(second.status().role()).isEqualTo(Role.WAITING);
        first.start();
        group.checkEveryReplica();
    }
}
