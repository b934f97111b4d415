package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.RowFetcher.Read;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.disk.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class RocksCheckpointTest {
    private record Written(byte[] key, byte[] value) implements Checkpoint.Change {}

    @Test
    void aMergeSkipsToAnyRowOfTheCheckpoint(@TempDir Path own) {
        IntFunction<byte[]> key =
                row -> ByteBuffer.allocate(5).put((byte) 1).putInt(row).array();
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(own))) {
            checkpoint.write(IntStream.range(0, 1000)
                    .mapToObj(row -> new Written(key.apply(2 * row), new byte[1]))
                    .toList());
            try (Checkpoint.Cursor cursor = checkpoint.scanAll(new byte[] {0})) {
                Merge merge = new Merge(false);
                merge.add(List.of(new Cell(key.apply(100), null, false), new Cell(key.apply(501), new byte[1], false))
                        .iterator());
                merge.add(cursor);
                int[][] soughtAndFound = {{0, 0}, {5, 6}, {99, 102}, {103, 104}, {501, 501}, {502, 502}, {1998, 1998}};
                for (int[] pair : soughtAndFound) {
                    merge.skipTo(new Cell(key.apply(pair[0])));
                    assertThat(merge.nextRow().key()).isEqualTo(key.apply(pair[1]));
                }
                merge.skipTo(new Cell(new byte[] {2}));
                assertThat(merge.nextRow()).isNull();
            }
        }
    }

    @Test
    void aReadIsCachedOnlyOnceItHasBeenMade(@TempDir Path own) {
        List<Written> rows = IntStream.range(0, 20_000)
                .mapToObj(row -> new Written(
                        ByteBuffer.allocate(5).put((byte) 1).putInt(row).array(), new byte[500]))
                .toList();
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(own))) {
            checkpoint.write(rows);
            for (Read read : List.of(
                    Read.of(rows.get(100).key),
                    Read.of(rows.get(12_000).key),
                    new Read(rows.get(100).key, rows.get(5_000).key, 50, false),
                    new Read(rows.get(100).key, rows.get(5_000).key, 50, true))) {
                assertThat(checkpoint.isCached(read)).isFalse();
                checkpoint.cache(read);
                assertThat(checkpoint.isCached(read)).isTrue();
            }
            assertThat(checkpoint.isCached(Read.of(new byte[] {2, 0}))).isTrue();
        }
    }

    private static final class Compactions extends AbstractEventListener {
        final AtomicLong running = new AtomicLong();
        final AtomicLong mostBytes = new AtomicLong();

        Compactions() {
            super(EnabledEventCallback.ON_COMPACTION_BEGIN, EnabledEventCallback.ON_COMPACTION_COMPLETED);
        }

        @Override
        public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
            running.incrementAndGet();
        }

        @Override
        public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
            long bytes = job.outputFiles().stream()
                    .mapToLong(file -> Path.of(file).toFile().length())
                    .sum();
            mostBytes.accumulateAndGet(bytes, Math::max);
            running.decrementAndGet();
        }

        void assertAreSmall() throws InterruptedException {
            while (mostBytes.get() == 0 || running.get() > 0) {
                Thread.sleep(200);
            }
            assertThat(mostBytes.get()).isLessThanOrEqualTo(80_000_000L);
        }
    }

    @TempDir
    Path folder;

    @Test
    void deletedRowsLeaveTheDisk() throws InterruptedException {
        RealDisk disk = RealDisk.at(folder.resolve("checkpoint"));
        Random random = new Random(1);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(rows(() -> {
                byte[] value = new byte[100_000];
                random.nextBytes(value);
                return value;
            }));
            assertThat(bytes(disk)).isGreaterThan(20_000_000);
            checkpoint.write(rows(() -> null));
            for (int tries = 0; tries < 3000 && bytes(disk) > 1_000_000; tries++) {
                checkpoint.tidy();
                Thread.sleep(10);
            }
            assertThat(bytes(disk)).isLessThan(1_000_000);
        }
    }

    @Test
    void theBlocksOfDeletedTablesLeaveTheCache() throws InterruptedException {
        RocksLibrary.load();
        try (LRUCache cache = new LRUCache(64 << 20);
                Options options = RocksCheckpoints.newOptions(cache);
                Checkpoint checkpoint = RocksCheckpoint.open(RealDisk.at(folder), options)) {
            List<Written> written = rows(() -> new byte[100_000]);
            checkpoint.write(written);
            written.forEach(row -> checkpoint.get(row.key()));
            assertThat(cache.getUsage()).isGreaterThan(10_000_000);
            checkpoint.write(rows(() -> null));
            for (int tries = 0; tries < 3000 && cache.getUsage() > 1_000_000; tries++) {
                checkpoint.tidy();
                Thread.sleep(10);
            }
            assertThat(cache.getUsage()).isLessThan(1_000_000);
        }
    }

    @Test
    void noCompactionNeedsRoomForMostOfTheRows() throws InterruptedException {
        assertCompactionsAreSmall(40);
    }

    @Test
    void aFewLargeWritesAreCompactedWithoutRoomForMostOfTheRows() throws InterruptedException {
        assertCompactionsAreSmall(2);
    }

    @Test
    @ExpectedToFail(value = "new files that overlap are compacted in one step", withExceptions = AssertionError.class)
    void writesThatHaveOutrunTheCompactionsAreCompactedInParts() throws InterruptedException {
        RocksLibrary.load();
        Random random = new Random(1);
        try (LRUCache cache = new LRUCache(1 << 20);
                Compactions compactions = new Compactions();
                Options options = RocksCheckpoints.newOptions(cache).setListeners(List.of(compactions))) {
            try (Checkpoint behind =
                    RocksCheckpoint.open(RealDisk.at(folder), options.setDisableAutoCompactions(true))) {
                for (int write = 0; write < 4; write++) {
                    behind.write(largeRows(1000 + 500 * write, (byte) write, random));
                }
            }
            try (var _ = RocksCheckpoint.open(RealDisk.at(folder), options.setDisableAutoCompactions(false))) {
                compactions.assertAreSmall();
            }
        }
    }

    private static List<Written> largeRows(int count, byte last, Random random) {
        List<Written> written = IntStream.range(0, count)
                .map(row -> row * 8000 / count)
                .mapToObj(row -> new Written(new byte[] {1, (byte) (row >> 8), (byte) row, last}, new byte[20_000]))
                .toList();
        written.forEach(row -> random.nextBytes(row.value()));
        return written;
    }

    /** Writes 160 MB in all. Each write spans all keys, and waits for the compactions that it brings on. */
    private void assertCompactionsAreSmall(int writes) throws InterruptedException {
        RocksLibrary.load();
        Random random = new Random(1);
        RealDisk disk = RealDisk.at(folder);
        try (LRUCache cache = new LRUCache(1 << 20);
                Compactions compactions = new Compactions();
                Options options = RocksCheckpoints.newOptions(cache).setListeners(List.of(compactions));
                Checkpoint checkpoint = RocksCheckpoint.open(disk, options)) {
            for (int write = 0; write < writes; write++) {
                checkpoint.write(largeRows(8000 / writes, (byte) write, random));
                do {
                    Thread.sleep(10);
                } while (compactions.running.get() > 0);
            }
            compactions.assertAreSmall();
        }
    }

    @Test
    void everyRowIsFoundWhetherItsSpaceHasFewOrMany() {
        RealDisk disk = RealDisk.at(folder.resolve("checkpoint"));
        Random random = new Random(2);
        int[] keysOfSpace = {3, 1500, 300, 12, 3};
        Map<byte[], Written> rows = new TreeMap<>(Arrays::compareUnsigned);
        for (int opening = 0; opening < 3; opening++) {
            try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
                for (int write = 0; write < 3; write++) {
                    assertThat(rows.values()).allMatch(row -> Arrays.equals(checkpoint.get(row.key()), row.value()));
                    for (int space = 0; space < keysOfSpace.length; space++) {
                        for (int number = 0; number < keysOfSpace[space]; number++) {
                            byte[] key = {(byte) space, (byte) (number >> 8), (byte) number};
                            int bytes = space == 3 ? 2 << 20 : write;
                            rows.put(key, new Written(key, random.nextInt(3) == 0 ? null : new byte[bytes]));
                        }
                    }
                    checkpoint.write(List.copyOf(rows.values()));
                }
            }
        }
    }

    @Test
    void aCursorSeesTheRowsAsTheyWere() {
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(folder.resolve("checkpoint")))) {
            checkpoint.write(rows(() -> new byte[] {1}));
            try (Checkpoint.Cursor cursor = checkpoint.scanAll(new byte[0])) {
                checkpoint.write(rows(() -> null));
                assertThat(Stream.generate(cursor::next).takeWhile(Objects::nonNull))
                        .hasSize(200);
            }
            assertThat(checkpoint.get(new byte[] {1, 7})).isNull();
        }
    }

    @Test
    void rowsThatWereReadAheadAreNotSeenAfterAWrite() {
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(folder.resolve("checkpoint")))) {
            for (byte[] value : Arrays.asList(new byte[] {1}, new byte[2000], new byte[] {2}, null, new byte[0])) {
                List<Written> written = rows(() -> value);
                checkpoint.write(written);
                for (int pass = 0; pass < 3; pass++) {
                    assertThat(written).allMatch(row -> Arrays.equals(checkpoint.get(row.key()), value));
                }
            }
        }
    }

    @Test
    void rowsThatWereFetchedAreNotSeenAfterAWrite() {
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(folder.resolve("checkpoint")))) {
            for (byte[] value : Arrays.asList(new byte[] {1}, null, new byte[] {2})) {
                List<Written> written = rows(() -> value);
                checkpoint.write(written);
                assertThat(written).allMatch(row -> Arrays.equals(checkpoint.get(row.key()), value));
                written.forEach(row -> checkpoint.cache(Read.of(row.key())));
                assertThat(written).allMatch(row -> Arrays.equals(checkpoint.get(row.key()), value));
            }
        }
    }

    @Test
    void shortScansInOrderSeeEachWriteWhateverTheSizeOfItsRows() {
        byte[] large = new byte[RowPieces.PIECE_BYTES + 1];
        try (Checkpoint checkpoint = new RocksCheckpoints().open(RealDisk.at(folder.resolve("checkpoint")))) {
            for (byte[] value : Arrays.asList(new byte[] {1}, large, new byte[] {2}, null, new byte[0])) {
                checkpoint.write(rows(() -> value));
                for (int scan = 0; scan < 600; scan++) {
                    byte[] from = {1, (byte) (scan % 199)};
                    try (Checkpoint.Cursor cursor =
                            checkpoint.scan(from, new byte[] {1, (byte) (from[1] + 1)}, false)) {
                        assertThat(Stream.generate(cursor::next).takeWhile(Objects::nonNull))
                                .hasSize(value == null ? 0 : 1)
                                .allMatch(row -> Arrays.equals(row.key(), from) && Arrays.equals(row.value(), value));
                    }
                }
            }
        }
    }

    @Test
    void aDraftThatWasNotUnlinkedIsNotWrittenOver() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(rows(() -> new byte[] {1}));
            Files.createLink(folder.resolve("draft-0"), find(disk, ".sst"));
            checkpoint.write(List.of(new Written(new byte[] {2}, new byte[] {2})));
        }
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            assertThat(checkpoint.get(new byte[] {1, 7})).containsExactly(1);
        }
    }

    /** A folder in place of the lock lets RocksDB write nothing, as a full disk does. */
    @Test
    void theTablesOfAKilledCompactionGoBeforeAnyNewFileIsNeeded() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(rows(() -> new byte[] {1}));
        }
        Path unfinished = Files.write(folder.resolve("000999.sst"), new byte[1000]);
        disk.delete("LOCK");
        Files.createDirectory(folder.resolve("LOCK"));

        assertThatThrownBy(() -> new RocksCheckpoints().open(disk)).isInstanceOf(UncheckedIOException.class);

        assertThat(unfinished).doesNotExist();
        disk.delete("LOCK");
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            assertThat(checkpoint.get(new byte[] {1, 7})).containsExactly(1);
        }
    }

    /** A folder can be opened and not read, like a file with a bad sector. */
    @Test
    void aFailedReadIsToldFromOtherFailures() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(rows(() -> new byte[] {1}));
        }
        Path file = find(disk, "MANIFEST");
        Files.delete(file);
        Files.createDirectory(file);
        assertThatThrownBy(() -> new RocksCheckpoints().inspect(disk)).isInstanceOf(UnreadableException.class);
    }

    /** That is what RocksDB leaves when the sync of a write's record fails. A large write has several tables. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLastWriteThatLacksTablesIsTakenBackAsAWhole(int missing) {
        RealDisk disk = RealDisk.at(folder);
        Mark older = new Mark(new LogPosition(5, 1), Members.founders(List.of(0)), new BitSet());
        Mark newer = new Mark(new LogPosition(9, 1), older.members(), new BitSet());
        List<String> before;
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(List.of(older.toCell(), new Written(new byte[] {1}, new byte[] {1})));
            before = disk.list();
            checkpoint.write(List.of(
                    newer.toCell(),
                    new Written(new byte[] {1}, new byte[] {2}),
                    new Written(new byte[] {2}, new byte[3 << 20])));
        }
        List<String> added = disk.list().stream()
                .filter(name -> name.endsWith(".sst") && !before.contains(name))
                .toList();
        assertThat(added).hasSize(2);
        added.reversed().subList(0, missing).forEach(disk::delete);
        List<String> files = disk.list();

        assertThat(new RocksCheckpoints().inspect(disk)).isEqualTo(new Checkpoints.Contents(older, true));
        assertThat(disk.list()).isEqualTo(files);
        for (int opening = 0; opening < 2; opening++) {
            new RocksCheckpoints().takeBackTo(disk, older.position());
            try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
                assertThat(Mark.of(checkpoint)).isEqualTo(older);
                assertThat(checkpoint.get(new byte[] {1})).containsExactly(1);
                assertThat(checkpoint.get(new byte[] {2})).isNull();
            }
        }
    }

    /** The power failed as its record was written, and the last sector of that stayed blank. */
    @Test
    void aFirstWriteWhoseRecordIsTornIsTakenBack() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        Mark mark = new Mark(new LogPosition(5, 1), Members.founders(List.of(0)), new BitSet());
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(List.of(mark.toCell()));
        }
        byte[] list = Files.readAllBytes(find(disk, "MANIFEST"));
        Arrays.fill(list, list.length - 20, list.length, (byte) 0);
        Files.write(find(disk, "MANIFEST"), list);

        assertThat(new RocksCheckpoints().inspect(disk)).isEqualTo(new Checkpoints.Contents(null, true));
        assertThatThrownBy(() -> new RocksCheckpoints().takeBackTo(disk, mark.position()))
                .isInstanceOf(DamageException.class);
        new RocksCheckpoints().takeBackTo(disk, LogPosition.ORIGIN);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            assertThat(Mark.of(checkpoint)).isNull();
            checkpoint.write(List.of(mark.toCell()));
        }
        assertThat(new RocksCheckpoints().inspect(disk)).isEqualTo(new Checkpoints.Contents(mark, false));
    }

    /** The log before the last write may be gone, and only the caller knows. */
    @Test
    void aLastWriteThatLooksDamagedOnlyAfterItsInspectionIsKept() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        Mark older = new Mark(new LogPosition(5, 1), Members.founders(List.of(0)), new BitSet());
        Mark newer = new Mark(new LogPosition(9, 1), older.members(), new BitSet());
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(List.of(older.toCell()));
            checkpoint.write(List.of(newer.toCell()));
        }
        Path last = folder.resolve(disk.list().stream()
                .filter(name -> name.endsWith(".sst"))
                .toList()
                .getLast());
        byte[] bytes = Files.readAllBytes(last);

        Files.write(last, new byte[bytes.length]);
        assertThatThrownBy(() -> new RocksCheckpoints().takeBackTo(disk, newer.position()))
                .isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> new RocksCheckpoints().open(disk).close()).isInstanceOf(DamageException.class);
        Files.write(last, bytes);
        assertThat(new RocksCheckpoints().inspect(disk).mark()).isEqualTo(newer);
    }

    /** Damage would have the last write taken back, and a failure is only tried again. A link to itself fails its {@code stat}. */
    @Test
    void aTableWhoseSizeCannotBeReadIsNoDamage() throws IOException {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            for (int write = 0; write < 2; write++) {
                checkpoint.write(List.of(Mark.origin(List.of(0)).toCell()));
            }
        }
        String last = disk.list().stream()
                .filter(name -> name.endsWith(".sst"))
                .toList()
                .getLast();
        disk.delete(last);
        Files.createSymbolicLink(folder.resolve(last), Path.of(last));

        assertThatThrownBy(() -> new RocksCheckpoints().inspect(disk)).isExactlyInstanceOf(UncheckedIOException.class);
        // RocksDB meets a lasting failure first. One that comes later is met here.
        assertThatThrownBy(() -> RocksCheckpoint.size(disk, last)).isExactlyInstanceOf(UncheckedIOException.class);
    }

    @Test
    void anEarlierWriteThatLacksItsTableIsDamage() {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            for (int write = 0; write < 3; write++) {
                checkpoint.write(List.of(Mark.origin(List.of(0)).toCell()));
            }
        }
        disk.delete(find(disk, ".sst").getFileName().toString());

        assertThatThrownBy(() -> new RocksCheckpoints().inspect(disk)).isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> new RocksCheckpoints().open(disk)).isInstanceOf(DamageException.class);
    }

    /** RocksDB would say so in the system's language, and could not be told from a disk that fails. */
    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST"})
    void aMissingListOfTablesIsDamageInAnyLanguage(String kind) throws IOException {
        RealDisk disk = RealDisk.at(folder);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(disk)) {
            checkpoint.write(rows(() -> new byte[] {1}));
        }
        Files.delete(find(disk, kind));

        assertThatThrownBy(() -> new RocksCheckpoints().inspect(disk))
                .isInstanceOf(DamageException.class)
                .hasMessageContaining("lacks its list of tables");
    }

    /** These are RocksDB's words when it cannot open CURRENT once, and twice. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Direct I/O is not supported by the specified DB.",
                "Found options incompatible with filesystem: IO error: While open a file for random read: Input/output error"
            })
    void aFileThatCannotBeOpenedIsNoDamage(String words) {
        Status status = new Status(Status.Code.InvalidArgument, Status.SubCode.None, words);

        assertThat(RocksCheckpoint.translate(RealDisk.at(folder), new RocksDBException(words, status)))
                .isInstanceOf(UncheckedIOException.class);
    }

    private static Path find(RealDisk disk, String kind) {
        return disk.path()
                .resolve(disk.list().stream()
                        .filter(name -> name.contains(kind))
                        .findFirst()
                        .orElseThrow());
    }

    private static List<Written> rows(Supplier<byte[]> values) {
        return IntStream.range(0, 200)
                .mapToObj(row -> new Written(new byte[] {1, (byte) row}, values.get()))
                .toList();
    }

    private static long bytes(RealDisk disk) {
        return disk.list().stream()
                .mapToLong(name -> disk.path().resolve(name).toFile().length())
                .sum();
    }
}
