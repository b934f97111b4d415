package dev.vatline.bench.crowd;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** One vat of a crowd. It can be an account, a payer or a sleeper. */
interface Member extends Remote {
    int BATCH_CALLS = 10;

    /** What it has done. {@code lastMillis} is when its last timer fired, or its last batch was answered. */
    record Counts(long deposits, long sent, long answered, long timers, long lastMillis) {}

    Promise<Long> deposit();

    /** Keeps one batch under way until a time. */
    Promise<Void> loop(Member account, long untilMillis);

    /** Sends a batch in each period, whatever the answers. */
    Promise<Void> offer(Member account, long dueMillis, long periodMillis, long rounds);

    Promise<Void> sleep(long untilMillis);

    Promise<Counts> counts();

    /** What a member does later. */
    interface Steps {
        void answered(List<Promise<Long>> batch, Member account, long untilMillis);

        void tick(Member account, long dueMillis, long periodMillis, long rounds);

        void wake();
    }

    /** A member's vat. */
    final class Saved extends Durable<Steps> implements Member, Steps {
        private long deposits;
        private long sent;
        private long answered;
        private long timers;
        private long lastMillis;

        @Override
        public Promise<Long> deposit() {
            return Promise.of(++deposits);
        }

        @Override
        public Promise<Void> loop(Member account, long untilMillis) {
            List<Promise<Long>> batch =
                    Stream.generate(account::deposit).limit(BATCH_CALLS).toList();
            sent += BATCH_CALLS;
            after(batch).answered(batch, account, untilMillis);
            return Promise.done();
        }

        @Override
        public void answered(List<Promise<Long>> batch, Member account, long untilMillis) {
            answered += batch.stream().filter(Promise::succeeded).count();
            lastMillis = now().toEpochMilli();
            if (lastMillis < untilMillis) {
                var _ = loop(account, untilMillis);
            }
        }

        @Override
        public Promise<Void> offer(Member account, long dueMillis, long periodMillis, long rounds) {
            if (rounds > 0) {
                at(Instant.ofEpochMilli(dueMillis)).tick(account, dueMillis, periodMillis, rounds);
            }
            return Promise.done();
        }

        @Override
        public void tick(Member account, long dueMillis, long periodMillis, long rounds) {
            var _ = loop(account, 0);
            var _ = offer(account, dueMillis + periodMillis, periodMillis, rounds - 1);
        }

        @Override
        public Promise<Void> sleep(long untilMillis) {
            at(Instant.ofEpochMilli(untilMillis)).wake();
            return Promise.done();
        }

        @Override
        public void wake() {
            timers++;
            lastMillis = now().toEpochMilli();
        }

        @Override
        public Promise<Counts> counts() {
            return Promise.of(new Counts(deposits, sent, answered, timers, lastMillis));
        }
    }
}
