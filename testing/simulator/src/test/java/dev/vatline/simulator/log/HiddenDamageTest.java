package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader finds that its checkpoint is damaged only as it fills a newcomer, when another disk has just been lost. */
final class HiddenDamageTest {
    @Test
    void theThirdReplicaRefillsBoth() {
        for (Group group : withHiddenDamage()) {
            loseSecondDisk(group);

            group.awaitHealth();
            assertThat(group.machine(0).disk.hidesDamage()).isFalse();
            group.checkEveryReplica();
        }
    }

    @Test
    void aThirdThatLacksWhatTheLeaderHadDoesNotLeadWithoutIt() {
        List<Group> groups = withHiddenDamage();
        for (Group group : groups) {
            group.blocked.add(List.of(0, 2));
            group.commit(1);
            loseSecondDisk(group);
            group.blocked.clear();
            group.tap = (link, packet) -> {
                group.blocked.clear();
                if (Packets.decode(packet) instanceof Message.Loan) {
                    group.blocked.add(link);
                }
            };
            group.run(15_000);

            assertThat(group.machines).noneMatch(Machine::hasLostCommits);
        }
        assertThat(groups).as("groups whose third stayed behind").anyMatch(group -> group.leader() == null);
    }

    /** The damaged replica's log has the last commit, and the third replica has the rows before it. */
    @Test
    void aThirdThatIsJustBehindIsBroughtUpToDate() {
        for (Group group : withHiddenDamage()) {
            group.blocked.add(List.of(0, 2));
            group.commit(1);
            loseSecondDisk(group);
            group.blocked.clear();

            group.awaitHealth();
            group.checkEveryReplica();
        }
    }

    /** The third replica led an earlier term, and has entries of it that never committed. */
    @Test
    void aThirdWhoseLogEndsInAnotherBranchIsBroughtUpToDate() {
        for (long seed = 0; seed < 40; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.ledger.valueBytes = 2000;
            group.commit(100);
            Machine deposed = group.leader();
            group.isolate(deposed.id);
            for (int batch = 0; batch < 5; batch++) {
                deposed.write();
            }
            group.await("another leader", () -> group.leader() != null && group.leader() != deposed);
            group.commit(3);
            Machine damaged = group.leader();
            Machine emptied = group.machine(3 - damaged.id - deposed.id);
            emptied.destroy();
            damaged.loseCheckpoint();
            damaged.start();
            emptied.start();
            group.blocked.clear();

            overrideAndCheck(group);
        }
    }

    /** After a restart nothing shows that the damaged disk is not old as well, so it takes an operator. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverrideLosesNothingThatTheDamagedLogHad(boolean doesThirdRestart) {
        for (long seed = 0; seed < 10; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.ledger.valueBytes = 2000;
            group.commit(100);
            group.isolate(2);
            group.commit(30);
            group.machine(1).destroy();
            group.machine(0).loseCheckpoint();
            group.machine(0).start();
            if (doesThirdRestart) {
                group.machine(2).losePower();
                group.machine(2).start();
            }
            group.machine(1).start();
            group.blocked.clear();

            overrideAndCheck(group);
        }
    }

    private static void overrideAndCheck(Group group) {
        group.run(8000);
        assertThat(group.leader()).isNull();
        group.machines.stream().filter(Machine::isUp).forEach(machine -> machine.replica.overrideGate());
        group.awaitHealth();
        group.checkEveryReplica();
    }

    private static void loseSecondDisk(Group group) {
        group.machine(1).destroy();
        group.want(List.of(0, 2, 3));
        group.machine(3).start();
        group.await("the damage", () -> !group.machine(0).is(Role.LEADER));
        group.machine(1).start();
    }

    private static List<Group> withHiddenDamage() {
        List<Group> groups = LongStream.range(0, 30)
                .mapToObj(seed -> {
                    Group group = Group.started(seed, 3, LogTuning.TINY);
                    group.ledger.valueBytes = 2000;
                    group.commit(100);
                    group.run(2000);
                    group.machine(0).disk.corrupt();
                    return group;
                })
                .filter(group -> group.machine(0).disk.hidesDamage())
                .toList();
        assertThat(groups).isNotEmpty();
        return groups;
    }
}
