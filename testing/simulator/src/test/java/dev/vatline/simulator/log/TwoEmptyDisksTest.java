package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two empty disks wait for an operator, whatever the third replica believes. */
final class TwoEmptyDisksTest {
    private final Group group = Group.started(1, 3, LogTuning.TINY);

    @Test
    void aLeaderThatWasReplacedWhileItsMachineWasFrozenDoesNotOpenTheGate() {
        group.machine(0).process.pause();
        group.isolate(0);
        group.run(10_000);
        group.commit(20);

        loseDisks(1, 2);
        group.blocked.clear();
        group.machine(0).process.resume();
        assertThatNobodyServesWithoutTheCommits();
    }

    @Test
    void aLearnerCountsThoughTheThirdNeverHeardOfItsPromotion() {
        group.isolate(2);
        group.run(5000);
        group.blocked.clear();
        group.stepUntil("a learner", () -> group.machine(0).status().learners().contains(2));
        group.isolate(1);
        group.run(1000);
        group.commit(20);

        loseDisks(0, 2);
        group.run(2000);
        group.blocked.clear();
        assertThatNobodyServesWithoutTheCommits();
    }

    private void loseDisks(int one, int other) {
        List<Machine> lost = List.of(group.machine(one), group.machine(other));
        lost.forEach(Machine::destroy);
        lost.forEach(Machine::start);
    }

    private void assertThatNobodyServesWithoutTheCommits() {
        group.run(10_000);
        assertThat(group.machines.stream().filter(Machine::hasLostCommits).map(machine -> machine.id))
                .as("leaders that lack confirmed commits")
                .isEmpty();
    }
}
