package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.platform.disk.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only founder that has joined finds its log damaged, and the others have restarted since they heard that it was new. */
final class DamagedFounderTest {
    private final Group group = new Group(1, 3, 3, LogTuning.TINY);

    @Test
    void theKeepersWordThatTheGroupIsNewOpensTheGate() {
        damageTheFirstToJoin(false);
        assertWaits();
        group.machines.forEach(machine -> machine.replica.wishes().setMajorityMayFound(true));

        group.awaitHealth();
        group.checkEveryReplica();
    }

    @Test
    void aDamagedFounderNeedsNoOperatorWithoutTheKeepersWord() {
        damageTheFirstToJoin(true);

        group.awaitHealth();
        group.checkEveryReplica();
    }

    @Test
    void aFounderThatHasHadATermIsNotTakenForNew() {
        group.machines.forEach(Machine::start);
        group.commit(1);
        group.machines.forEach(Machine::losePower);
        truncateLog(group.machine(0));
        group.machine(1).destroy();
        group.machine(2).destroy();
        group.machines.forEach(Machine::start);

        assertWaits();
    }

    /** Two nodes have heard nothing from the keepers since the group was new. One of them has seen it commit. */
    @Test
    void aWordThatIsOutOfDateDoesNotFoundTheGroupAgain() {
        Machine second = group.machine(1);
        group.isolate(2);
        group.machines.forEach(Machine::start);
        group.machines.forEach(machine -> machine.replica.wishes().setMajorityMayFound(true));
        group.commit(1);
        group.run(5000);
        group.isolate(0);
        group.run(5000);
        assertThat(second.status().awaited()).containsExactly(0);

        second.disk.failSyncs(true);
        second.replica.skipTerms(0);
        group.run(100);
        second.disk.failSyncs(false);
        truncateLog(second);
        group.blocked.removeAll(List.of(List.of(1, 2), List.of(2, 1)));
        group.run(10_000);
        assertThat(group.machines).noneMatch(Machine::hasLostCommits);

        group.blocked.clear();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    private static void truncateLog(Machine machine) {
        Disk folder = machine.disk.storage().disk().folder("replica-7");
        try (Disk.File file = folder.open("log-1-1")) {
            file.truncate(3);
        }
    }

    /** @param keepsMark if not, it also loses the file which shows that it never had a term */
    private void damageTheFirstToJoin(boolean keepsMark) {
        group.blocked.addAll(List.of(List.of(1, 2), List.of(2, 1)));
        group.machines.forEach(Machine::start);
        group.run(1000);
        group.machines.forEach(Machine::losePower);
        truncateLog(group.machine(0));
        if (!keepsMark) {
            group.machine(0).disk.storage().disk().folder("replica-7").delete("no-term");
        }
        group.blocked.clear();
        group.machines.forEach(Machine::start);
    }

    private void assertWaits() {
        group.run(3000);
        assertThat(group.machine(1).status().problem())
                .contains("members [0, 1, 2] of [0, 1, 2] have empty or damaged");
    }
}
