package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Waits for a promise. */
interface Holder extends Remote {
    /** Resolves to the promise's value plus {@code own}. */
    Promise<Long> hold(Promise<Long> promise, long own);

    Promise<Void> ping();

    /** A holder's steps. */
    interface Steps {
        Promise<Long> heard(Promise<Long> promise, long own);
    }

    /** A holder in a vat. */
    final class Saved extends Durable<Steps> implements Holder, Steps {
        @Override
        public Promise<Long> hold(Promise<Long> promise, long own) {
            return after(promise).heard(promise, own);
        }

        @Override
        public Promise<Void> ping() {
            return Promise.done();
        }

        @Override
        public Promise<Long> heard(Promise<Long> promise, long own) {
            return Promise.of(promise.get() + own);
        }
    }
}
