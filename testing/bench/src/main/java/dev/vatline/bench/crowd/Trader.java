package dev.vatline.bench.crowd;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Instant;

/** One vat of a line of payments: a payer, an agent that passes each payment on, or the account at its end. */
interface Trader extends Remote {
    /** What it has done. A payment is wrong if it is not the next of its line. */
    record Counts(long sent, long taken, long wrong) {}

    Promise<Void> payTo(Trader next);

    Promise<Void> burst(int payments);

    /** Pays once in each period, whatever the answers. It makes up for late payments, but only until a time. */
    Promise<Void> offer(long dueMillis, long periodMillis, long untilMillis);

    void take(long number, byte[] memo);

    /** Answers from the end of the line. */
    Promise<Long> balance();

    Promise<Counts> counts();

    /** What a trader does later. */
    interface Steps {
        void tick(long dueMillis, long periodMillis, long untilMillis);
    }

    /** A trader's vat. */
    final class Saved extends Durable<Steps> implements Trader, Steps {
        private static final int MEMO_BYTES = 1_000;

        /** About a quarter of a millisecond, so that the accounts' kernel is the first to run out of time. */
        private static final int CHECK_ROUNDS = 100_000;

        private Trader next = this;
        private boolean isAccount = true;
        private long sent;
        private long taken;
        private long wrong;
        private long digest;

        @Override
        public Promise<Void> payTo(Trader payee) {
            next = payee;
            isAccount = false;
            return Promise.done();
        }

        @Override
        public Promise<Void> burst(int payments) {
            for (int left = payments; left > 0; left--) {
                pay();
            }
            return Promise.done();
        }

        @Override
        public Promise<Void> offer(long dueMillis, long periodMillis, long untilMillis) {
            at(Instant.ofEpochMilli(dueMillis)).tick(dueMillis, periodMillis, untilMillis);
            return Promise.done();
        }

        @Override
        public void tick(long dueMillis, long periodMillis, long untilMillis) {
            if (now().toEpochMilli() < untilMillis) {
                pay();
                var _ = offer(dueMillis + periodMillis, periodMillis, untilMillis);
            }
        }

        @Override
        public void take(long number, byte[] memo) {
            wrong += number == ++taken ? 0 : 1;
            if (!isAccount) {
                next.take(number, memo);
                return;
            }
            long sum = digest;
            for (int round = 0; round < CHECK_ROUNDS; round++) {
                sum = sum * 6364136223846793005L + (sum >>> 29) + round;
            }
            digest = sum;
        }

        @Override
        public Promise<Long> balance() {
            return isAccount ? Promise.of(taken) : next.balance();
        }

        @Override
        public Promise<Counts> counts() {
            return Promise.of(new Counts(sent, taken, wrong));
        }

        private void pay() {
            next.take(++sent, new byte[MEMO_BYTES]);
        }
    }
}
