package dev.vatline.kernel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.rig.MemoryRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's structures against plain collections, across flushes and reopenings. */
class StoreTest {
    private static final int KERNEL = 3;

    private final MemoryRows rows = new MemoryRows();
    private Store store;
    private Table<long[]> table;

    StoreTest() {
        open(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 1000})
    void aTableBehavesLikeASortedMap(int cachedRows) {
        SplittableRandom dice = new SplittableRandom(cachedRows);
        TreeMap<Key, Long> model = new TreeMap<>();
        open(cachedRows);
        for (long step = 0; step < 20_000; step++) {
            Key key = new Key(dice.nextInt(3), dice.nextInt(20) * 32L);
            long fresh = step;
            switch (dice.nextInt(9)) {
                case 0 -> assertThat(only(table.peek(key.major(), key.minor()))).isEqualTo(model.get(key));
                case 1 ->
                    assertThat(only(table.put(key.major(), key.minor(), new long[] {step})))
                            .isEqualTo(model.put(key, step));
                case 2, 3 ->
                    assertThat(only(table.remove(key.major(), key.minor()))).isEqualTo(model.remove(key));
                case 4 -> {
                    table.editOrAdd(key.major(), key.minor(), () -> new long[1])[0] += step;
                    model.merge(key, step, Long::sum);
                }
                case 5 -> {
                    table.replace(key.major(), key.minor(), old -> new long[] {old[0] + fresh});
                    model.computeIfPresent(key, (_, old) -> old + fresh);
                }
                case 6 ->
                    assertThat(table.minors(key.major(), key.minor(), 4))
                            .isEqualTo(model.subMap(key, new Key(key.major() + 1, 0)).keySet().stream()
                                    .limit(4)
                                    .mapToLong(Key::minor)
                                    .toArray());
                case 7 -> assertThat(table.allKeys()).isEqualTo(List.copyOf(model.keySet()));
                default -> {
                    store.flush();
                    if (dice.nextInt(10) == 0) {
                        open(cachedRows);
                    }
                }
            }
            assertThat(table.size()).isEqualTo(model.size());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LABELS", "KIN", "ARRIVED_KIN"})
    void aRowThatComesBeforeWordOfTheRaiseIsFoundByTheNextLeader(Space space) {
        store.table(space, (name, out) -> out.name(name), Decoder::name).put(1, 2, 3L);
        store.flush();
        open(100);

        assertThat(store.version()).isLessThan(Versions.V6);
        assertThat(store.table(space, (name, out) -> out.name(name), Decoder::name)
                        .peek(1, 2))
                .isEqualTo(3L);
    }

    @Test
    void aRowCannotBeAddedTwice() {
        table.add(1, 2, new long[1]);

        assertThatThrownBy(() -> table.add(1, 2, new long[1])).hasMessageContaining("already has");
    }

    @Test
    void aRowThatComesAndGoesWithinABatchAndABatchThatOnlyReadsWriteNothing() {
        table.add(1, 1, new long[1]);
        table.add(1, 2, new long[1]);
        table.remove(1, 2);
        store.flush();
        assertThat(rows.writes()).as("one row and the header").isEqualTo(2);

        table.peek(1, 1);
        assertThat(store.hasChanges()).isFalse();
        store.flush();
        assertThat(rows.writes()).isEqualTo(2);
    }

    @Test
    void theCacheIsBoundedByRowsAndByBytes() {
        assertThat(rowsRereadOf(100, 1)).isZero();
        assertThat(rowsRereadOf(300, 1)).isEqualTo(200);
        assertThat(rowsRereadOf(100, 2500)).isEqualTo(90);
    }

    @Test
    void aRowInUseStaysCachedWhileOthersStreamPast() {
        table.add(0, 0, new long[1]);
        store.flush();
        for (int row = 0; row < 2000; row++) {
            table.add(1, row, new long[1]);
            table.peek(0, 0);
            store.flush();
        }

        assertThat(rows.reads()).as("only the header, at the opening").isOne();
    }

    @Test
    void shortLivedRowsStayCachedWhileABacklogGrows() {
        open(1000);
        for (int row = 0; row < 10_000; row++) {
            table.add(1, row, new long[1]);
            table.add(2, row, new long[1]);
            if (row >= 100) {
                table.remove(2, row - 100);
            }
            store.flush();
        }

        assertThat(rows.reads()).isLessThan(10);
    }

    @Test
    void rowsThatLieUnusedDoNotPushOutThoseInUse() {
        open(1000);
        IntStream.range(0, 2000).forEach(row -> table.add(0, row, new long[1]));
        long before = 0;
        for (int second = 0; second < 100; second++) {
            before = second == 50 ? rows.reads() : before;
            for (int row = 0; row < 50; row++) {
                table.add(1, 50L * second + row, new long[1]);
                table.peek(0, (50L * second + row) % 800);
            }
            store.advanceTime(second * 1000L);
            store.flush();
        }
        assertThat(rows.reads() - before).isLessThan(50);
    }

    @Test
    void aRowThatChangesBackToItsUsualFormIsNotWritten() {
        table.withUsualForms(row -> row[0] == 0 ? 1 : Table.UNUSUAL).add(1, 1, new long[1]);
        store.flush();
        List<Long> writes = new ArrayList<>();
        for (long value : new long[] {0, 5, 6, 0, 0}) {
            long before = rows.writes();
            table.edit(1, 1)[0] = value;
            store.flush();
            writes.add(rows.writes() - before);
        }
        assertThat(writes).as("with the header").containsExactly(1L, 2L, 2L, 2L, 1L);
    }

    @Test
    void aNewLeaderFindsEveryFlowsTasksInOrder() {
        SplittableRandom dice = new SplittableRandom(1);
        Map<Long, List<Long>> added = new TreeMap<>();
        Map<Long, List<Long>> taken = new TreeMap<>();
        RunQueue agenda = new RunQueue(store);
        for (long id = 1; id < 20_000 || agenda.size() > 0; id++) {
            if (id < 20_000 && dice.nextInt(3) > 0) {
                agenda.workFor(dice.nextBoolean() ? dice.nextInt(3) * 100 : dice.nextInt(600));
                agenda.add(RunQueue.Kind.PLACE, id);
                added.computeIfAbsent(agenda.flow(), _ -> new ArrayList<>()).add(id);
            } else if (agenda.hasTask(true)) {
                RunQueue.Task task = agenda.take(true);
                taken.computeIfAbsent(agenda.flow(), _ -> new ArrayList<>()).add(task.subject());
                agenda.finish(new Slice(store, Pressure.NONE), 0);
            }
            if (dice.nextInt(50) == 0) {
                agenda.seal();
                store.flush();
                if (dice.nextInt(10) == 0) {
                    open(100);
                    agenda = new RunQueue(store);
                }
            }
        }
        assertThat(taken).isEqualTo(added);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 1000})
    void manyVatsSavedSizesStayExactThoughTheirRowsAreSeldomWritten(int cachedRows) {
        SplittableRandom dice = new SplittableRandom(cachedRows);
        Map<Long, Long> objects = new TreeMap<>();
        open(cachedRows);
        int batches = 1500;
        for (int batch = 0; batch < batches; batch++) {
            for (int turn = 0; turn < 10; turn++) {
                long vat = Names.of(KERNEL, 100 + dice.nextInt(50), Names.Kind.RECORD);
                long count = objects.getOrDefault(vat, 0L);
                if (count > 0 && dice.nextInt(3) == 0) {
                    table.remove(vat, --count);
                } else {
                    table.add(vat, count++, new long[1]);
                }
                objects.put(vat, count);
                objects.remove(vat, 0L);
            }
            store.flush();
            if (dice.nextInt(20) == 0) {
                open(cachedRows);
                Map<Long, Long> counted = new TreeMap<>();
                SavedSizes.forEach(rows, (vat, totals) -> counted.put(vat, totals.objects()));
                assertThat(counted).isEqualTo(objects);
                counted.clear();
                Space.SAVED_SIZES.forEach(
                        rows,
                        (key, in) -> counted.put(
                                key.major(),
                                store.savedSizes.describe(key.major(), in).objects()));
                assertThat(counted).isEqualTo(objects);
            }
        }
        assertThat(rows.writes()).as("ten objects, the header and a note").isLessThan(14L * batches);
    }

    @Test
    void aTableThatHasShrunkKeepsTheRowsThatAreLeft() {
        open(100_000);
        IntStream.range(0, 20_000).forEach(row -> table.add(row % 7, row, new long[] {row}));
        store.flush();
        IntStream.range(10, 20_000).forEach(row -> table.remove(row % 7, row));
        IntStream.range(0, 10).forEach(_ -> store.flush());

        IntStream.range(0, 10)
                .forEach(row -> assertThat(table.peek(row % 7, row)).containsExactly(row));
        assertThat(table.allKeys()).hasSize(10);
    }

    @Test
    void aBatchFillsWithChangesOrWithBytesThatWereRead() {
        int changes = 0;
        while (!store.isBatchFull()) {
            table.add(1, changes++, new long[1]);
        }
        assertThat(store.effort()).isEqualTo(changes).isBetween(1000L, 100_000L);
        IntStream.range(0, 64).forEach(row -> table.add(2, row, new long[1 << 17]));
        store.flush();
        assertThat(store.isBatchFull()).isFalse();

        open(100);
        IntStream.range(0, 64).forEach(row -> table.peek(2, row));
        assertThat(store.isBatchFull()).isTrue();
        assertThat(store.effort())
                .as("what is cached must not decide what runs next")
                .isZero();
    }

    @Test
    void namesAndTimeNeverGoBack() {
        long first = store.takeSerials(10);
        store.advanceTime(500);
        store.advanceTime(400);
        store.flush();
        open(100);

        assertThat(store.fresh(Names.Kind.OBJECT)).isEqualTo(Names.of(KERNEL, first + 10, Names.Kind.OBJECT));
        assertThat(store.timeMillis()).isEqualTo(500);
    }

    @Test
    void theRowsOfAnotherKernelOrFormatAreRefused() {
        store.noteChange();
        store.flush();
        assertThatThrownBy(() -> new Store(4, rows, 1, 1, 1)).hasMessageContaining("belong to kernel 3");

        rows.put(new byte[] {Space.HEADER.code()}, new byte[] {(byte) (Versions.OF_RELEASE.newest() + 1)});
        assertThatThrownBy(() -> open(1)).hasMessageContaining("is stored in format");
    }

    @Test
    void aRestoreIsNoticedOnceAndSkipsNamesThatMayHaveBeenUsed() {
        assertThat(Restored.isBlank(rows)).isTrue();
        assertThat(Restored.take(store, 0)).isFalse();
        rows.insert(Restored.row(0).key(), Restored.row(0).value());

        assertThat(Restored.take(store, 0)).isTrue();
        assertThat(Restored.take(store, 0)).isFalse();
        assertThat(store.nextSerial()).isBetween(1_000_000_000_000L, Names.SERIALS / 60);
        store.flush();
        assertThat(Restored.isBlank(rows)).isFalse();
    }

    @Test
    void aLaterRestoreSkipsFurtherHoweverOldTheBackupIs() {
        assertThat(firstSerialAfter(Duration.ofDays(400)))
                .isLessThan(firstSerialAfter(Duration.ofDays(401)) - 100_000_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 9, 3_000, 100_000, 1_000_000_000})
    void aRestartSkipsABillionSerialsAndMoreByTheAgeOfItsRows(long ageSeconds) {
        flushAtTheStart();
        long mayHaveUsed = 1_000_000_000 + 1_000_000 * Math.min(ageSeconds, 3_600);

        assertThat(firstSerialOfRestart(ageSeconds)).isBetween(mayHaveUsed, 10_000_000_000L);
    }

    @Test
    void aSecondReturnToOneCopyStartsBeyondWhatTheFirstCanHaveUsed() {
        flushAtTheStart();

        for (long ageSeconds = 1; ageSeconds < 3_600; ageSeconds += 10) {
            assertThat(firstSerialOfRestart(ageSeconds + 10))
                    .isGreaterThan(firstSerialOfRestart(ageSeconds) + 10_000_000);
        }
    }

    @Test
    void serialsAndPositionsOutlastThousandsOfRestartsAfterLongIdleness() {
        flushAtTheStart();
        long positions = 1L << 48;
        for (int restart = 1; restart <= 3_000; restart++) {
            open(1);
            store.advanceTime(store.timeMillis() + Duration.ofDays(5).toMillis());
            LostNumbers.skipUnwitnessed(store);
            positions -= LostNumbers.ofLink(store, positions);
            store.noteChange();
            store.flush();
        }

        assertThat(store.nextSerial()).isLessThan(Names.SERIALS / 3);
        assertThat(positions).isGreaterThan(1L << 40);
    }

    private void flushAtTheStart() {
        store.advanceTime(1_000);
        store.noteChange();
        store.flush();
    }

    private long firstSerialOfRestart(long ageSeconds) {
        open(1);
        store.advanceTime(store.timeMillis() + 1_000 * ageSeconds);
        LostNumbers.skipUnwitnessed(store);
        return store.nextSerial();
    }

    private long firstSerialAfter(Duration age) {
        rows.put(Restored.row(0).key(), Restored.row(0).value());
        open(1);
        store.advanceTime(age.toMillis());
        Restored.take(store, 0);
        return store.nextSerial();
    }

    @Test
    void aRosterKeepsItsOrderWhileMembersLeaveAndComeBack() {
        SplittableRandom dice = new SplittableRandom(1);
        Rosters<Long> rosters =
                new Rosters<>(store, Space.WAITERS, name -> name, (name, out) -> out.name(name), Decoder::name);
        Roster<Long> roster = new Roster<>();
        List<Long> model = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            Long name = dice.nextLong(1, 7);
            switch (dice.nextInt(4)) {
                case 0 -> assertThat(rosters.pop(roster)).isEqualTo(model.isEmpty() ? null : model.removeFirst());
                case 1 -> assertThat(rosters.remove(roster, name)).isEqualTo(model.remove(name) ? name : null);
                default -> {
                    rosters.add(roster, name);
                    model.remove(name);
                    model.add(name);
                }
            }
            store.flush();
            Encoder out = new Encoder();
            roster.write(out, (member, to) -> to.name(member));
            roster = Decoder.whole(out.finish(), in -> Roster.read(in, Decoder::name));
            assertThat(roster.isEmpty()).isEqualTo(model.isEmpty());
            assertThat(store.size(Space.WAITERS)).isEqualTo(model.size() - (roster.first() == null ? 0 : 1));
            assertThat(roster.id() == Names.NONE).isEqualTo(store.size(Space.WAITERS) == 0);
        }
    }

