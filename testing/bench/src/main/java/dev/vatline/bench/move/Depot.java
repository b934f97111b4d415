package dev.vatline.bench.move;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A table of rows that do not compress, each of which counts the calls that have written it. */
public interface Depot extends Remote {
    int ROW_BYTES = 1024;

    Promise<Void> fill(int from, int to);

    /** Counts a write in one row, and returns how many came before it in all. */
    Promise<Long> write(int row);

    /** The sum of some rows' counts. It fails if one is missing. */
    Promise<Long> writesIn(int from, int to);

    /** The program. */
    final class Saved extends Durable<Void> implements Depot {
        private final Table<Integer, byte[]> rows = table();
        private long writes;

        @Override
        public Promise<Void> fill(int from, int to) {
            IntStream.range(from, to).forEach(row -> rows.put(row, bytes(row, 0)));
            return Promise.done();
        }

        @Override
        public Promise<Long> write(int row) {
            rows.put(row, bytes(row, count(row) + 1));
            return Promise.of(writes++);
        }

        @Override
        public Promise<Long> writesIn(int from, int to) {
            return Promise.of(IntStream.range(from, to).mapToLong(this::count).sum());
        }

        private long count(int row) {
            return ByteBuffer.wrap(rows.getOrDefault(row, new byte[0])).getLong();
        }

        private static byte[] bytes(int row, long count) {
            byte[] bytes = new byte[ROW_BYTES];
            new SplittableRandom(row).nextBytes(bytes);
            return ByteBuffer.wrap(bytes).putLong(count).array();
        }
    }
}
