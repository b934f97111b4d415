package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the simulator cannot show: real files and RocksDB. */
final class RealDiskTest {
    private static final LogTuning SMALL = new LogTuning(256 << 10, 256 << 10, 128 << 10, 128 << 10, 16 << 10);

    @TempDir
    Path folder;

    private final Map<Integer, RealReplica> running = new java.util.concurrent.ConcurrentHashMap<>();
    private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    private final Random random = new Random(1);

    @AfterEach
    void stop() {
        running.values().forEach(RealReplica::close);
    }

    @Test
    void aVolumeIsAsFullAsDfSays() throws IOException {
        RealDisk disk = new RealDisk(folder);
        try (var df = new ProcessBuilder("df", "-P", folder.toString()).start().inputReader()) {
            double percent = Double.parseDouble(df.lines().toList().getLast().replaceAll(".* (\\d+)%.*", "$1"));
            assertThat(100 - 100.0 * disk.freeBytes() / disk.totalBytes()).isBetween(percent - 2, percent + 2);
        }
    }

    @Test
    void rowsSurviveCheckpointsAndRestarts() {
        for (int round = 0; round < 3; round++) {
            try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
                check(replica);
                write(replica, 60);
                check(replica);
                replica.await(status -> status.logBytes() < 1 << 20 && status.checkpointIndex() > 30);
            }
        }
    }

    @Test
    void aRowOfSixtyFourMebibytesIsKept() {
        byte[] value = new byte[64 << 20];
        random.nextBytes(value);
        try (RealReplica replica = RealReplica.alone(folder, LogTuning.DEFAULT)) {
            replica.commit(rows -> rows.put(new byte[] {1}, value));
        }
        try (RealReplica replica = RealReplica.alone(folder, LogTuning.DEFAULT)) {
            replica.await(status -> status.checkpointIndex() > 256);
            assertThat(Arrays.equals(replica.read(rows -> rows.get(new byte[] {1})), value))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT", "log-"})
    void aDamagedFileIsRepairedFromAPeer(String kind) throws IOException {
        IntStream.range(0, 3).forEach(this::start);
        write(leader(), 80);
        running.get(2).await(status -> status.checkpointIndex() > 30);
        running.remove(2).close();
        damage(folder.resolve("2/replica-0"), kind);
        start(2);
        running.values()
                .forEach(each -> each.loop.execute(() -> each.replica.wishes().setPreferredLeader(2)));
        check(running.get(2));
    }

    @Test
    void aLoneReplicaWithADamagedCheckpointSaysSoAndKeepsItsFiles() throws IOException {
        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            write(replica, 60);
        }
        damage(folder.resolve("replica-0"), ".sst");
        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            assertThat(replica.await(status -> status.role() == ReplicaStatus.Role.WAITING)
                            .problem())
                    .contains("restored from a backup");
            assertThat(replica.call(replica.replica::overrideGate)).isFalse();
        }
        assertThat(folder.resolve("replica-0/checkpoint-1")).isNotEmptyDirectory();
    }

    /** Its last record is that of a new table, or of a compaction. */
    @ParameterizedTest
    @ValueSource(ints = {30, 45, 60, 80})
    void aManifestThatIsOneByteShortCostsNoTable(int batches) throws IOException {
        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            write(replica, batches);
            replica.await(status -> status.checkpointIndex() > 1 && status.logBytes() < 400 << 10);
        }
        Path checkpoint = folder.resolve("replica-0/checkpoint-1");
        Path manifest = checkpoint.resolve(
                Files.readString(checkpoint.resolve("CURRENT")).strip());
        byte[] whole = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(whole, whole.length - 1));
        List<String> files = new RealDisk(checkpoint).list();

        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            if (replica.await(status -> status.role() == Role.LEADER || status.role() == Role.WAITING)
                            .role()
                    == Role.WAITING) {
                assertThat(replica.call(replica.replica::overrideGate)).isFalse();
                assertThat(new RealDisk(checkpoint).list()).isEqualTo(files);
                Files.write(manifest, whole);
            }
        }
        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            check(replica);
        }
    }

    @Test
    void aReplicaThatFillsItsVolumeGivesBackItsDraftAndGoesOnWhenThereIsRoom() throws IOException {
        LogTuning tuning = new LogTuning(8 << 20, 8 << 20, 1 << 20, 1 << 20, 16 << 10);
        try (Volume volume = Volume.mount(folder, "size=32m")) {
            Path filler = Files.write(volume.path().resolve("filler"), new byte[23 << 20]);
            byte[] value = new byte[100_000];
            random.nextBytes(value);
            try (RealReplica replica = RealReplica.alone(folder, tuning)) {
                Leadership leadership = replica.leadership();
                // Enough for a checkpoint, in one commit that fits in the log.
                replica.loop.execute(() -> {
                    IntStream.range(0, 84).forEach(row -> leadership.rows().put(new byte[] {1, (byte) row}, value));
                    leadership.commit(() -> {});
                });
                replica.await(status -> status.problem().contains("MiB free"));
                assertThat(Files.getFileStore(folder).getUsableSpace()).isGreaterThan(500_000);

                Files.delete(filler);
                replica.await(status -> status.checkpointIndex() > 0);
                assertThat(replica.<byte[]>read(rows -> rows.get(new byte[] {1, 83})))
                        .isEqualTo(value);
            }
        }
    }

    @Test
    void aNewFolderThatCannotHoldACheckpointIsRefusedAtOnce() {
        try (Volume volume = Volume.mount(folder, "size=16k")) {
            assertThatThrownBy(() -> CheckpointTrial.start(volume.path()).require())
                    .hasMessageContainingAll("cannot hold a checkpoint", "No space left");
        }
    }

    @Test
    void aVolumeThatForbidsRunningCodeCanHoldCheckpoints() {
        try (Volume volume = Volume.mount(folder, "noexec")) {
            CheckpointTrial.start(volume.path()).require();
            assertThat(volume.path()).isEmptyDirectory();
        }
    }

    @Test
    void aFolderHoldsNoCodeAndNoLeftovers() throws IOException {
        Files.createDirectories(folder.resolve("deleted-3/checkpoint-1"));
        Files.createFile(folder.resolve("probe-0"));
        Files.createFile(folder.resolve("librocksdbjni-linux64.so"));
        try (RealReplica replica = RealReplica.alone(folder, SMALL)) {
            write(replica, 30);
            replica.await(status -> status.checkpointIndex() > 0);
            assertThat(new RealDisk(folder).list()).containsExactly("lock", "owner", "replica-0");
        }
    }

    @Test
    void aFolderHasOneUserAndOneOwner() {
        try (DataFolder first = DataFolder.open(folder, "tidewater", "east-1")) {
            first.storage().save("map", new byte[] {1, 2});
            assertThatThrownBy(() -> DataFolder.open(folder, "tidewater", "east-1"))
                    .hasMessageContaining("in use");
        }
        assertThatThrownBy(() -> DataFolder.open(folder, "other", "east-1"))
                .hasMessageContaining("belongs to node east-1 of cluster tidewater");
        assertThatThrownBy(() -> DataFolder.open(folder, "tidewater", "east-2"))
                .hasMessageContaining("not to node east-2");
        try (DataFolder again = DataFolder.open(folder, "tidewater", "east-1")) {
            assertThat(again.storage().load("map")).containsExactly(1, 2);
        }
    }

    private void start(int self) {
        Replica.Transport transport = (member, packet) -> {
            RealReplica peer = running.get(member);
            if (peer != null) {
                peer.loop.execute(() -> peer.replica.receive(self, packet));
            }
        };
        running.put(self, new RealReplica(folder.resolve("" + self), self, List.of(0, 1, 2), transport, SMALL));
    }

    private RealReplica leader() {
        return running.get(running.get(0).await(status -> status.leader() >= 0).leader());
    }

    private void write(RealReplica replica, int batches) {
        for (int batch = 0; batch < batches; batch++) {
            replica.commit(rows -> {
                for (int write = 0; write < 100; write++) {
                    byte[] key = {(byte) (127 + random.nextInt(2)), (byte) random.nextInt(256), (byte) random.nextInt(8)
                    };
                    byte[] value = new byte[random.nextInt(300)];
                    random.nextBytes(value);
                    if (random.nextInt(3) == 0) {
                        expected.remove(key);
                        rows.delete(key);
                    } else if (expected.put(key, value) == null) {
                        rows.insert(key, value);
                    } else {
                        rows.put(key, value);
                    }
                }
            });
        }
    }

    private void check(RealReplica replica) {
        for (int space = 127; space <= 128; space++) {
            byte[] from = {(byte) space};
            byte[] to = {(byte) (space + 1)};
            List<byte[]> values = List.copyOf(expected.subMap(from, to).values());
            assertThat(replica.<List<Row>>read(rows -> rows.scan(from, to, 9999, false)))
                    .extracting(Row::value)
                    .containsExactlyElementsOf(values);
            assertThat(replica.<List<Row>>read(rows -> rows.scan(from, to, 9999, true)))
                    .extracting(Row::value)
                    .containsExactlyElementsOf(values.reversed());
        }
        assertThat(replica.<Boolean>read(rows -> expected.entrySet().stream()
                        .allMatch(row -> Arrays.equals(rows.get(row.getKey()), row.getValue()))))
                .isTrue();
    }

    private static void damage(Path replica, String kind) throws IOException {
        try (Stream<Path> all = Files.walk(replica)) {
            List<Path> files = all.filter(path -> path.getFileName().toString().contains(kind))
                    .toList();
            assertThat(files).isNotEmpty();
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                // This process has each table's first block in its cache. A log's file may end in zeros.
                bytes[kind.equals(".sst") ? bytes.length / 2 : Math.min(bytes.length / 2, 5000)] ^= 1;
                Files.write(file, bytes);
            }
        }
    }
}
