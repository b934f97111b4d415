package dev.vatline.bench.chain;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Sends one vat's share of the peak load, and checks every answer. */
interface Desk extends Remote {
    /** Starts operations at random times, whatever became of earlier ones, and keeps some promises unresolved. */
    Promise<Void> start(double callsPerSecond, int promises);

    /** Starts nothing more. */
    Promise<Void> stop();

    Promise<Ledger> ledger();
}
