package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.Replica;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Any two syncs commit a batch. Times here are simulated, so they are exact. */
final class AnyTwoSyncsTest {
    private static final long SLOW_NANOS = 300_000_000;

    @Test
    void noReplicasSlowDiskDelaysACommit() {
        for (int slow = 0; slow < 3; slow++) {
            Group group = Group.started(slow, 3, LogTuning.DEFAULT);
            group.commit(50);
            group.machine(slow).disk.delaySyncs(SLOW_NANOS);
            for (int batch = 0; batch < 300; batch++) {
                assertThat(group.commit(1)).isLessThanOrEqualTo(20);
            }
            group.machine(slow).disk.delaySyncs(0);
            group.checkEveryReplica();
        }
    }

    @Test
    void commitsThatTheLeaderLostSurviveAnOldDiskToo() {
        Group group = Group.started(1, 3, LogTuning.DEFAULT);
        SimulatedDisk.Image old = group.machine(1).disk.copy();
        group.machine(0).disk.delaySyncs(SLOW_NANOS);
        assertThat(group.commit(10)).isLessThan(100);
        group.founders.forEach(id -> group.machine(id).losePower());
        group.machine(0).disk.delaySyncs(0);
        group.machine(1).disk.restore(old);
        group.machine(0).start();
        group.machine(1).start();
        group.run(10_000);
        assertThat(group.leader()).isNull();

        group.machine(2).start();
        group.checkEveryReplica();
    }

    @Test
    void aCopyThatWasForgottenBeforeTheOtherWasMadeCommitsNothing() {
        Group group = Group.started(1, 3, LogTuning.DEFAULT);
        Machine lee = group.machine(0);
        Machine fay = group.machine(1);
        Machine gus = group.machine(2);
        group.commit(5);
        group.run(2_000);
        lee.disk.delaySyncs(1_400_000_000);
        group.commit(1);

        SimulatedDisk.Image old = fay.disk.copy();
        group.hold(List.of(lee.id, gus.id), 100_000_000);
        lee.write();
        group.run(20);
        group.blocked.add(List.of(fay.id, lee.id));
        fay.kill();
        fay.disk.restore(old);
        fay.start();
        group.run(20);
        group.blocked.add(List.of(fay.id, gus.id));
        group.run(200);

        group.isolate(gus.id);
        lee.disk.delaySyncs(0);
        lee.disk.failSyncs(true);
        group.await("the write failing", () -> lee.is(Role.FAILED));
        lee.disk.failSyncs(false);
        group.blocked.remove(List.of(fay.id, lee.id));
        group.await("another leader", () -> group.leader() != null);
        assertThat(group.leader().hasLostCommits()).isFalse();
    }

    @Test
    void twoFollowersInOneRegionCommitNothingAlone() {
        Group group = inRegions("east", "west", "west");
        group.machine(0).disk.delaySyncs(SLOW_NANOS);
        assertThat(group.commit(1)).isGreaterThanOrEqualTo(300);
    }

    @Test
    void followersInOtherRegionsReleaseWithoutTheLeadersSync() {
        Group group = inRegions("east", "west", "south");
        group.machine(0).disk.delaySyncs(SLOW_NANOS);
        assertThat(group.commit(20)).isLessThan(150);
        assertThat(group.ledger.releasedElsewhere).isGreaterThan(5);
    }

    @Test
    void aFollowerWithASlowDiskIsGivenNoPacketsToRelease() {
        Group group = inRegions("east", "west", "south");
        group.machine(1).disk.delaySyncs(SLOW_NANOS);
        group.commit(50);
        for (int batch = 0; batch < 200; batch++) {
            group.commit(1);
            assertThat(group.leader().leadership.releaserFor(1)).isEqualTo(Replica.NOBODY);
            assertThat(group.leader().leadership.releaserFor(2)).isEqualTo(2);
        }
    }

    @Test
    void aLeaderKeepsOnlySoMuchInMemoryForItsDisk() {
        Group group = Group.started(1, 3, new LogTuning(16 << 20, 40 << 20, 16 << 20, 128 << 20, 2 << 10));
        group.ledger.valueBytes = 2_000;
        group.followers().forEach(follower -> follower.replica.wishes().retire());
        group.machine(0).disk.delaySyncs(1_400_000_000);
        for (int millis = 0; millis < 1_000; millis++) {
            group.machine(0).write();
            group.run(1);
        }
        assertThat(group.ledger.released())
                .as("batches of about 2 KiB, in 64 KiB")
                .isBetween(10L, 80L);
    }

    @Test
    void aLeaderWhoseCommitsOutrunItsDiskHandsOverUntilThatIsQuickAgain() {
        Group group = Group.started(1, 3, LogTuning.DEFAULT);
        group.founders.forEach(id -> group.machine(id).replica.wishes().setPreferredLeader(0));
        group.machine(0).disk.delaySyncs(SLOW_NANOS);
        for (int millis = 0; millis < 8_000; millis++) {
            group.machines.forEach(Machine::write);
            group.run(1);
        }
        assertThat(group.leaderships).isEqualTo(2);
        assertThat(group.ledger.released()).isGreaterThan(7_900);

        group.machine(0).disk.delaySyncs(0);
        group.await("its return", () -> group.leader() == group.machine(0));
    }

    private static Group inRegions(String... regions) {
        Group group = new Group(1, 3, 3, LogTuning.DEFAULT);
        group.regions = List.of(regions);
        group.machines.forEach(Machine::start);
        group.awaitHealth();
        group.run(2_000);
        return group;
    }
}
