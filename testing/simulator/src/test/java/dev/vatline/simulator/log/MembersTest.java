package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Leadership;
import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas that join, leave and fall behind. */
final class MembersTest {
    @Test
    void aDeadReplicaIsReplacedUnderLoad() {
        Group group = Group.started(1, 3, LogTuning.TINY);
        group.commit(500);
        group.machine(2).destroy();
        group.want(List.of(0, 1, 3));
        group.machine(3).start();
        commitUntilHealthy(group, 20);
        group.checkEveryReplica();
    }

    @Test
    void aMemberGetsItsVoteBackUnderLoadWhenEveryDiskIsSlow() {
        Group group = Group.started(1, 3, LogTuning.DEFAULT);
        Machine absent = group.followers().getFirst();
        group.isolate(absent.id);
        group.await("two voters", () -> group.leader().status().voters().size() == 2);
        group.machines.forEach(machine -> machine.disk.setSyncNanos(600_000_000, 800_000_000));
        writeUntil(group, () -> group.ledger.released() > 50);

        group.blocked.clear();
        writeUntil(group, group::isHealthy);
    }

    @Test
    void followersThatHoldUpEveryCommitHaveNotCaughtUp() {
        Group group = Group.started(1, 3, LogTuning.DEFAULT);
        group.commit(10);
        group.followers().forEach(machine -> machine.disk.setSyncNanos(5_000_000_000L, 5_000_000_000L));
        group.leader().write();
        group.run(1200);
        assertThat(group.leader().status().followers()).hasSize(2).noneMatch(ReplicaStatus.Follower::isCaughtUp);
    }

    @Test
    void theLeaderIsDrainedAndLaterReturns() {
        Group group = Group.started(2, 3, LogTuning.TINY);
        group.want(List.of(1, 2, 3));
        group.machine(3).start();
        commitUntilHealthy(group, 100);
        Machine drained = group.machine(0);
        drained.replica.destroy(0, drained::kill);
        group.commit(10);
        assertThat(drained.disk.usedBytes()).isZero();
        group.want(List.of(0, 1, 2));
        drained.start();
        commitUntilHealthy(group, 100);
        group.checkEveryReplica();
    }

    /** With one region lost and the leader moving, two of the three voters are in its region. */
    @Test
    void nothingCommitsInOneRegionAlone() {
        Group group = Group.started(4, 3, LogTuning.TINY);
        group.regions = List.of("east", "west", "south", "east", "west");
        group.machine(2).destroy();
        group.run(5000);
        group.want(List.of(3, 1, 2));
        group.machine(3).start();
        group.await(
                "the newcomer's vote", () -> group.leader().status().voters().equals(List.of(0, 1, 3)));
        group.commit(10);

        group.isolate(1);
        long released = group.ledger.released();
        for (int second = 0; second < 10; second++) {
            group.machines.forEach(Machine::write);
            group.run(1000);
        }
        assertThat(group.ledger.released()).isEqualTo(released);

        group.blocked.clear();
        group.commit(10);
    }

    /** The leader is in the east. Its own replica moves, or the one in the west, or both. */
    @ParameterizedTest
    @CsvSource({"3, 1", "0, 4", "3, 4"})
    void anyRegionMayBeLostAtAnyMomentOfAMove(int east, int west) {
        for (int millis = 0; millis < 1000; millis += 50) {
            for (String lost : List.of("east", "west", "south")) {
                Group group = Group.started(millis, 3, LogTuning.TINY);
                group.regions = List.of("east", "west", "south", "east", "west");
                group.machine(3).start();
                group.machine(4).start();
                group.want(List.of(east, west, 2));
                group.run(millis);
                group.commit(1);

                group.machines.stream()
                        .filter(machine -> group.regions.get(machine.id).equals(lost))
                        .forEach(Machine::destroy);

                assertThat(group.commit(5)).isLessThan(3000);
            }
        }
    }

    @Test
    void aLoneReplicaMovesAndThenGrowsToThree() {
        Group group = Group.started(3, 1, LogTuning.TINY);
        group.commit(200);
        group.want(List.of(1));
        group.machine(1).start();
        commitUntilHealthy(group, 100);
        group.machine(0).destroy();
        group.machine(1).losePower();
        group.machine(1).start();
        group.commit(10);
        group.want(List.of(0, 1, 2));
        group.machine(0).start();
        group.machine(2).start();
        commitUntilHealthy(group, 100);
        group.checkEveryReplica();
    }

    @Test
    void aSnapshotCrossesALossyNetworkWhileCommitsGoOn() {
        Group group = Group.started(4, 3, LogTuning.TINY);
        group.ledger.valueBytes = 4000;
        group.machine(2).destroy();
        group.commit(300);
        group.isLossy = link -> link.contains(2);
        group.loss = 0.05;
        group.duplication = 0.05;
        group.machine(2).start();
        commitUntil(group, 20, () -> group.machine(2).status().checkpointIndex() > 300);
        commitUntilHealthy(group, 20);
        assertThat(group.largestPacket).isLessThan(3L * LogTuning.TINY.partBytes());
        group.checkEveryReplica();
    }

