package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.base.Rows.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes random batches, and knows what the rows must be after each. A row counts the batches. */
final class RandomHistory {
    private static final byte[] COUNT_KEY = {0};
    private static final int SPACES = 3;

    private record Undo(byte[] key, byte @Nullable [] old) {}

    private final NavigableMap<byte[], byte[]> latest = new TreeMap<>(Arrays::compareUnsigned);
    private final List<List<Undo>> batches = new ArrayList<>();
    private final List<byte[]> usedKeys = new ArrayList<>();
    private final Random random;

    RandomHistory(Random random) {
        this.random = random;
    }

    static int batchesIn(Rows rows) {
        byte[] count = rows.get(COUNT_KEY);
        return count == null ? 0 : ByteBuffer.wrap(count).getInt();
    }

    /** Forgets the batches that a leader lacks, and writes another. Each row is checked before it is changed. */
    void writeBatch(Rows rows) {
        int count = batchesIn(rows);
        undoAfter(count, latest);
        batches.subList(count, batches.size()).clear();
        batches.add(new ArrayList<>());
        write(
                rows,
                COUNT_KEY,
                ByteBuffer.allocate(Integer.BYTES).putInt(count + 1).array());
        for (int left = random.nextInt(200); left > 0; left--) {
            switch (usedKeys.isEmpty() ? 0 : random.nextInt(8)) {
                case 1 -> write(rows, usedKey(), null);
                case 2 -> edit(rows, usedKey());
                case 3 -> edit(rows, new byte[] {2, (byte) random.nextInt(100)});
                default -> write(rows, newKey(), randomBytes(random.nextInt(100)));
            }
        }
        if (random.nextInt(30) == 0) {
            changeLargeRow(rows);
        }
    }

    /** The rows must be exactly those of as many batches as they count. */
    void check(Rows rows) {
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(latest);
        undoAfter(batchesIn(rows), expected);
        expected.forEach((key, value) -> requireSame(key, rows.get(key), value));
        for (byte space = 0; space < SPACES; space++) {
            byte[] from = {space};
            byte[] to = {(byte) (space + 1)};
            boolean descending = random.nextBoolean();
            List<Row> found = rows.scan(from, to, Integer.MAX_VALUE, descending);
            assertThat(found.size()).isEqualTo(expected.subMap(from, to).size());
            Iterator<Row> inOrder = (descending ? found.reversed() : found).iterator();
            expected.subMap(from, to).forEach((key, value) -> {
                Row row = inOrder.next();
                requireSame(key, row.key(), key);
                requireSame(key, row.value(), value);
            });
        }
    }

    /** Each of their keys begins with the shorter ones. */
    private void changeLargeRow(Rows rows) {
        byte[] key = Arrays.copyOf(new byte[] {(byte) random.nextInt(1, SPACES)}, random.nextInt(3, 7));
        switch (random.nextInt(5)) {
            case 0 -> write(rows, key, null);
            case 1 -> edit(rows, key);
            case 2 -> write(rows, key, randomBytes(10));
            default -> write(rows, key, randomBytes(random.nextInt(450_000)));
        }
    }

    private void edit(Rows rows, byte[] key) {
        byte[] old = latest.getOrDefault(key, new byte[80]);
        byte[] value = Arrays.copyOf(old, Math.max(1, old.length + random.nextInt(-1, 2)));
        value[random.nextInt(value.length)]++;
        write(rows, key, value);
    }

    private void write(Rows rows, byte[] key, byte @Nullable [] value) {
        byte[] old = value == null ? latest.remove(key) : latest.put(key, value);
        batches.getLast().add(new Undo(key, old));
        requireSame(key, rows.get(key), old);
        if (value == null) {
            rows.delete(key);
        } else if (old == null) {
            rows.insert(key, value.clone());
        } else {
            rows.put(key, value.clone());
        }
    }

    private void undoAfter(int count, NavigableMap<byte[], byte[]> rows) {
        for (List<Undo> batch : batches.subList(count, batches.size()).reversed()) {
            batch.reversed().forEach(undo -> rows.compute(undo.key, (_, _) -> undo.old));
        }
    }

    /** It is at a random place in one of two tables, as an idempotency key is. */
    private byte[] newKey() {
        usedKeys.add(ByteBuffer.allocate(25)
                .put((byte) 1)
                .putLong(random.nextInt(2))
                .put(randomBytes(16))
                .array());
        return usedKeys.getLast();
    }

    private byte[] usedKey() {
        return usedKeys.get(random.nextInt(usedKeys.size()));
    }

    private byte[] randomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static void requireSame(byte[] key, byte @Nullable [] found, byte @Nullable [] expected) {
        if (!Arrays.equals(found, expected)) {
            throw new AssertionError(
                    "the row " + HexFormat.of().formatHex(key) + (found == null ? " is missing" : " is wrong"));
        }
    }
}
