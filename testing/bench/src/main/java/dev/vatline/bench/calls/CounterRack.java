package dev.vatline.bench.calls;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.util.Objects;

/** The first object of a vat of counters. A POST can name no other, so it also keeps counts itself, in a row each. */
public interface CounterRack extends Remote {
    Counter newCounter();

    /** Returns the row's new count. */
    Promise<Long> increment(int row, byte[] payload);

    Promise<Long> count(int row);

    /** A rack in a vat. */
    final class Saved extends Durable<Void> implements CounterRack {
        private final Table<Integer, Long> counts = table();

        @Override
        public Counter newCounter() {
            return new Counter.Saved();
        }

        @Override
        public Promise<Long> increment(int row, byte[] payload) {
            Counter.Saved.check(payload);
            long count = countIn(row) + 1;
            counts.put(row, count);
            return Promise.of(count);
        }

        @Override
        public Promise<Long> count(int row) {
            return Promise.of(countIn(row));
        }

        private long countIn(int row) {
            return Objects.requireNonNullElse(counts.get(row), 0L);
        }
    }
}