    @Test
    void aReplicaIsRebuiltWhileEveryLinkStaysLossy() {
        for (int seed = 1; seed <= 5; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.ledger.valueBytes = 4000;
            group.machine(2).destroy();
            group.commit(300);
            group.loss = 0.05;
            group.duplication = 0.05;
            group.machine(2).start();
            commitUntil(group, 1000, () -> group.machine(2).status().checkpointIndex() > 300);
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    @Test
    void aBatchWithMorePartsThanMayBePendingIsAllOrNothing() {
        for (int millis = 1; millis < 120; millis += 9) {
            Group group = Group.started(millis, 3, LogTuning.TINY);
            Machine leader = group.leader();
            leader.leadership.rows().put(new byte[] {9, 1}, new byte[2 << 20]);
            leader.leadership.rows().put(new byte[] {9, 2}, new byte[1]);
            AtomicBoolean committed = new AtomicBoolean();
            leader.leadership.commit(() -> committed.set(true));
            group.run(millis);
            leader.destroy();
            group.commit(2);
            int rows = group.leader()
                    .leadership
                    .rows()
                    .scan(new byte[] {9}, new byte[] {10}, 9, false)
                    .size();
            assertThat(rows).isIn(committed.get() ? List.of(2) : List.of(0, 2));
        }
    }

    /** In parts of the usual size, the whole backlog takes only five writes. */
    @ParameterizedTest
    @CsvSource({"262144, 5", "1024, 11"})
    void aReplicaCanCrashWhileItTakesInALongBacklog(int partBytes, int leastWrites) {
        LogTuning usual = LogTuning.DEFAULT;
        LogTuning tuning = new LogTuning(
                usual.overlayBytes(), usual.checkpointBytes(), usual.segmentBytes(), usual.retainedBytes(), partBytes);
        for (int write = 1; write < 12; write++) {
            Group group = Group.started(write, 3, tuning);
            Machine behind = group.machine(2);
            behind.kill();
            Leadership leadership = group.leader().leadership;
            for (int batch = 0; batch < 12_000; batch++) {
                leadership.rows().put(new byte[] {9}, new byte[] {(byte) batch});
                leadership.commit(() -> {});
                group.run(batch % 100 == 0 ? 5 : 0);
            }
            behind.start();
            behind.disk.setSyncNanos(20_000_000, 20_000_000);
            group.await("the gate", () -> behind.status().lastIndex() > 0);
            behind.disk.crashAtWrite(write, behind::kill);
            group.run(1000);
            assertThat(group.leader().status().lastIndex()).isGreaterThan(12_000);
            if (write <= leastWrites) {
                assertThat(behind.isUp()).as("up after write %d", write).isFalse();
            }
            behind.disk.cancelCrash();
            behind.kill();
            behind.start();
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    @Test
    void diskUseFollowsLiveRowsEvenWithAReplicaDown() {
        Group group = Group.started(5, 3, LogTuning.TINY);
        group.machine(2).kill();
        group.run(10_000);
        group.commit(5000);
        group.run(1000);
        assertThat(group.machine(0).disk.usedBytes()).isLessThan(100_000);
        assertThat(group.machine(1).disk.usedBytes()).isLessThan(100_000);
    }

    /** The old leader's uncommitted removal lets it win with two of three, so two of four must not commit. */
    @Test
    void twoOfFourVotersCommitNothing() {
        for (int seed = 1; seed <= 10; seed++) {
            Group group = Group.started(seed, 3, LogTuning.DEFAULT);
            group.commit(20);
            Machine old = group.leader();
            group.want(List.of(0, 1, 3));
            group.machine(3).start();
            group.stepUntil("four voters", () -> old.status().voters().size() == 4);
            group.commit(2);
            group.run(5);
            group.isolate(old.id);
            Supplier<Optional<Machine>> winner = () -> group.machines.stream()
                    .filter(machine -> machine != old && machine.isUp() && machine.replica.leader() == machine.id)
                    .findAny();
            group.stepUntil("an election", () -> winner.get().isPresent());
            Machine rival = winner.get().orElseThrow();
            int turncoat = rival.id == 1 ? 3 : 1;
            group.isolate(turncoat);
            group.blocked.removeAll(List.of(List.of(old.id, turncoat), List.of(turncoat, old.id)));
            for (int round = 0; round < 500; round++) {
                rival.write();
                old.write();
                group.run(10);
            }
            group.blocked.clear();
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    /** The member that has left would be brought back, and would delete its copy on hearing the newer map. */
    @Test
    void aLeaderWithAnOldMapDoesNotUndoAMove() {
        Group group = Group.started(1, 3, LogTuning.TINY);
        Machine stale = group.machine(1);
        group.machine(3).start();
        group.want(List.of(0, 1, 3));
        List.of(stale, group.machine(2)).forEach(machine -> {
            machine.replica.wishes().setMembers(group.founders);
            machine.replica.wishes().setMapVersion(0);
        });
        group.awaitHealth();
        group.machine(0).replica.wishes().setPreferredLeader(stale.id);
        group.await("the handover", () -> group.leader() == stale);
        group.run(5000);
        assertThat(stale.status().voters()).containsExactly(0, 1, 3);

        group.want(List.of(1, 2, 3));
        group.awaitHealth();
    }

    /** Does not wait for one batch to commit before it writes the next. */
    private static void writeUntil(Group group, BooleanSupplier isDone) {
        for (int writes = 0; !isDone.getAsBoolean(); writes++) {
            assertThat(writes).as("writes while waiting for\n%s", group).isLessThan(1200);
            group.machines.forEach(Machine::write);
            group.run(50);
        }
    }

    private static void commitUntilHealthy(Group group, long longestPauseMillis) {
        commitUntil(group, longestPauseMillis, group::isHealthy);
    }

    private static void commitUntil(Group group, long longestPauseMillis, BooleanSupplier isDone) {
        for (int commits = 0; !isDone.getAsBoolean(); commits++) {
            assertThat(commits).as("commits while waiting for\n%s", group).isLessThan(5000);
            assertThat(group.commit(1)).isLessThanOrEqualTo(longestPauseMillis);
        }
    }
}
