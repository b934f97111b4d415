package dev.vatline.simulator.recovery;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Trades on a fixed schedule, whatever became of earlier trades. In each it reserves on an account, and hands that to a
 * partner, who settles there. The settlement must follow the reservation, which takes another link.
 */
interface Trader extends Remote {
    /** Its trades so far. */
    record Books(long started, long settled, long wrong) {}

    Promise<Void> start(List<Trader> everyone, double tradesPerSecond);

    Promise<Books> stop();

    Promise<Void> reserve(long trade);

    Promise<Long> settleAt(Trader account, long trade);

    Promise<Long> settle(long trade);

    /** What a trader does later. */
    interface Steps {
        void tick();

        void check(Promise<Long> settlement, long trade);
    }

    /** A trader's vat. */
    final class Saved extends Durable<Steps> implements Trader, Steps {
        /** One that is behind its schedule catches up by this many trades a turn. */
        private static final int TRADES_PER_TURN = 20;

        private final int number;
        private final Table<Long, Boolean> reservations = table();
        private List<Trader> everyone = List.of();
        private double gapMillis;
        private double dueMillis;
        private boolean isStopped;
        private long started;
        private long settled;
        private long wrong;

        Saved(int number) {
            this.number = number;
        }

        @Override
        public Promise<Void> start(List<Trader> traders, double tradesPerSecond) {
            everyone = traders;
            gapMillis = 1000 / tradesPerSecond;
            dueMillis = now().toEpochMilli() + gapMillis * number / traders.size();
            tick();
            return Promise.done();
        }

        @Override
        public void tick() {
            if (isStopped) {
                return;
            }
            for (int i = 0; i < TRADES_PER_TURN && dueMillis <= now().toEpochMilli(); i++) {
                long trade = started++ * everyone.size() + number;
                SplittableRandom random = new SplittableRandom(trade);
                // The first accounts are the most popular.
                Trader account = everyone.get(random.nextInt(1 + random.nextInt(everyone.size())));
                account.reserve(trade);
                Promise<Long> settlement =
                        everyone.get(random.nextInt(everyone.size())).settleAt(account, trade);
                after(settlement).check(settlement, trade);
                dueMillis += gapMillis;
            }
            at(Instant.ofEpochMilli((long) Math.ceil(dueMillis))).tick();
        }

        @Override
        public void check(Promise<Long> settlement, long trade) {
            settled++;
            wrong += settlement.succeeded() && settlement.get() == trade ? 0 : 1;
        }

        @Override
        public Promise<Books> stop() {
            isStopped = true;
            return Promise.of(new Books(started, settled, wrong));
        }

        @Override
        public Promise<Void> reserve(long trade) {
            reservations.put(trade, true);
            return Promise.done();
        }

        @Override
        public Promise<Long> settleAt(Trader account, long trade) {
            return account.settle(trade);
        }

        @Override
        public Promise<Long> settle(long trade) {
            if (!reservations.containsKey(trade)) {
                throw new Refusal("trade " + trade + " was settled before it was reserved, or twice");
            }
            reservations.remove(trade);
            return Promise.of(trade);
        }
    }
}
