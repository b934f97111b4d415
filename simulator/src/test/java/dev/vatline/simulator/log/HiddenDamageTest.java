package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus.Role;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void butNotIfItLacksWhatTheLeaderHad() {
        for (Group group : withHiddenDamage()) {
            group.blocked.add(List.of(0, 2));
            group.commit(1);
            loseSecondDisk(group);
            group.blocked.clear();
            group.run(15_000);

            assertThat(group.machines).noneMatch(Machine::hasLostCommits);
        }
    }

    /** The damaged replica's log has the last commit, and the third replica has the rows before it. */
    @Test
    @ExpectedToFail("a log is not used once its own checkpoint is damaged")
    void aThirdThatIsJustBehindIsBroughtUpToDate() {
        Group group = withHiddenDamage().getFirst();
        group.blocked.add(List.of(0, 2));
        group.commit(1);
        loseSecondDisk(group);
        group.blocked.clear();

        group.awaitHealth();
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
