package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two founders start a group without the third, and the follower's disk stalls just after its vote. */
final class SlowFounderTest {
    private static final long STALL_NANOS = Duration.ofSeconds(8).toNanos();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDiskThatIsLostAfterTheFirstCommitNeedsNoOperator(long seed) {
        Group group = new Group(seed, 3, 3, LogTuning.TINY);
        List<Machine> founders = List.of(group.machine(0), group.machine(1));
        founders.forEach(Machine::start);
        founders.forEach(machine -> machine.replica.wishes().setMajorityMayFound(true));
        group.stepUntil("an election", () -> founders.stream().anyMatch(SlowFounderTest::isElected));
        Machine follower = founders.get(isElected(founders.getFirst()) ? 1 : 0);
        follower.disk.setSyncNanos(STALL_NANOS, STALL_NANOS);
        group.run(2000);
        follower.disk.setSyncNanos(1_000_000, 1_000_000);
        group.commit(1);
        founders.forEach(machine -> machine.replica.wishes().setMajorityMayFound(false));

        follower.destroy();
        follower.start();
        group.machine(2).start();

        group.awaitHealth();
        assertThat(group.machines).noneMatch(Machine::hasLostCommits);
        group.checkEveryReplica();
    }

    private static boolean isElected(Machine machine) {
        return machine.replica.leader() == machine.id;
    }
}
