package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.platform.disk.Disk;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskFaultsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void powerCanFailBeforeAnyWrite(int replicas) {
        for (int write = 1; write < 400; write++) {
            Group group = Group.started(write, replicas, LogTuning.TINY);
            Machine leader = group.leader();
            leader.disk.crashAtWrite(
                    write, () -> group.founders.forEach(id -> group.machine(id).losePower()));
            group.await("the crash", () -> {
                leader.write();
                return !leader.isUp();
            });
            group.founders.forEach(id -> group.machine(id).start());
            group.commit(3);
            assertThat(group.founders).noneMatch(id -> group.machine(id).is(Role.FAILED));
            group.awaitHealth();
            Disk disk = leader.disk.storage().disk();
            assertThat(disk.folder(disk.list().getFirst()).list())
                    .as("what a crash at write %d leaves", write)
                    .allMatch(name -> name.matches("(log|checkpoint)-[0-9-]+|synced"));
        }
    }

    @Test
    void aLoneReplicaNeverTakesDamageForATornTail() {
        int refusals = 0;
        for (int seed = 0; seed < 200; seed++) {
            Group group = Group.started(seed, 1, LogTuning.DEFAULT);
            Machine machine = group.leader();
            group.commit(30);
            group.run(3000);
            machine.kill();
            flipBit(machine, group.random);
            machine.start();
            group.run(3000);
            // Only the empty frame at the very end can be damaged harmlessly, and then the ledger has checked the rows.
            if (machine.is(Role.WAITING)) {
                assertThat(machine.status().problem()).containsAnyOf("is damaged after byte", "no readable part");
                refusals++;
            } else {
                group.commit(1);
            }
        }
        assertThat(refusals).isGreaterThan(190);
    }

    @Test
    void aLoneReplicaReportsDamageToItsLastConfirmedWrite() {
        assertDamageToTheLastWriteIsReported(Machine::kill);
    }

    @Test
    void aLoneReplicaReportsDamageAfterAPowerCut() {
        assertDamageToTheLastWriteIsReported(Machine::losePower);
    }

    private static void assertDamageToTheLastWriteIsReported(Consumer<Machine> stop) {
        for (int seed = 0; seed < 60; seed++) {
            Group group = Group.started(seed, 1, seed % 2 == 0 ? LogTuning.DEFAULT : LogTuning.TINY);
            Machine machine = group.leader();
            group.commit(1 + 3 * seed);
            stop.accept(machine);
            machine.disk.misreadLastWrite();
            machine.start();
            group.run(3000);
            assertThat(machine.status().problem()).containsAnyOf("is damaged after byte", "no readable part");
            machine.disk.readRightly();
            group.await("a leader", () -> group.leader() != null);
            assertThat(machine.hasLostCommits()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneReplicaReportsALogThatIsCutShortOrMissing(boolean isMissing) {
        Group group = Group.started(1, 1, LogTuning.DEFAULT);
        Machine machine = group.leader();
        group.commit(30);
        group.run(3000);
        long bytes = machine.status().logBytes();
        machine.losePower();
        Disk folder = machine.disk.storage().disk().folder("replica-7");
        try (Disk.File file = folder.open("log-1-1")) {
            file.truncate(bytes / 2);
        }
        if (isMissing) {
            folder.delete("log-1-1");
        }
        machine.start();
        group.run(3000);
        assertThat(machine.status().problem()).contains(isMissing ? "files are missing" : "is damaged after byte");
    }

    @Test
    void aLoneReplicaWhoseFolderVanishesWhileItRunsDoesNotFoundItsGroupAgain() {
        Group group = Group.started(1, 1, LogTuning.DEFAULT);
        Machine machine = group.leader();
        group.commit(30);
        machine.disk.failSyncs(true);
        machine.leadership.confirm(() -> {});
        group.run(100);
        machine.disk.failSyncs(false);
        machine.disk.storage().disk().delete("replica-7");
        group.run(3000);

        assertThat(machine.status().role()).isEqualTo(Role.WAITING);
    }

    @Test
    void aBadSectorIsDamageEvenIfItHeldOnlyZeros() {
        for (int seed = 0; seed < 20; seed++) {
            Group group = Group.started(seed, 1, LogTuning.DEFAULT);
            Machine machine = group.leader();
            machine.leadership.rows().put(new byte[] {9}, new byte[20_000]);
            group.commit(1);
            machine.kill();
            machine.disk.misreadLastWrite();
            machine.start();
            group.run(3000);
            assertThat(machine.status().role()).isIn(Role.LEADER, Role.WAITING);
        }
    }

    @Test
    void aSnapshotThatLosesItsLastTableIsNotTakenForAWholeOne() {
        for (int seed = 0; seed < 30; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.ledger.valueBytes = 2000;
            Machine follower = group.followers().getFirst();
            group.commit(100);
            follower.destroy();
            follower.start();
            group.awaitHealth();
            follower.losePower();
            follower.disk.corrupt();
            follower.start();
            group.run(1000);
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    @Test
    void failedUnlinksHarmNoCheckpoint() {
        Group group = Group.started(1, 1, LogTuning.TINY);
        group.leader().disk.failUnlinks(true);
        for (int round = 0; round < 30; round++) {
            group.commit(20);
        }
        assertThat(group.machine(0).disk.hidesDamage()).isFalse();
    }

    @Test
    void aLoneReplicaGoesOnFromBeforeTheDamageOnlyWhenToldTo() {
        Group group = Group.started(1, 1, LogTuning.DEFAULT);
        Machine machine = group.leader();
        group.commit(30);
        machine.kill();
        flipBit(machine, group.random);
        machine.start();
        group.run(3000);
        group.ledger.acceptLoss();
        assertThat(machine.replica.overrideGate()).isTrue();
        group.commit(3);
        machine.losePower();
        machine.start();
        assertThat(group.commit(3)).isLessThan(500);
        assertThat(machine.disk.storage().disk().folder("replica-7").list())
                .anyMatch(name -> name.matches("damaged-.*-log-1-1"));
    }

    @Test
    void damageAnywhereIsRepairedFromAPeer() {
        for (int seed = 0; seed < 100; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.commit(100 + seed);
            Machine damaged = group.machine(seed % 3);
            damaged.kill();
            assertThat(damaged.disk.corrupt()).isTrue();
            damaged.start();
            group.run(1000);
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void fullDisksStopCommitsUntilThereIsRoom(int replicas) {
        Group group = Group.started(2, replicas, LogTuning.TINY);
        group.commit(50);
        group.machines.forEach(machine -> machine.disk.setFull(true));
        keepWriting(group);
        long released = group.ledger.released();
        keepWriting(group);
        assertThat(group.ledger.released()).isEqualTo(released);
        assertThat(group.toString()).contains("role=FAILED, problem=No space left on device");
        group.machines.forEach(machine -> machine.disk.setFull(false));
        assertThat(group.commit(1)).isLessThan(2000);
        group.checkEveryReplica();
    }

    @Test
    void aFailedSyncAcknowledgesNothingAndIsNotTrustedLater() {
        for (int seed = 0; seed < 50; seed++) {
            Group group = Group.started(seed, 1, LogTuning.TINY);
            Machine machine = group.leader();
            group.commit(5);
            machine.disk.failSyncs(true);
            keepWriting(group);
            assertThat(group.ledger.released()).isEqualTo(5);
            machine.disk.failSyncs(false);
            group.commit(5);
            machine.losePower();
            machine.start();
            group.commit(1);
        }
    }

    @Test
    void aReplicaWhoseDiskRecoversDoesNotWaitForADeadPeer() {
        Group group = Group.started(3, 3, LogTuning.TINY);
        group.machine(2).destroy();
        group.machine(1).disk.failSyncs(true);
        keepWriting(group);
        assertThat(group.ledger.released()).isZero();
        group.machine(1).disk.failSyncs(false);
        assertThat(group.commit(1)).isLessThan(2000);
    }

    @Test
    void damageThatComesWhileAReplicaWaitsAtTheGateIsNoticed() {
        for (int seed = 0; seed < 30; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.commit(150);
            Machine victim = group.machine(1);
            victim.losePower();
            group.isolate(victim.id);
            victim.start();
            group.run(100);
            victim.disk.corrupt();
            group.blocked.clear();
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    private static void keepWriting(Group group) {
        for (int step = 0; step < 100; step++) {
            group.machines.forEach(Machine::write);
            group.run(30);
        }
    }

    private static void flipBit(Machine machine, RandomGenerator random) {
        try (Disk.File file = machine.disk.storage().disk().folder("replica-7").open("log-1-1")) {
            byte[] bytes = file.read(0, (int) file.size());
            bytes[random.nextInt((int) machine.status().logBytes())] ^= 4;
            file.write(0, bytes, bytes.length);
            file.sync();
        }
    }
}
