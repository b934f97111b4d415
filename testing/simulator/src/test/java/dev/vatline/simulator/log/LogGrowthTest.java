package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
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

    /** Otherwise its size would tell how long ago its replica was rebuilt, and how busy it once was. */
    @Test
    void aSlowLogKeepsLittleMoreThanFollowsItsCheckpoint() {
        LogTuning tuning = new LogTuning(16 << 10, 16 << 10, 512 << 10, 4 << 20, 2 << 10);
        Group group = Group.started(1, 3, tuning);
        group.commit(5000);

        long mostBytes = 0;
        for (int second = 0; second < 1000; second++) {
            group.commit(1);
            group.run(1000);
            for (Machine machine : group.machines) {
                mostBytes = second < 300 ? 0 : Math.max(mostBytes, machine.disk.usedBytes());
            }
        }

        assertThat(mostBytes).isLessThan(tuning.segmentBytes() * 3 / 4);
    }

    /** On a disk that is told of freed blocks, each deletion holds up the syncs of all its logs. */
    @Test
    void aBusyLogWritesOverWhatItsCheckpointsFreeAndDeletesNothing() {
        Group group = Group.started(1, 3, new LogTuning(1 << 20, 256 << 10, 8 << 10, 1 << 20, 2 << 10));
        Machine follower = group.followers().getFirst();
        long mostFiles = 0;

        for (int round = 0; round < 600; round++) {
            group.commit(10);
            group.run(10);
            long files = segmentFiles(follower);
            assertThat(files).as("round %d", round).isBetween(mostFiles, 40L);
            mostFiles = files;
        }

        assertThat(follower.status().checkpointIndex()).isGreaterThan(5000);
    }

    @Test
    void followersKeepTheLogOnlyWhileAMemberIsAway() {
        Group group = Group.started(1, 3, new LogTuning(16 << 10, 16 << 10, 8 << 10, 4 << 20, 2 << 10));
        Machine away = group.followers().getFirst();
        Machine other = group.followers().getLast();
        away.kill();
        group.run(20_000);
        group.commit(1000);
        long keptBytes = other.disk.usedBytes();
        assertThat(keptBytes).isGreaterThan(group.leader().disk.usedBytes() * 3 / 4);

        away.start();
        group.awaitHealth();
        group.run(5000);

        assertThat(other.disk.usedBytes()).isLessThan(keptBytes / 3);
    }

    private static long segmentFiles(Machine machine) {
        return machine.disk.storage().disk().folder("replica-7").list().stream()
                .filter(name -> name.startsWith("log-") || name.equals("reused.draft"))
                .count();
    }

    private static long medianOfQuarter(long[] samples, int quarter) {
        int size = samples.length / 4;
        return Arrays.stream(samples, quarter * size, (quarter + 1) * size)
                .sorted()
                .toArray()[size / 2];
    }
}
