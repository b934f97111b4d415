package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** A running total, whose answers show whether each call ran once and in order. */
public interface Adder extends Remote {
    /** Returns the new total. */
    Promise<Long> add(long amount);

    /** An adder in a vat. */
    final class Saved extends Durable<Void> implements Adder {
        private long total;

        public Saved(long first) {
            total = first;
        }

        @Override
        public Promise<Long> add(long amount) {
            total += amount;
            return Promise.of(total);
        }
    }
}
