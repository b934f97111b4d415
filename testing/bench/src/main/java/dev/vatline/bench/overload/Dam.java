package dev.vatline.bench.overload;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Has a promise for the sink, behind which messages pile up until it is resolved. */
interface Dam extends Remote {
    Sink sink();

    Promise<Void> open(Sink sink);

    /** Its answer shows that everything sent earlier from the caller's kernel has reached this one. */
    Promise<Void> ping();

    /** The dam's vat. */
    final class Saved extends Durable<Void> implements Dam {
        private final Deferred<Sink> sink = newPromise();

        @Override
        public Sink sink() {
            return sink.promise().as(Sink.class);
        }

        @Override
        public Promise<Void> open(Sink real) {
            sink.resolver().resolve(real);
            return Promise.done();
        }

        @Override
        public Promise<Void> ping() {
            return Promise.done();
        }
    }
}
