package dev.vatline.bench.sizes;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.bench.load.Mix;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Timers are numbered. */
interface Clock extends Remote {
    Promise<Void> setDistant(int from, int to);

    Promise<Void> cancel(int from, int to);

    /** Sets timers that are due within 100 ms. */
    Promise<Void> setNear(int from, int to);

    /** Resolves once this many have run, to the sum of their numbers. One that is early or distant spoils it. */
    Promise<Long> whenRung(int count);

    /** A clock's steps. */
    interface Steps {
        void ring(int number, Instant due);
    }

    /** A clock in a vat. */
    final class Saved extends Durable<Steps> implements Clock, Steps {
        private final Table<Integer, Timer> distant = table();
        private @Nullable Resolver<Long> listener;
        private int owed;
        private long sum;

        @Override
        public Promise<Void> setDistant(int from, int to) {
            IntStream.range(from, to).forEach(number -> {
                Duration delay = Duration.ofHours(1).plusMillis(Math.floorMod(Mix.of(0, number), 3_600_000));
                distant.put(number, schedule(delay, steps -> steps.ring(number, Instant.MAX)));
            });
            return Promise.done();
        }

        @Override
        public Promise<Void> cancel(int from, int to) {
            for (int number = from; number < to; number++) {
                Objects.requireNonNull(distant.get(number)).cancel();
                distant.remove(number);
            }
            return Promise.done();
        }

        @Override
        public Promise<Void> setNear(int from, int to) {
            for (int number = from; number < to; number++) {
                Instant due = now().plusMillis(1 + number % 100);
                at(due).ring(number, due);
            }
            return Promise.done();
        }

        @Override
        public Promise<Long> whenRung(int count) {
            Deferred<Long> rung = newPromise();
            listener = rung.resolver();
            owed = count;
            return rung.promise();
        }

        @Override
        public void ring(int number, Instant due) {
            sum += now().isBefore(due) ? Integer.MIN_VALUE : number;
            if (--owed == 0) {
                Objects.requireNonNull(listener).resolve(sum);
            }
        }
    }
}
