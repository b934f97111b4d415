package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** Rows that do not compress. Each has bytes that follow from its number, and counts how often it has been changed. */
public interface Archive extends Remote {
    int ROW_BYTES = 1000;

    Promise<Void> fill(int from, int to);

    /** Returns the sum of these rows' {@linkplain #markOf marks}. */
    Promise<Long> read(List<Integer> numbers);

    /** Changes a row, and returns how often that had been done before. */
    Promise<Integer> change(int number);

    static long markOf(int number) {
        return new SplittableRandom(number).nextLong();
    }

    /** An archive in a vat. */
    final class Saved extends Durable<Void> implements Archive {
        private final Table<Integer, byte[]> rows = table();

        @Override
        public Promise<Void> fill(int from, int to) {
            for (int number = from; number < to; number++) {
                byte[] row = new byte[ROW_BYTES];
                new SplittableRandom(number).nextBytes(row);
                ByteBuffer.wrap(row).putLong(markOf(number)).putInt(0);
                rows.put(number, row);
            }
            return Promise.done();
        }

        @Override
        public Promise<Long> read(List<Integer> numbers) {
            long sum = 0;
            for (int number : numbers) {
                byte[] row = rows.get(number);
                sum += row == null ? 0 : ByteBuffer.wrap(row).getLong();
            }
            return Promise.of(sum);
        }

        @Override
        public Promise<Integer> change(int number) {
            byte[] row = Objects.requireNonNull(rows.get(number));
            int changes = ByteBuffer.wrap(row).getInt(Long.BYTES);
            ByteBuffer.wrap(row).putInt(Long.BYTES, changes + 1);
            rows.put(number, row);
            return Promise.of(changes);
        }
    }
}
