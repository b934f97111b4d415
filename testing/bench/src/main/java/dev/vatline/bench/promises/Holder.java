package dev.vatline.bench.promises;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.load.Mix;

/** Holds promises from another vat, each with one waiting continuation. */
interface Holder extends Remote {
    /**
     * The continuations that have run.
     *
     * @param checksum the sum of {@link #term} over their values
     */
    record Progress(long ran, long wrong, long checksum) {}

    /** Asks for the promises with these ids. It answers when the decider has made them all. */
    Promise<Void> hold(long first, int count);

    Promise<Progress> progress();

    static long term(long id) {
        return Mix.of(0, id);
    }

    /** What the holder does later. */
    interface Steps {
        void resolved(Promise<Long> promise, long id);
    }

    /** The holder's vat. */
    final class Saved extends Durable<Steps> implements Holder, Steps {
        private final Decider decider;
        private long ran;
        private long wrong;
        private long checksum;

        Saved(Decider decider) {
            this.decider = decider;
        }

        @Override
        public Promise<Void> hold(long first, int count) {
            for (long id = first; id < first + count; id++) {
                Promise<Long> promise = decider.promise(id);
                after(promise).resolved(promise, id);
            }
            return decider.ping();
        }

        @Override
        public void resolved(Promise<Long> promise, long id) {
            ran++;
            checksum += term(id);
            wrong += promise.succeeded() && promise.get() == id ? 0 : 1;
        }

        @Override
        public Promise<Progress> progress() {
            return Promise.of(new Progress(ran, wrong, checksum));
        }
    }
}
