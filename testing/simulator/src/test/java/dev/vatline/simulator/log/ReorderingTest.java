package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A distant follower is behind, the load goes on, and its link never stops losing and reordering packets. */
final class ReorderingTest {
    @ParameterizedTest
    @CsvSource({"50000, 0.01", "50000, 0.2", "5000000, 0.05"})
    void aDistantFollowerCatchesUpThoughPacketsAreLostAndReordered(long jitterNanos, double loss) {
        for (long seed = 0; seed < 3; seed++) {
            Group group = Group.started(seed, 3, LogTuning.TINY);
            group.ledger.valueBytes = 1000;
            group.machine(2).kill();
            group.commit(200);
            group.delayNanos = 40_000_000;
            group.jitterNanos = jitterNanos;
            group.isLossy = link -> link.contains(2);
            group.loss = loss;
            group.duplication = 0.05;
            group.machine(2).start();

            group.await("the follower catch up", () -> {
                group.machines.forEach(Machine::write);
                group.run(15);
                return group.isHealthy();
            });
            group.loss = 0;
            group.checkEveryReplica();
        }
    }
}
