package dev.vatline.bench.calls;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;

/** The object that the throughput benchmark calls. */
public interface Counter extends Remote {
    int PAYLOAD_BYTES = 100;

    /** Returns the new count. */
    Promise<Long> increment(byte[] payload);

    Promise<Long> count();

    /** Another counter in the same vat. */
    Counter sibling();

    /** A counter in a vat. */
    final class Saved extends Durable<Void> implements Counter {
        private long count;

        @Override
        public Promise<Long> increment(byte[] payload) {
            check(payload);
            return Promise.of(++count);
        }

        @Override
        public Promise<Long> count() {
            return Promise.of(count);
        }

        @Override
        public Counter sibling() {
            return new Saved();
        }

        static void check(byte[] payload) {
            if (payload.length != PAYLOAD_BYTES) {
                throw new Refusal("the payload has " + payload.length + " bytes");
            }
        }
    }
}
