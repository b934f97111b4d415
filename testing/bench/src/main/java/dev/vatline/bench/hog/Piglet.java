package dev.vatline.bench.hog;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.overload.Sink;
import java.util.Arrays;

/** One of a hog's many objects. */
interface Piglet extends Remote {
    Promise<Boolean> isWhole(long seed, long number);

    /** What a piglet waits to do. */
    interface Steps {
        void never();
    }

    /** It has fields, a resolver, an unresolved promise and a continuation. */
    final class Saved extends Durable<Steps> implements Piglet, Steps {
        private final Deferred<Void> waiting = newPromise();
        private final byte[] content;

        Saved(byte[] content) {
            this.content = content;
            after(waiting.promise()).never();
        }

        @Override
        public Promise<Boolean> isWhole(long seed, long number) {
            return Promise.of(Arrays.equals(content, Sink.content(seed, 0, number, content.length)));
        }

        @Override
        public void never() {}
    }
}
