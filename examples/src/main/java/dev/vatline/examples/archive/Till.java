package dev.vatline.examples.archive;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Takes payments, and has each one written to an {@link Archive}. */
public interface Till extends Remote {
    /** How many payments were taken, and how many of their rows the archive has confirmed. */
    record Tally(long taken, long archived) {}

    /** Answers with the payment's number. It does not wait for the archive. */
    Promise<Long> take(String payer, long cents);

    Promise<Tally> tally();
}
