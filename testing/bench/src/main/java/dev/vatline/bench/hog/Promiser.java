package dev.vatline.bench.hog;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.bench.calls.Counter;
import java.util.ArrayList;
import java.util.List;

/** A vat that makes many promises for other vats to wait on, and resolves them all in one turn. */
interface Promiser extends Remote {
    /** Gives each new promise to every watcher. */
    void promise(int count, List<Watcher> watchers);

    Promise<Void> resolveAll(Counter counter);

    /** A vat that queues a call on each promise that it gets, and waits for the promise and for the answer. */
    interface Watcher extends Remote {
        void watch(Counter promised);

        Promise<Seen> seen();
    }

    /** A watcher's counts, of which the last two include only successes. */
    record Seen(long watched, long resolved, long answered) {}

    /** What a watcher waits to do. */
    interface Steps {
        void resolved(Counter promised);

        void answered(Promise<Long> answer);
    }

    /** A promiser's vat. */
    final class Saved extends Durable<Void> implements Promiser {
        private final List<Resolver<Counter>> resolvers = new ArrayList<>();

        @Override
        public void promise(int count, List<Watcher> watchers) {
            for (int i = 0; i < count; i++) {
                Deferred<Counter> made = newPromise();
                resolvers.add(made.resolver());
                watchers.forEach(watcher -> watcher.watch(made.promise().as(Counter.class)));
            }
        }

        @Override
        public Promise<Void> resolveAll(Counter counter) {
            resolvers.forEach(resolver -> resolver.resolve(counter));
            resolvers.clear();
            return Promise.done();
        }
    }

    /** A watcher's vat. */
    final class SavedWatcher extends Durable<Steps> implements Watcher, Steps {
        private long watched;
        private long resolved;
        private long answered;

        @Override
        public void watch(Counter promised) {
            watched++;
            Promise<Long> answer = promised.increment(new byte[Counter.PAYLOAD_BYTES]);
            after(promised).resolved(promised);
            after(answer).answered(answer);
        }

        @Override
        public void resolved(Counter promised) {
            resolved += Promise.of(promised).succeeded() ? 1 : 0;
        }

        @Override
        public void answered(Promise<Long> answer) {
            answered += answer.succeeded() ? 1 : 0;
        }

        @Override
        public Promise<Seen> seen() {
            return Promise.of(new Seen(watched, resolved, answered));
        }
    }
}
