package dev.vatline.simulator.saved;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.time.Duration;

/** A vat whose work takes many turns. */
interface Agency extends Remote {
    Promise<Long> add(long amount);

    Promise<Long> addLater(long amount, Duration delay);

    Promise<Long> addWhenOpen(long amount);

    Promise<Long> addAt(Agency other, long amount);

    /** Creates an agency, and adds to it. */
    Promise<Long> found(String name, int kernel, long amount);

    void open();

    /** What an agency does later. */
    interface Steps {
        Promise<Long> book(long amount);
    }

    /** An agency's first object. */
    final class Office extends Durable<Steps> implements Agency, Steps {
        private final Table<Long, Long> refunds = table();
        private final Deferred<Boolean> opened = newPromise();
        private long total;

        @Override
        public Promise<Long> add(long amount) {
            return book(amount);
        }

        @Override
        public Promise<Long> book(long amount) {
            total += amount - refunds.getOrDefault(amount, 0L);
            return Promise.of(total);
        }

        @Override
        public Promise<Long> addLater(long amount, Duration delay) {
            return after(delay).book(amount);
        }

        @Override
        public Promise<Long> addWhenOpen(long amount) {
            return after(opened.promise()).book(amount);
        }

        @Override
        public Promise<Long> addAt(Agency other, long amount) {
            return other.add(amount);
        }

        @Override
        public Promise<Long> found(String name, int kernel, long amount) {
            return directory()
                    .create(name, Agency.class, Blueprint.of(Office.class).onKernel(kernel))
                    .add(amount);
        }

        @Override
        public void open() {
            opened.resolver().resolve(true);
        }
    }
}
