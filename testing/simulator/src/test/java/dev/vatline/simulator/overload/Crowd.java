package dev.vatline.simulator.overload;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Many light payers in kernel 0 pay on their timers. Each has an account of its own in kernel 1, where a turn is slow. */
final class Crowd {
    static final int PAYERS = 200;

    /** How many payments kernel 1 can take in a second. */
    static final int CAPACITY = 1_000;

    static final Caps CAPS = Caps.DEFAULT.forHeap(64 << 20, 1);

    interface Payer extends Remote {
        /** Pays on a fixed schedule, and so makes up for a payment that was late. */
        void start(Sink account, Instant first, Duration gap, int payments);
    }

    interface PayerSteps {
        void pay(Sink account, Instant due, Duration gap, int payments);
    }

    static final class TimedPayer extends Durable<PayerSteps> implements Payer, PayerSteps {
        private final int memoBytes;
        private int paid;

        TimedPayer(int memoBytes) {
            this.memoBytes = memoBytes;
        }

        @Override
        public void start(Sink account, Instant first, Duration gap, int payments) {
            at(first).pay(account, first, gap, payments);
        }

        @Override
        public void pay(Sink account, Instant due, Duration gap, int payments) {
            var _ = account.take(++paid, new byte[memoBytes]);
            if (payments > 1) {
                start(account, due.plus(gap), gap, payments - 1);
            }
        }
    }

    /** Passes each payment on. */
    static final class Agent extends Durable<Void> implements Sink {
        private final Sink account;

        Agent(Sink account) {
            this.account = account;
        }

        @Override
        public Promise<Void> take(int number, byte[] padding) {
            var _ = account.take(number, padding);
            return Promise.done();
        }

        @Override
        public Promise<Integer> taken() {
            return account.taken();
        }

        @Override
        public Promise<byte[]> give(int bytes) {
            return account.give(bytes);
        }
    }

    /** Payments of this size crowd the link. Small ones get through it, and wait in the accounts' inboxes. */
    private static final int MEMO_BYTES = 2_000;

    final Waterworks works;
    final World world;
    final List<Sink> accounts = new ArrayList<>();
    private final List<Payer> payers = new ArrayList<>();
    private final int memoBytes;
    private int agents;

    /** How many turns the accounts have had. */
    long turns;

    /** And how many the payers have had. */
    long payerTurns;

    Crowd(int replicas) {
        this(World.plan().replicas(replicas), MEMO_BYTES);
    }

    Crowd(Plan plan, int memoBytes) {
        this.memoBytes = memoBytes;
        works = new Waterworks(
                plan.regions("east").nodesPerRegion(3).instantDisks().turnTimes(delivery -> timeOf(delivery.vatName())),
                CAPS);
        world = works.world;
        for (int i = 0; i < PAYERS; i++) {
            accounts.add(
                    make("account/" + i, Sink.class, Blueprint.of(Counter.class).onKernel(1)));
            payers.add(payerOn(0, "payer/" + i));
        }
        turns = 0;
        payerTurns = 0;
    }

    Payer payerOn(int kernel, String name) {
        return make(name, Payer.class, Blueprint.of(TimedPayer.class, memoBytes).onKernel(kernel));
    }

    /** Has each payer reach its account through one more agent. */
    void addAgents(int kernel) {
        for (int i = 0; i < PAYERS; i++) {
            accounts.set(
                    i,
                    make(
                            "agent/" + agents++,
                            Sink.class,
                            Blueprint.of(Agent.class, accounts.get(i)).onKernel(kernel)));
        }
    }

    /** Starts to offer so many times the capacity, and returns how many payments each payer will make. */
    int offer(double load, Duration time) {
        Duration gap = Duration.ofMillis(Math.round(1000.0 * PAYERS / CAPACITY / load));
        int payments = (int) time.dividedBy(gap);
        for (int i = 0; i < PAYERS; i++) {
            payers.get(i)
                    .start(accounts.get(i), world.now().plus(gap.multipliedBy(i).dividedBy(PAYERS)), gap, payments);
        }
        return payments;
    }

    private <T extends Remote> T make(String name, Class<T> type, Blueprint blueprint) {
        return works.client.await(works.client.create(name, type, blueprint));
    }

    private Duration timeOf(String vat) {
        payerTurns += vat.startsWith("payer/") ? 1 : 0;
        if (!vat.startsWith("account/")) {
            return Duration.ofNanos(Costs.TWO_CORES.turnNanos());
        }
        turns++;
        return Duration.ofSeconds(1).dividedBy(CAPACITY);
    }
}
