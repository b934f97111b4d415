package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a follower's store with a plain map, while its rows move between layers, resident pages and the disk. */
@Tag("long")
final class LayeredRowsTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final Mark ORIGIN = Mark.origin(List.of(0));

    private final ArrayDeque<Runnable> offloaded = new ArrayDeque<>();
    private final MapCheckpoint disk = new MapCheckpoint();
    private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    private ReplicaRows store = open(1 << 20);
    private BatchApplier applier = new BatchApplier(store);
    private final BatchWriter writer = new BatchWriter(
            new ReplicaRows(scope(), SavedRows.none(ORIGIN), () -> disk, LogTuning.DEFAULT, new Random(1), () -> {}),
            64);
    private long loggedBytes;
    private long nowNanos;
    private int chores;
    private long index = LogPosition.ORIGIN.index();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void readsAreThoseOfAMapThroughCheckpointsSpillsAndRestarts(int seed) {
        Random random = new Random(seed);
        int keys = 8 << seed;
        for (int round = 0; round < 60; round++) {
            if (round % 10 == 0) {
                checkpoint();
                restart(4 << 10 << random.nextInt(8));
            }
            change(random, keys);
            store.freeze(new LogPosition(++index, 1), ORIGIN.members());
            change(random, keys);
            store.committed(index);
            // The disk is written before the store hears of it.
            offloaded.remove().run();
            change(random, keys);
            View view = store.view();
            List<String> atView = show(expected.entrySet());
            change(random, keys);
            finishOffloaded();
            assertThat(readAll(view)).isEqualTo(atView);
        }
    }

    @Test
    void rowsThatFitInMemoryAreNeverReadFromTheDiskOrWrittenToItOneByOne() {
        for (int number = 0; number < 60_000; number++) {
            assertThat(store.get(key(1, number))).isNull();
            write(key(1, number), new byte[30], true);
            if (number >= 10_000) {
                assertThat(store.get(key(1, number - 10_000))).hasSize(30);
                write(key(1, number - 10_000), null, false);
            }
            if (number % 1000 == 0) {
                checkpoint();
                assertThat(disk.bytes()).isLessThan(10_000 * 8);
            }
        }
        assertThat(disk.reads).isZero();
        assertThat(disk.writtenRows).isLessThan(1000);
    }

    @Test
    void aRowWithARandomKeyCostsNoMoreAsOthersPileUp() {
        restart(4 << 20);
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            if (round == 20) {
                disk.reads = 0;
                disk.writtenBytes = 0;
            }
            for (int count = 0; count < 1000; count++) {
                byte[] key = longKey(1, random.nextLong());
                assertThat(store.get(key)).isNull();
                write(key, randomBytes(random, 30), true);
            }
            checkpoint();
        }
        assertThat(disk.writtenBytes).isLessThan(20_000 * 40);
        assertThat(disk.reads).isLessThan(20_000 / 10);
    }

    /** Filters fill, grow and are read in part. One table's rows scatter, and the other's spill. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyRowWithARandomKeyIsFoundUntilItIsDeleted(int seed) {
        Random random = new Random(seed);
        List<byte[]> keys = new ArrayList<>();
        for (int round = 0; round < 24; round++) {
            if (round % 12 == 0) {
                restart(4 << 10 << seed);
            }
            for (int count = random.nextInt(1000); count > 0; count--) {
                keys.add(random.nextInt(4) == 0 ? longKey(2, keys.size()) : longKey(1, random.nextLong()));
                assertThat(store.get(keys.getLast())).isNull();
                write(keys.getLast(), randomBytes(random, random.nextInt(400)), true);
                if (random.nextInt(3) == 0) {
                    write(
                            keys.get(random.nextInt(keys.size())),
                            random.nextBoolean() ? null : new byte[count % 9],
                            true);
                }
            }
            store.freeze(new LogPosition(++index, 1), ORIGIN.members());
            store.committed(index);
            while (!offloaded.isEmpty()) {
                offloaded.remove().run();
                assertThat(keys).allMatch(key -> Arrays.equals(store.get(key), expected.get(key)));
            }
        }
        assertThat(readAll(store.view())).isEqualTo(show(expected.entrySet()));
    }

    @Test
    void aCheckpointWritesOnlyThePagesThatChanged() {
        for (int number = 0; number < 20_000; number++) {
            write(key(1, number), new byte[30], true);
        }
        checkpoint();
        disk.writtenRows = 0;
        write(key(1, 10_000), new byte[31], false);
        checkpoint();

        assertThat(disk.writtenRows).as("the mark and one page").isEqualTo(2);
    }

    @Test
    void pagesThatOnlyLoseRowsKeepTheOthersThroughRestarts() {
        Random random = new Random(1);
        byte[] usual = randomBytes(random, 40);
        for (int number = 0; number < 5000; number++) {
            write(key(1, number), number % 50 == 0 ? randomBytes(random, number % 700) : edited(usual, random), true);
        }
        for (int round = 0; round < 30; round++) {
            checkpoint();
            if (round % 4 == 0) {
                restart(1 << 20);
            }
            assertThat(readAll(store.view())).isEqualTo(show(expected.entrySet()));
            for (int count = 0; count < 400; count++) {
                byte[] key = key(1, random.nextInt(5000));
                assertThat(store.get(key)).isEqualTo(expected.get(key));
                write(key, count == 0 ? usual : null, false);
            }
            checkScan(random, key(1, random.nextInt(2500)), key(1, random.nextInt(5000)));
        }
    }

    @Test
    void aSpillThatFailsBetweenItsStepsLeavesTheLastCheckpointsRows() {
        Random random = new Random(1);
        restart(16 << 10);
        for (int number = 0; number < 4000; number++) {
            write(key(1, number), new byte[30], true);
        }
        checkpoint();
        List<String> saved = show(expected.entrySet());
        for (int number = 0; number < 4000; number += 2) {
            write(key(1, number), randomBytes(random, 30), false);
        }
        disk.writesUntilFailure = 3;
        assertThatThrownBy(this::checkpoint).isInstanceOf(UncheckedIOException.class);

        offloaded.clear();
        restart(16 << 10);
        assertThat(readAll(store.view())).isEqualTo(saved);
    }

    @Test
    void slabsAreUsedAgainOnlyWhenNoViewReadsThem() {
        restart(64 << 20);
        Random random = new Random(1);
        fillSlabs(random, 3);
        View early = store.view();
        List<String> atView = show(expected.entrySet());
        fillSlabs(random, 3);

        assertThat(readAll(early)).isEqualTo(atView);
        assertThat(readAll(store.view())).isEqualTo(show(expected.entrySet()));
    }

    private void fillSlabs(Random random, int checkpoints) {
        for (int round = 0; round < checkpoints; round++) {
            for (int count = 0; count < 15_000; count++) {
                write(key(1, random.nextInt(20_000)), randomBytes(random, random.nextInt(700, 1000)), true);
            }
            checkpoint();
        }
    }

    @Test
    void rowsThatComeAndGoDoNotFillALayer() {
        for (int number = 0; number < 100_000; number++) {
            write(key(1, number), new byte[number % 200], true);
            write(key(1, number - 100), null, false);
        }
        assertThat(store.shouldFreeze()).isFalse();
    }

    @Test
    void aSmallerHeapThatFailsWhileItSpillsLeavesNoRowThatOutlivesItsDeletion() {
        Random random = new Random(1);
        for (int failingWrite = 0; failingWrite < 5; failingWrite++) {
            for (int number = 0; number < 2000; number++) {
                write(key(failingWrite, number), randomBytes(random, 30), true);
            }
            checkpoint();
            disk.writesUntilFailure = failingWrite;
            assertThatThrownBy(() -> open(16 << 10)).isInstanceOf(UncheckedIOException.class);

            restart(1 << 20);
            assertThat(readAll(store.view())).isEqualTo(show(expected.entrySet()));
            List.copyOf(expected.keySet()).forEach(key -> write(key, null, false));
            checkpoint();
            assertThat(disk.rows).hasSize(1);
        }
    }

    @Test
    void theLogHoldsOnlyWhatChangedInARow() {
        byte[] value = new byte[1000];
        new Random(1).nextBytes(value);
        write(key(1, 1), value.clone(), true);
        loggedBytes = 0;
        value[100]++;
        value[900]++;
        write(key(1, 1), value, false);

        assertThat(loggedBytes).isLessThan(20);
        assertThat(store.get(key(1, 1))).isEqualTo(value);
    }

    @Test
    void aPatchOfARowThatIsNotThereIsDamage() {
        write(key(1, 1), new byte[100], true);
        restart(1 << 20);
        assertThatThrownBy(() -> write(key(1, 1), new byte[101], false)).isInstanceOf(DamageException.class);
    }

    @Test
    void aMissingPageIsDamage() {
        write(key(1, 1), new byte[1], true);
        checkpoint();
        disk.rows.pollLastEntry();
        assertThatThrownBy(() -> open(1 << 20)).isInstanceOf(DamageException.class);
    }

    private void change(Random random, int keys) {
        int deletionsInTen = random.nextInt(8);
        for (int count = random.nextInt(300); count > 0; count--) {
            byte[] key = randomKey(random, keys);
            byte[] value = random.nextBoolean()
                    ? randomBytes(random, random.nextInt(random.nextInt(15) == 0 ? 5000 : 100))
                    : edited(randomBytes(new Random(keys), 40), random);
            boolean isDeletion = random.nextInt(10) < deletionsInTen;
            byte[] existing = expected.ceilingKey(key);
            if (existing != null && (isDeletion || random.nextInt(3) == 0)) {
                write(
                        existing,
                        isDeletion ? null : edited(Objects.requireNonNull(expected.get(existing)), random),
                        false);
            } else {
                write(key, isDeletion ? null : value, random.nextBoolean());
            }
            byte[] other = randomKey(random, keys);
            assertThat(store.get(other)).isEqualTo(expected.get(other));
            if (random.nextInt(40) == 0) {
                checkScan(random, other, randomKey(random, keys));
            }
        }
    }

    private void checkScan(Random random, byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            boolean descending = random.nextBoolean();
            int limit = 1 << random.nextInt(12);
            byte[] end = to[0] == from[0] ? to : new byte[] {(byte) (from[0] + 1)};
            NavigableMap<byte[], byte[]> range = expected.subMap(from, true, end, false);
            assertThat(show(store.scan(from, to, limit, descending, Long.MAX_VALUE)))
                    .isEqualTo(show((descending ? range.descendingMap() : range)
                            .entrySet().stream().limit(limit).toList()));
        }
    }

    private void write(byte[] key, byte @Nullable [] value, boolean saysIfNew) {
        byte[] old = value == null ? expected.remove(key) : expected.put(key, value);
        writer.write(key, value, saysIfNew && value != null && old == null);
        List<byte[]> parts = writer.finish();
        loggedBytes += parts.stream().mapToInt(part -> part.length).sum();
        applier.apply(parts);
    }

    private void checkpoint() {
        store.freeze(new LogPosition(++index, 1), ORIGIN.members());
        store.committed(index);
        finishOffloaded();
    }

    private void finishOffloaded() {
        while (!offloaded.isEmpty()) {
            offloaded.remove().run();
        }
    }

    private List<String> readAll(View view) {
        List<Row> rows = new ArrayList<>();
        for (int before = -1; rows.size() > before; finishOffloaded()) {
            before = rows.size();
            view.read(10_000, rows::addAll);
        }
        return show(rows);
    }

    @Test
    void aCheckpointIsAChoreOnlyWhileWritesAreFarFromWaitingForOne() {
        assertThat(isAChore(20, 0)).isTrue();
        assertThat(isAChore(2, 0)).as("a quick layer").isFalse();
        assertThat(isAChore(70, 600 << 10)).isTrue();
        assertThat(isAChore(20, 0)).as("after a late save").isFalse();
    }

    @Test
    void onlyBatchesOfAMiddlingSizeAreLeftToAnotherThread() {
        PendingBatches pending = new PendingBatches(scope(), store, LogTuning.DEFAULT);
        writeLater(pending, key(1, 1), new byte[100]);
        writeLater(pending, key(1, 2), new byte[100_000]);
        assertThat(store.get(key(1, 1))).hasSize(100);
        assertThat(store.get(key(1, 2))).isNull();

        offloaded.remove().run();
        writeLater(pending, key(1, 2), new byte[5]);
        assertThat(store.get(key(1, 2))).hasSize(100_000);
        finishOffloaded();
        assertThat(store.get(key(1, 2))).hasSize(5);

        writeLater(pending, key(1, 3), new byte[100_000]);
        writeLater(pending, key(1, 3), new byte[200_000]);
        assertThat(store.get(key(1, 3))).as("after too long a queue").hasSize(200_000);
    }

    @Test
    void aBatchThatAnotherThreadCouldNotWriteFailsTheLoopsNextUseOfTheRows() {
        PendingBatches pending = new PendingBatches(scope(), store, LogTuning.DEFAULT);
        byte[] value = new byte[1000];
        writer.write(key(1, 1), value.clone(), false);
        var _ = writer.finish();
        value[0]++;
        writer.write(key(1, 1), value, false);
        writeLater(pending, key(1, 2), new byte[100_000]);

        assertThatThrownBy(offloaded.remove()::run).isInstanceOf(DamageException.class);
        assertThatThrownBy(pending::finish).isInstanceOf(DamageException.class);
    }

    @Test
    void batchesKeepTheirOrderWhileARealThreadWritesThemAndCheckpointsEnd() throws InterruptedException {
        Random random = new Random(1);
        PendingBatches pending = new PendingBatches(scope(), store, LogTuning.DEFAULT);
        for (int round = 0; round < 200; round++) {
            store.freeze(new LogPosition(++index, 1), ORIGIN.members());
            store.committed(index);
            offloaded.remove().run();
            for (int count = 0; count < 500; count++) {
                byte[] key = key(1, random.nextInt(300));
                expected.put(key, edited(expected.getOrDefault(key, new byte[200]), random));
                writer.write(key, expected.get(key), false);
                pending.add(writer.finish());
            }
            Thread other = Thread.ofPlatform().start(pending::finish);
            finishOffloaded();
            pending.finish();
            expected.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
            other.join();
        }
    }

    private void writeLater(PendingBatches pending, byte[] key, byte[] value) {
        writer.write(key, value, false);
        pending.add(writer.finish());
        pending.start();
    }

    private boolean isAChore(int secondsLater, int bytesLoggedMeanwhile) {
        int before = chores;
        nowNanos += secondsLater * 1_000_000_000L;
        store.freeze(new LogPosition(++index, 1), ORIGIN.members());
        store.committed(index);
        store.logged(bytesLoggedMeanwhile);
        finishOffloaded();
        return chores > before;
    }

    private void restart(long overlayBytes) {
        store = open(overlayBytes);
        applier = new BatchApplier(store);
    }

    private ReplicaRows open(long overlayBytes) {
        LogTuning tuning = new LogTuning(overlayBytes, 1 << 20, 1 << 20, 1 << 20, 1 << 10);
        SavedRows saved = disk.rows.isEmpty()
                ? SavedRows.none(ORIGIN)
                : SavedRows.load(disk, Objects.requireNonNull(Mark.of(disk)), tuning);
        return new ReplicaRows(scope(), saved, () -> disk, tuning, new Random(1), () -> {});
    }

    private DiskScope scope() {
        return new DiskScope(new QueueLoop(), failure -> {
            throw failure;
        });
    }

    private static byte[] randomBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Mostly the same bytes, with a few changed, added or taken out. */
    private static byte[] edited(byte[] value, Random random) {
        byte[] edited = Arrays.copyOf(value, Math.max(0, value.length + random.nextInt(-2, 3)));
        int moved = random.nextInt(Math.min(value.length, edited.length) + 1);
        System.arraycopy(value, value.length - moved, edited, edited.length - moved, moved);
        for (int count = random.nextInt(4); count > 0 && edited.length > 0; count--) {
            edited[random.nextInt(edited.length)]++;
        }
        return edited;
    }

    private static byte[] randomKey(Random random, int keys) {
        byte[] key = key(new int[] {0, 7, 7, 254}[random.nextInt(4)], random.nextInt(keys));
        return Arrays.copyOf(key, key.length + (random.nextInt(100) == 0 ? 2000 : random.nextInt(2)));
    }

    private static byte[] longKey(long owner, long number) {
        return ByteBuffer.allocate(20)
                .put((byte) 7)
                .putLong(owner)
                .putLong(number)
                .array();
    }

    private static byte[] key(int space, int number) {
        return ByteBuffer.allocate(5).put((byte) space).putInt(number).array();
    }

    private static List<String> show(Collection<Map.Entry<byte[], byte[]>> rows) {
        return show(
                rows.stream().map(row -> new Row(row.getKey(), row.getValue())).toList());
    }

    private static List<String> show(List<Row> rows) {
        return rows.stream()
                .map(row -> HEX.formatHex(row.key()) + " " + Arrays.hashCode(row.value()))
                .toList();
    }

    private final class QueueLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            offloaded.add(task);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            execute(work);
            execute(() -> then.accept(null));
        }

        @Override
        public void offloadChore(Runnable work, Consumer<@Nullable RuntimeException> then) {
            chores++;
            offload(work, then);
        }

        @Override
        public long steadyNanos() {
            return nowNanos;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }

    static final class MapCheckpoint implements Checkpoint {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        int reads;
        int writtenRows;
        long writtenBytes;
        int writesUntilFailure = -1;

        long bytes() {
            return rows.values().stream().mapToLong(value -> value.length).sum();
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            reads++;
            return rows.get(key);
        }

        @Override
        public Cursor scan(byte[] from, byte[] to, boolean descending) {
            NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
            return cursor(descending ? range.descendingMap() : range);
        }

        @Override
        public Cursor scanAll(byte[] from) {
            return cursor(rows.tailMap(from, true));
        }

        @Override
        public void write(List<? extends Change> changes) {
            if (writesUntilFailure-- == 0) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            assertThat(changes.stream().map(change -> HEX.formatHex(change.key())))
                    .isSorted()
                    .doesNotHaveDuplicates();
            rows = new TreeMap<>(rows);
            changes.forEach(change -> rows.compute(change.key(), (_, _) -> change.value()));
            writtenRows += changes.size();
            writtenBytes += changes.stream()
                    .map(Change::value)
                    .mapToLong(value -> value == null ? 0 : value.length)
                    .sum();
        }

        @Override
        public void close() {}

        private Cursor cursor(Map<byte[], byte[]> range) {
            reads++;
            Iterator<Map.Entry<byte[], byte[]>> entries = range.entrySet().iterator();
            return new Cursor() {
                @Override
                public @Nullable Row next() {
                    Map.Entry<byte[], byte[]> entry = entries.hasNext() ? entries.next() : null;
                    return entry == null ? null : new Row(entry.getKey(), entry.getValue());
                }

                @Override
                public void close() {}
            };
        }
    }
}
