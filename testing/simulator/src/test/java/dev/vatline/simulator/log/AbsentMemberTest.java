package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that stays silent loses its vote, so that the others can restart without it. */
final class AbsentMemberTest {
    private static final int A_FEW_SECONDS = 6_000;

    private final Group group = Group.started(1, 3, LogTuning.TINY);
    private final Machine first = group.machine(0);
    private final Machine second = group.machine(1);
    private final Machine third = group.machine(2);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void withOneDeadTheOthersRestartSinglyAndTogether(int dead) {
        group.commit(20);
        group.machine(dead).destroy();
        group.run(A_FEW_SECONDS);
        List<Machine> living = group.machines.stream().filter(Machine::isUp).toList();
        living.forEach(Machine::losePower);
        living.forEach(Machine::start);
        assertThat(group.commit(1)).isLessThan(1000);
        for (Machine machine : living) {
            machine.kill();
            group.run(A_FEW_SECONDS);
            machine.start();
            assertThat(group.commit(1)).isLessThan(1000);
        }
        group.machine(dead).start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The leader shares its vote with a newcomer, and then the plan changes so that none of the voters is wanted. */
    @Test
    void aLeaderThatIsBeingReplacedHandsOverEvenToAVoterThatMustLeaveToo() {
        Group moving = new Group(1, 3, 7, LogTuning.TINY);
        moving.machines.forEach(Machine::start);
        moving.commit(5);
        Machine leader = moving.machine(0);
        assertThat(moving.leader()).isSameAs(leader);
        moving.want(List.of(1, 2, 3));
        moving.await("the shared vote", () -> leader.status().voters().size() == 4);

        moving.want(List.of(4, 5, 6));

        moving.awaitHealth();
        assertThat(moving.machine(4).status().voters()).containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void besideADeadMemberAnOldOrEmptyDiskIsStillCaught() {
        SimulatedDisk.Image beforeTheDeath = second.disk.copy();
        third.kill();
        group.run(A_FEW_SECONDS);
        SimulatedDisk.Image afterIt = second.disk.copy();
        List<Runnable> harms = List.of(
                () -> second.disk.restore(beforeTheDeath), () -> second.disk.restore(afterIt), second.disk::erase);
        for (Runnable harm : harms) {
            group.commit(20);
            group.isolate(first.id);
            second.kill();
            harm.run();
            second.start();
            third.start();
            group.run(10_000);
            assertThat(group.leader()).isNull();
            third.kill();
            group.blocked.clear();
            group.commit(1);
            group.run(1000);
        }
        third.start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The leader and the returning member commit without the other voter, who must still know whom to ask. */
    @Test
    void aLeaderThatForgetsGivingTheVoteBackStillAsksThatMember() {
        third.kill();
        group.run(A_FEW_SECONDS);
        SimulatedDisk.Image old = first.disk.copy();
        third.start();
        group.stepUntil("a learner", () -> first.status().learners().contains(third.id));
        group.isolate(second.id);
        group.await("its vote", () -> first.status().voters().contains(third.id));
        group.commit(20);
        third.kill();
        first.kill();
        first.disk.restore(old);
        group.blocked.clear();
        first.start();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(first.status().awaited()).containsExactly(third.id);
        third.start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** Such a member could be elected by nobody, so what only it and the leader have must not count as committed. */
    @Test
    void aMemberThatNeverHearsOfItsVoteCommitsNothing() {
        for (int millis = 0; millis < 150; millis += 10) {
            Group growing = Group.started(millis, 3, LogTuning.TINY);
            Machine leader = growing.machine(0);
            growing.machine(2).kill();
            growing.run(A_FEW_SECONDS);
            SimulatedDisk.Image old = leader.disk.copy();
            growing.machine(2).start();
            growing.stepUntil("a learner", () -> leader.status().learners().contains(2));
            growing.isolate(1);
            leader.write();
            growing.run(millis);
            growing.isolate(2);
            growing.run(300);
            List<Machine> all = growing.machines.subList(0, 3);
            all.forEach(Machine::losePower);
            leader.disk.restore(old);
            growing.blocked.clear();
            all.forEach(Machine::start);
            growing.awaitHealth();
            growing.commit(1);
            growing.checkEveryReplica();
        }
    }

    @Test
    void aRestartNeedsNoOperatorAtAnyMomentOfADeadMembersReplacement() {
        for (int millis = 0; millis < 700; millis += 35) {
            Group moving = Group.started(millis, 3, LogTuning.TINY);
            moving.commit(200);
            moving.machine(2).destroy();
            moving.run(A_FEW_SECONDS);
            moving.want(List.of(0, 1, 3));
            moving.machine(3).start();
            moving.run(millis);
            Machine restarted = moving.machine(List.of(0, 1, 3).get(millis % 3));
            restarted.losePower();
            restarted.start();
            moving.awaitHealth();
            moving.checkEveryReplica();
        }
    }

    @Test
    void aRestartDoesNotWaitForANewcomerThatNeverCame() {
        group.want(List.of(0, 1, 3));
        group.run(A_FEW_SECONDS);
        List.of(first, second, third).forEach(Machine::losePower);
        List.of(first, second, third).forEach(Machine::start);
        assertThat(group.commit(1)).isLessThan(1000);
    }

    @Test
    void aMemberThatReturnsVotesAgainWithinASecond() {
        group.isolate(third.id);
        group.run(A_FEW_SECONDS);
        assertThat(first.status().voters()).containsExactly(0, 1);
        assertThat(group.isHealthy()).isFalse();
        group.commit(10);
        group.blocked.clear();
        assertThat(group.await("health", group::isHealthy)).isLessThan(1000);
        assertThat(group.leaderships).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifOneOfTheTwoIsThenLostForGoodAnOverrideResumesServiceAndLosesNothing(boolean didThirdRestart) {
        group.isolate(third.id);
        group.run(A_FEW_SECONDS);
        group.commit(10);
        first.destroy();
        group.blocked.clear();
        if (didThirdRestart) {
            third.kill();
            third.start();
        }
        group.run(A_FEW_SECONDS);
        assertThat(group.leader()).isNull();
        assertThat(second.status().role()).isEqualTo(Role.WAITING);
        assertThat(second.status().awaited()).containsExactly(first.id);

        assertThat(second.replica.overrideGate()).isTrue();
        assertThat(third.replica.overrideGate()).isEqualTo(didThirdRestart);
        group.commit(10);
        group.want(List.of(1, 2, 3));
        group.machine(3).start();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    /** The paused leader still says that it leads, and that the newcomer has no vote. */
    @Test
    void aLeaderThatHasBeenReplacedCannotLetAForgetfulVoterPass() {
        Machine newcomer = group.machine(3);
        first.process.pause();
        group.want(List.of(1, 2, 3));
        newcomer.start();
        group.awaitHealth();
        Machine leader = group.leader();
        Machine behind = leader == second ? third : second;
        group.isolate(behind.id);
        group.commit(5);
        leader.kill();
        newcomer.destroy();
        group.blocked.clear();
        group.blocked.add(List.of(behind.id, first.id));
        newcomer.start();
        group.run(200);
        first.process.resume();
        group.run(10_000);
        assertThat(group.leader()).isNull();
        assertThat(newcomer.status().awaited()).containsExactly(leader.id);
        leader.start();
        group.awaitHealth();
        group.checkEveryReplica();
    }
}
