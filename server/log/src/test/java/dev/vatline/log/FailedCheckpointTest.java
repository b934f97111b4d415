package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the sync of a write's record fails, RocksDB deletes that write's tables, but the record may stay. */
final class FailedCheckpointTest {
    private static final LogTuning SMALL = new LogTuning(256 << 10, 256 << 10, 128 << 10, 128 << 10, 16 << 10);

    @TempDir
    Path folder;

    @Test
    void aLoneReplicaRepeatsThatWriteFromItsLog() throws IOException {
        Path data = folder.resolve("data");
        Path own = data.resolve("replica-0");
        Path earlier = Files.createDirectory(folder.resolve("earlier"));
        byte[] value = new byte[300_000];
        new Random(1).nextBytes(value);
        try (RealReplica replica = RealReplica.alone(data, SMALL)) {
            replica.commit(rows -> rows.put(new byte[] {1}, value));
            replica.await(status -> status.checkpointIndex() == status.commitIndex());
        }
        long first;
        // With room to spare, the second row stays in the log.
        try (RealReplica replica = RealReplica.alone(data, LogTuning.DEFAULT)) {
            replica.commit(rows -> rows.put(new byte[] {2}, value));
            first = replica.status().checkpointIndex();
        }
        copyLog(own, earlier);
        RealDisk checkpoint = new RealDisk(own.resolve("checkpoint-1"));
        List<String> before = checkpoint.list();
        try (RealReplica replica = RealReplica.alone(data, SMALL)) {
            replica.await(status -> status.checkpointIndex() > first);
        }

        List<String> added = checkpoint.list().stream()
                .filter(name -> name.endsWith(".sst") && !before.contains(name))
                .toList();
        assertThat(added).hasSize(1);
        added.forEach(checkpoint::delete);
        logFiles(own).forEach(new RealDisk(own)::delete);
        copyLog(earlier, own);

        try (RealReplica replica = RealReplica.alone(data, SMALL)) {
            ReplicaStatus status = replica.await(
                    each -> each.role() == Role.LEADER || each.role() == Role.WAITING || each.role() == Role.FAILED);
            assertThat(status.role()).as(status.problem()).isEqualTo(Role.LEADER);
            assertThat(replica.<byte[]>read(rows -> rows.get(new byte[] {1}))).isEqualTo(value);
            assertThat(replica.<byte[]>read(rows -> rows.get(new byte[] {2}))).isEqualTo(value);
        }
    }

    private static void copyLog(Path from, Path to) throws IOException {
        for (String name : logFiles(from)) {
            Files.copy(from.resolve(name), to.resolve(name));
        }
    }

    private static List<String> logFiles(Path replica) {
        return new RealDisk(replica)
                .list().stream().filter(name -> !name.startsWith("checkpoint-")).toList();
    }
}
