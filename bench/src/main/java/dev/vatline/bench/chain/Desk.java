package dev.vatline.bench.chain;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;

/** Sends one vat's share of the peak load, and checks every answer. */
interface Desk extends Remote {
    /**
     * Starts operations at random times, whatever became of earlier ones, and keeps some promises unresolved.
     *
     * @param limit when it stops by itself, in case its generator has died
     */
    Promise<Void> start(double callsPerSecond, int promises, Duration limit);

    /** Keeps this many operations under way, however fast they end. */
    Promise<Void> saturate(int operations, Duration limit);

    /** Starts nothing more. */
    Promise<Void> stop();

    Promise<Ledger> ledger();
}
