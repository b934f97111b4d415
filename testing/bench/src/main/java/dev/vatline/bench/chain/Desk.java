package dev.vatline.bench.chain;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;

/** Sends one vat's share of the peak load, and checks every answer. */
interface Desk extends Remote {
    /** Keeps this many promises unresolved while it runs. If it has more, the rest are not replaced. */
    Promise<Void> keep(int promises, Duration limit);

    /**
     * Starts operations at random times, whatever became of earlier ones.
     *
     * @param limit when it stops by itself, in case its generator has died
     */
    Promise<Void> start(double callsPerSecond, Duration limit);

    /** Keeps this many operations under way, however fast they end. */
    Promise<Void> saturate(int operations, Duration limit);

    /** Starts nothing more. */
    Promise<Void> stop();

    Promise<Ledger> ledger();
}
