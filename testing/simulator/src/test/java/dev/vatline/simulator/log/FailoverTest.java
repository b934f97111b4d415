package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times here are simulated, so they are exact. */
final class FailoverTest {
    @Test
    void aFollowerTakesOverWithinOneAndAHalfSeconds() {
        for (int seed = 0; seed < 100; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.commit(20 + seed);
            group.leader().destroy();
            assertThat(group.commit(1)).as("seed %d", seed).isLessThan(1500);
        }
    }

    @Test
    void aClosedConnectionBringsTheElectionForward() {
        for (int seed = 0; seed < 100; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.commit(20);
            Machine leader = group.leader();
            group.followers().forEach(follower -> follower.replica.connectionLost(leader.id));
            leader.kill();
            assertThat(group.commit(1)).as("seed %d", seed).isLessThan(700);
        }
    }

    @Test
    void replicasFortyMillisecondsApartCommitInOneRoundTripAndFailOver() {
        Group group = new Group(1, 3, 3, LogTuning.DEFAULT);
        group.delayNanos = 40_000_000;
        group.machines.forEach(Machine::start);
        group.awaitHealth();
        assertThat(group.commit(1)).isBetween(80L, 85L);
        // One batch starts every 5 ms, and none waits for the one before.
        assertThat(group.commit(100)).isBetween(575L, 585L);
        group.leader().destroy();
        assertThat(group.commit(1)).isLessThan(2000);
    }

    @Test
    void onePercentLossCausesNoFailover() {
        Group group = Group.started(2, 3, LogTuning.DEFAULT);
        group.segmentLoss = 0.01;
        group.commit(10_000);
        group.run(3_600_000);
        assertThat(group.leaderships).isEqualTo(1);
    }

    @Test
    void slowDisksStillElectAndKeepALeader() {
        Group group = new Group(3, 3, 3, LogTuning.DEFAULT);
        group.machines.forEach(machine -> machine.disk.setSyncNanos(900_000_000, 1_200_000_000));
        group.machines.forEach(Machine::start);
        group.commit(1000);
        assertThat(group.leaderships).isEqualTo(1);
    }

    @Test
    void aLeaderWhoseDiskStallsHandsOver() {
        Group group = Group.started(4, 3, LogTuning.DEFAULT);
        Machine stalled = group.leader();
        stalled.disk.setSyncNanos(30_000_000_000L, 30_000_000_000L);
        assertThat(group.commit(1)).isLessThan(100);
        group.run(1900);
        assertThat(group.leader()).isNotNull().isNotSameAs(stalled);
    }

    @Test
    void aLeaderThatIsCutOffReleasesNothing() {
        Group group = Group.started(5, 3, LogTuning.TINY);
        Machine cutOff = group.leader();
        group.isolate(cutOff.id);
        cutOff.write();
        group.run(3000);
        group.blocked.clear();
        group.awaitHealth();
        assertThat(group.ledger.released()).isZero();
        group.checkEveryReplica();
    }

    @Test
    void aPausedLeaderReleasesNothingThatItWritesOnWaking() {
        Group group = Group.started(6, 3, LogTuning.TINY);
        Machine paused = group.leader();
        paused.process.pause();
        group.commit(10);
        paused.process.resume();
        paused.write();
        assertThat(paused.waiting).isEqualTo(1);
        group.run(1000);
        assertThat(paused.waiting).isEqualTo(1);
        assertThat(paused.status().role()).isEqualTo(Role.FOLLOWER);
        group.checkEveryReplica();
    }

    @Test
    void theFirstFounderLeadsFirstAndLeadershipReturnsToThePreferred() {
        Group group = Group.started(7, 3, LogTuning.TINY);
        assertThat(group.leader().id).isZero();
        group.machine(0).kill();
        group.commit(5);
        group.leader().replica.wishes().setPreferredLeader(0);
        group.machine(0).start();
        assertThat(group.await("its return", () -> group.leader() == group.machine(0)))
                .isBetween(1500L, 4000L);
    }

    @Test
    void aRollingRestartPausesCommitsOnlyForMoments() {
        Group group = Group.started(8, 3, LogTuning.TINY);
        for (int id : group.founders) {
            Machine machine = group.machine(id);
            machine.replica.handOver(() -> machine.replica.close(machine::kill));
            while (machine.isUp()) {
                assertThat(group.commit(1)).isLessThan(50);
            }
            assertThat(group.commit(1)).isLessThan(50);
            machine.start();
            group.awaitHealth();
        }
        group.checkEveryReplica();
    }

    @Test
    void aLeaderThatStandsAgainLeadsTheNextTermAtOnce() {
        Group group = Group.started(8, 3, LogTuning.TINY);
        group.commit(20);
        Machine leader = group.leader();
        int term = leader.replica.term();

        group.followers().forEach(follower -> follower.replica.standAgain());
        leader.replica.standAgain();

        assertThat(group.commit(1)).isLessThan(50);
        assertThat(group.leader()).isEqualTo(leader);
        assertThat(leader.replica.term()).isEqualTo(term + 1);
        group.checkEveryReplica();
    }

    @Test
    void losingTheFollowerThatCommitsCountOnCostsOnlyMilliseconds() {
        for (int follower = 1; follower <= 2; follower++) {
            Group group = Group.started(follower, 3, LogTuning.DEFAULT);
            group.commit(23);
            group.machine(follower).destroy();
            assertThat(group.commit(1)).isLessThanOrEqualTo(15);
            assertThat(group.commit(100)).isLessThanOrEqualTo(500);
        }
    }

    @Test
    void aSpareFollowerIsSentAllThatHasGatheredEvenIfThatTakesSeveralPackets() {
        Group group = Group.started(1, 3, new LogTuning(16 << 20, 40 << 20, 16 << 20, 128 << 20, 2 << 10));
        long worstLag = 0;
        for (int millis = 0; millis < 1_000; millis++) {
            group.leader().write();
            group.run(1);
            for (Machine follower : group.followers()) {
                worstLag = Math.max(
                        worstLag,
                        group.leader().status().lastIndex() - follower.status().lastIndex());
            }
        }
        assertThat(worstLag).as("entries, at a little over one a millisecond").isLessThan(75);
    }

    @Test
    void aQuietLogLosesNoTimeToASlowFollower() {
        for (int follower = 0; follower < 2; follower++) {
            Group group = Group.started(1, 3, LogTuning.DEFAULT);
            group.run(1_000);
            group.commit(1);
            group.followers().get(follower).destroy();
            assertThat(group.commit(1)).isLessThanOrEqualTo(5);
        }
    }

    @Test
    void aCommitCostsAboutTwoPacketsAndEachReplicaAtMostOneSync() {
        Group group = Group.started(9, 3, LogTuning.DEFAULT);
        long packets = group.packets;
        List<Long> syncs =
                group.machines.stream().map(machine -> machine.disk.syncs()).toList();
        group.commit(200);
        assertThat(group.packets - packets).isLessThanOrEqualTo(2 * 200 + 60);
        group.machines.forEach(machine ->
                assertThat(machine.disk.syncs() - syncs.get(machine.id)).isLessThanOrEqualTo(201));
    }
}
