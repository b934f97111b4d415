package dev.vatline.bench.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.file.LogFiles;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageTest {
    @Test
    void aLogIsDamagedWhereItWillBeRead(@TempDir Path data) throws IOException {
        Path replica = Files.createDirectory(data.resolve("replica-4"));
        LogFiles.begin(RealDisk.at(replica), 4, 1, LogPosition.ORIGIN, 77);
        Path spare = replica.resolve("log-1-1");
        Path newest = replica.resolve("log-1-2");
        byte[] live = Files.readAllBytes(spare);
        byte[] reused = Arrays.copyOf(live, 100 * live.length);
        Arrays.fill(reused, live.length, reused.length, (byte) 7);

        for (int seed = 0; seed < 50; seed++) {
            Files.write(spare, reused);
            Files.write(newest, reused);
            Damage.inflict(data, Damage.Target.LOG, new SplittableRandom(seed));

            assertThat(spare).hasBinaryContent(reused);
            assertThat(Arrays.mismatch(Files.readAllBytes(newest), reused)).isBetween(0, live.length - 1);
        }
    }

    @Test
    void damageToAnyFileReachesAnOlderSegment(@TempDir Path data) throws IOException {
        Path replica = Files.createDirectory(data.resolve("replica-4"));
        LogFiles.begin(RealDisk.at(replica), 4, 1, LogPosition.ORIGIN, 77);
        Path older = replica.resolve("log-1-1");
        byte[] whole = Files.readAllBytes(older);

        for (int seed = 0; seed < 20; seed++) {
            Files.write(replica.resolve("log-1-2"), whole);
            Damage.inflict(data, Damage.Target.ANY, new SplittableRandom(seed));
        }

        assertThat(Files.readAllBytes(older)).isNotEqualTo(whole);
    }
}