    @Test
    void moreAlarmsThanFitInMemoryRingInOrder() {
        SplittableRandom dice = new SplittableRandom(1);
        Alarms alarms = new Alarms(store);
        TreeSet<Key> model = new TreeSet<>();
        for (long id = 1; id < 30_000 || !model.isEmpty(); id++) {
            Key key = new Key(dice.nextLong(1000), id);
            if (id < 30_000 && dice.nextInt(4) > 0) {
                alarms.set(key.major(), new Alarms.Alarm(Alarms.Kind.NOTICE, 0, id, 0));
                model.add(key);
            } else if (dice.nextBoolean() && model.ceiling(key) != null) {
                Key later = model.ceiling(key);
                alarms.cancel(later.major(), later.minor());
                model.remove(later);
            } else if (!model.isEmpty()) {
                assertThat(new Key(alarms.dueMillis(), alarms.takeFirst().id())).isEqualTo(model.removeFirst());
            }
        }
        assertThat(alarms.dueMillis()).isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 20_000})
    void alarmsThatAreCancelledAndSetAgainRingOnce(int keys) {
        SplittableRandom dice = new SplittableRandom(keys);
        Alarms alarms = new Alarms(store);
        TreeSet<Key> model = new TreeSet<>();
        for (int step = 0; step < 100_000; step++) {
            int number = dice.nextInt(keys);
            Key key = new Key(1 + number / 7, 1 + number % 7);
            boolean mayRing = step / 10_000 % 2 == 0;
            if (mayRing && dice.nextBoolean() && !model.isEmpty()) {
                assertThat(new Key(alarms.dueMillis(), alarms.takeFirst().id())).isEqualTo(model.removeFirst());
            } else if (dice.nextInt(8) == 0) {
                assertThat(alarms.cancel(key.major(), key.minor())).isEqualTo(model.remove(key));
            } else if (model.add(key)) {
                alarms.set(key.major(), new Alarms.Alarm(Alarms.Kind.NOTICE, 0, key.minor(), 0));
            } else {
                alarms.withdraw(key.major(), key.minor());
                model.remove(key);
            }
            if (dice.nextInt(500) == 0) {
                store.flush();
            }
        }
        for (Key key : model) {
            assertThat(new Key(alarms.dueMillis(), alarms.takeFirst().id())).isEqualTo(key);
        }
        assertThat(alarms.dueMillis()).isEqualTo(Long.MAX_VALUE);
    }

    private long rowsRereadOf(int count, int rowBytes) {
        table.allKeys().forEach(key -> table.remove(key.major(), key.minor()));
        store.flush();
        IntStream.range(0, count).forEach(row -> table.add(1, row, new long[rowBytes]));
        store.flush();
        open(100);
        IntStream.range(0, count).forEach(row -> table.peek(1, row));
        store.flush();
        long before = rows.reads();
        IntStream.range(0, count).forEach(row -> table.peek(1, row));
        return rows.reads() - before;
    }

    private void open(int cachedRows) {
        store = new Store(KERNEL, rows, cachedRows, 1, 1);
        table = store.table(
                Space.STATES,
                (numbers, out) -> out.list(Arrays.stream(numbers).boxed().toList(), (number, to) -> to.number(number)),
                in -> in.list(Decoder::number).stream()
                        .mapToLong(Long::longValue)
                        .toArray());
    }

    private static Long only(long[] row) {
        return row == null ? null : row[0];
    }
}
