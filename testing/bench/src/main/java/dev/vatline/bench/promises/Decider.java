package dev.vatline.bench.promises;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;

/** Makes promises, and keeps their resolvers until it is told to use them all. */
interface Decider extends Remote {
    /** A promise for the id. */
    Promise<Long> promise(long id);

    Promise<Void> ping();

    Promise<Void> resolveAll();

    /** What the decider does later. */
    interface Steps {
        Promise<Void> resolveSome();
    }

    /** The decider's vat. */
    final class Saved extends Durable<Steps> implements Decider, Steps {
        private static final int PER_TURN = 500;

        private final Table<Long, Resolver<Long>> resolvers = table();
        private long next;

        @Override
        public Promise<Long> promise(long id) {
            Deferred<Long> deferred = newPromise();
            resolvers.put(id, deferred.resolver());
            return deferred.promise();
        }

        @Override
        public Promise<Void> ping() {
            return Promise.done();
        }

        @Override
        public Promise<Void> resolveAll() {
            next = 0;
            return resolveSome();
        }

        @Override
        public Promise<Void> resolveSome() {
            var page = resolvers.read(resolvers.range(next, null), PER_TURN);
            for (var row : page.rows()) {
                row.value().resolve(row.key());
                resolvers.remove(row.key());
                next = row.key() + 1;
            }
            return page.hasMore() ? later().resolveSome() : Promise.done();
        }
    }
}
