package dev.vatline.cli.demo;

import dev.vatline.api.Promise;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.kernel.Census;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Counts the money in every account, and the entries in every kernel's tables. */
final class Audit {
    private static final int PATIENCE_SECONDS = 30;
    private static final Duration POLL = Duration.ofMillis(50);

    private final Exchange exchange;
    private final Narrator narrator;

    Audit(Exchange exchange, Narrator narrator) {
        this.exchange = exchange;
        this.narrator = narrator;
    }

    void run() {
        narrator.chapter("Count everything");
        List<Promise<Position>> audits =
                exchange.banks().stream().map(Bank::audit).toList();
        Position total = audits.stream().map(exchange::await).reduce(Position.EMPTY, Position::plus);
        String deposited = Narrator.money(exchange.depositedCents());
        narrator.confirm(
                "money is conserved; " + deposited + " was deposited, and all accounts hold",
                Narrator.money(total.balance()),
                deposited);
        narrator.confirm("in flight or in doubt", Narrator.money(total.inFlight() + total.inDoubt()), "0.00");

        narrator.confirm("entries in the promise tables of all kernels", promiseEntriesAtRest(), 0L);
        narrator.confirm("saved steps that still wait", exchange.count(Census::continuations), 0L);
        narrator.confirm("failures that nobody saw", exchange.count(Census::failures), 0L);
        narrator.verify("frames that named nothing", exchange.count(Census::anomalies), 0L);
    }

    /** The frames that retire a promise are sent lazily, so the last of them may still be on their way. */
    private long promiseEntriesAtRest() {
        Stopwatch waited = Stopwatch.start();
        long entries = exchange.count(Census::promiseEntries);
        while (entries > 0 && waited.seconds() < PATIENCE_SECONDS) {
            LockSupport.parkNanos(POLL.toNanos());
            entries = exchange.count(Census::promiseEntries);
        }
        return entries;
    }
}
