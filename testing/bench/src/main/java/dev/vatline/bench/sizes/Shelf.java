package dev.vatline.bench.sizes;

import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.bench.load.Mix;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A large table. Row {@code n} has a key that is scattered by a seed, and 100 bytes that follow from the key. */
public interface Shelf extends Remote {
    int ROWS_PER_TURN = 1000;

    Promise<Void> put(int from, int to);

    /** Returns how many of these rows are there, and right. */
    Promise<Integer> get(int from, int to);

    Promise<Void> remove(int from, int to);

    /** Reads all rows in steps, and returns how many are right and in order. */
    Promise<Integer> scan();

    /** A shelf's steps. */
    interface Steps {
        Promise<Integer> scanFrom(Cursor cursor, long lastKey, int right);
    }

    /** A shelf in a vat. */
    final class Saved extends Durable<Steps> implements Shelf, Steps {
        private final Table<Long, byte[]> rows = table();
        private final long seed;

        public Saved(long seed) {
            this.seed = seed;
        }

        @Override
        public Promise<Void> put(int from, int to) {
            keys(from, to).forEach(key -> rows.put(key, valueOf(key)));
            return Promise.done();
        }

        @Override
        public Promise<Integer> get(int from, int to) {
            return Promise.of((int) keys(from, to)
                    .filter(key -> Arrays.equals(valueOf(key), rows.get(key)))
                    .count());
        }

        @Override
        public Promise<Void> remove(int from, int to) {
            keys(from, to).forEach(rows::remove);
            return Promise.done();
        }

        @Override
        public Promise<Integer> scan() {
            return scanFrom(rows.all(), Long.MIN_VALUE, 0);
        }

        @Override
        public Promise<Integer> scanFrom(Cursor cursor, long lastKey, int right) {
            Table.Page<Long, byte[]> page = rows.read(cursor, ROWS_PER_TURN);
            for (Table.Row<Long, byte[]> row : page.rows()) {
                right += row.key() > lastKey && Arrays.equals(valueOf(row.key()), row.value()) ? 1 : 0;
                lastKey = row.key();
            }
            return page.hasMore() ? later().scanFrom(page.rest(), lastKey, right) : Promise.of(right);
        }

        private LongStream keys(int from, int to) {
            return LongStream.range(from, to).map(row -> Mix.of(seed, row));
        }

        private static byte[] valueOf(long key) {
            byte[] value = new byte[100];
            new SplittableRandom(key).nextBytes(value);
            return value;
        }
    }
}
