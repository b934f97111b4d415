package dev.vatline.examples.archive;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** A store outside the cluster. A client exports it, and calls to it wait while no client is there. */
public interface Archive extends Remote {
    /** Succeeds once the payment's row is in the store. */
    Promise<Void> write(String payer, long cents);
}
