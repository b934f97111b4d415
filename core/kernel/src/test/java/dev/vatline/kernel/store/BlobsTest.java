package dev.vatline.kernel.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.rig.MemoryRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are lists of arrays, of which those of ten bytes or more are blobs. */
class BlobsTest {
    private final MemoryRows rows = new MemoryRows();
    private final byte[] large = new byte[10];
    private Store store;
    private Table<List<byte[]>> inboxes;
    private Table<List<byte[]>> events;

    @Test
    void anArrayKeepsItsBlobWhileItMovesBetweenRowsAndThroughARestart() {
        open(0);
        inboxes.add(1, 1, List.of(large, large, new byte[9]));
        store.flush();
        open(0);
        events.add(1, 1, inboxes.remove(1, 1));
        store.flush();
        events.edit(1, 1);
        store.flush();

        assertThat(keys(Space.BLOBS)).containsExactly(new Key(1, 0));
        assertThat(events.peek(1, 1)).containsExactly(large, large, new byte[9]);
    }

    @Test
    void anArrayWhoseBlobHasGoneIsStoredAgain() {
        open(0);
        inboxes.add(1, 1, List.of(large));
        store.flush();
        inboxes.remove(1, 1);
        store.flush();
        assertThat(keys(Space.BLOBS)).isEmpty();

        events.add(1, 1, List.of(large));
        store.flush();
        assertThat(events.peek(1, 1)).containsExactly(large);
    }

    @Test
    void anArrayThatIsStoredAgainAfterItsRowLeftMemoryHasTwoBlobsThatEachGo() {
        open(0);
        inboxes.add(1, 1, List.of(large));
        store.flush();
        events.add(1, 1, List.of(large));
        store.flush();
        assertThat(keys(Space.BLOBS)).hasSize(2);

        assertThat(inboxes.remove(1, 1)).containsExactly(large);
        assertThat(events.remove(1, 1)).containsExactly(large);
        store.flush();
        assertThat(keys(Space.BLOBS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 1000})
    void rowsReadBackAsWrittenAndLeaveNothing(int cachedRows) {
        SplittableRandom dice = new SplittableRandom(cachedRows);
        Map<Integer, List<byte[]>> model = new HashMap<>();
        open(cachedRows);
        for (int step = 0; step < 5000; step++) {
            int key = dice.nextInt(8);
            int other = dice.nextInt(8);
            byte[] fresh = new byte[dice.nextInt(8, 14)];
            dice.nextBytes(fresh);
            List<byte[]> taken = inboxes.peek(1, other);
            assertThat(taken).usingRecursiveComparison().isEqualTo(model.get(other));
            switch (dice.nextInt(6)) {
                case 0, 1 -> {
                    model.put(key, List.of(fresh, taken == null ? large : taken.get(dice.nextInt(2))));
                    inboxes.put(1, key, model.get(key));
                }
                case 2 -> {
                    model.remove(key);
                    inboxes.remove(1, key);
                }
                case 3 -> assertThat(inboxes.allKeys()).hasSize(model.size());
                case 4 -> store.flush();
                default -> {
                    store.flush();
                    open(cachedRows);
                }
            }
        }
        model.keySet().forEach(key -> inboxes.remove(1, key));
        store.flush();

        assertThat(keys(Space.BLOBS)).isEmpty();
        assertThat(keys(Space.BLOB_COUNTS)).isEmpty();
    }

    /** If equal arrays shared a hash, this would take tens of billions of steps. */
    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void manyEqualArraysAreSavedWithoutComparingEachPair() {
        open(0);
        for (int row = 1; row <= 300_000; row++) {
            inboxes.add(1, row, List.of(large.clone()));
        }

        store.flush();

        assertThat(keys(Space.INBOXES)).hasSize(300_000);
        assertThat(keys(Space.BLOBS)).hasSizeLessThanOrEqualTo(17);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alikeArraysThatRowsMentionInTurnAreNotStoredForEachRow(boolean areEqual) {
        List<byte[]> alike = alike(40, areEqual);
        open(10_000);
        for (int row = 0; row < 2000; row++) {
            inboxes.add(1, row, List.of(alike.get(row % alike.size())));
            if (row % 30 == 0) {
                store.flush();
            }
        }
        store.flush();
        assertThat(keys(Space.BLOBS)).hasSizeLessThanOrEqualTo(alike.size());

        open(1000);
        for (int row = 0; row < 2000; row++) {
            assertThat(inboxes.remove(1, row)).containsExactly(alike.get(row % alike.size()));
        }
        store.flush();
        assertThat(keys(Space.BLOBS)).isEmpty();
        assertThat(keys(Space.BLOB_COUNTS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 1000})
    void rowsOfAlikeArraysReadBackAsWrittenAndLeaveNothing(int cachedRows) {
        SplittableRandom dice = new SplittableRandom(cachedRows);
        List<byte[]> alike = alike(40, false);
        Map<Integer, List<byte[]>> model = new HashMap<>();
        open(cachedRows);
        for (int step = 0; step < 20_000; step++) {
            int key = dice.nextInt(100);
            int other = dice.nextInt(100);
            List<byte[]> taken = inboxes.peek(1, other);
            assertThat(taken == null ? null : taken.toArray())
                    .isEqualTo(
                            taken == null ? model.get(other) : model.get(other).toArray());
            byte[] some = alike.get(dice.nextInt(alike.size()));
            if (dice.nextInt(3) == 0) {
                model.remove(key);
                inboxes.remove(1, key);
            } else {
                model.put(key, List.of(some, taken == null ? some.clone() : taken.get(dice.nextInt(2))));
                inboxes.put(1, key, model.get(key));
            }
            if (dice.nextInt(50) == 0) {
                store.flush();
                if (dice.nextInt(5) == 0) {
                    open(cachedRows);
                }
            }
        }
        model.keySet().forEach(key -> inboxes.remove(1, key));
        store.flush();

        assertThat(keys(Space.BLOBS)).isEmpty();
        assertThat(keys(Space.BLOB_COUNTS)).isEmpty();
    }

    @Test
    void manyEqualArraysMoveBetweenRowsAndLeaveNothing() {
        open(1000);
        for (int row = 1; row <= 100; row++) {
            inboxes.add(1, row, List.of(large.clone(), large));
        }
        store.flush();
        for (int row = 1; row <= 100; row++) {
            events.add(1, row, inboxes.remove(1, row));
        }
        store.flush();
        open(1000);

        for (int row = 1; row <= 100; row++) {
            assertThat(events.remove(1, row)).containsExactly(large, large);
        }
        store.flush();
        assertThat(keys(Space.BLOBS)).isEmpty();
        assertThat(keys(Space.BLOB_COUNTS)).isEmpty();
    }

    /** They differ at most in the middle. */
    private static List<byte[]> alike(int count, boolean areEqual) {
        List<byte[]> arrays = new ArrayList<>();
        while (arrays.size() < count) {
            byte[] array = new byte[1000];
            array[500] = (byte) (areEqual ? 0 : arrays.size());
            arrays.add(array);
        }
        return arrays;
    }

    private List<Key> keys(Space space) {
        List<Key> keys = new ArrayList<>();
        space.forEach(rows, (key, _) -> keys.add(key));
        return keys;
    }

    private void open(int cachedRows) {
        store = new Store(0, rows, cachedRows, large.length, 4);
        inboxes = table(Space.INBOXES);
        events = table(Space.EVENTS);
    }

    private Table<List<byte[]>> table(Space space) {
        return store.table(
                space,
                (arrays, out) -> out.list(arrays, (array, to) -> to.bytes(array)),
                in -> in.list(Decoder::bytes));
    }
}
