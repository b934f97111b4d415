package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs swing as they are trimmed and rebuilt, so only many lives of a segment show whether they level off. */
class LogGrowthTest {
    private static final int ROUNDS = 400;

    /** The default sizes, in KiB where they have MiB. */
    private static final LogTuning SMALL = new LogTuning(16 << 10, 40 << 10, 16 << 10, 128 << 10, 2 << 10);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void disksLevelOffUnderSteadyWritesWhileFollowersAreKilledAndWiped(long seed) {
        Group group = Group.started(seed, 3, SMALL);
        long[] usedBytes = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            if (round % 5 == 0) {
                Machine victim = group.followers().get(group.random.nextInt(2));
                if (round % 10 == 0) {
                    victim.destroy();
                } else {
                    victim.kill();
                }
                group.commit(10);
                victim.start();
                group.awaitHealth();
            }
            group.commit(20);
            usedBytes[round] =
                    group.machines.stream().mapToLong(it -> it.disk.usedBytes()).sum();
        }

        assertThat(medianOfQuarter(usedBytes, 3)).isLessThan(medianOfQuarter(usedBytes, 1) * 11 / 10);
    }

    private static long medianOfQuarter(long[] samples, int quarter) {
        int size = samples.length / 4;
        return Arrays.stream(samples, quarter * size, (quarter + 1) * size)
                .sorted()
                .toArray()[size / 2];
    }
}
