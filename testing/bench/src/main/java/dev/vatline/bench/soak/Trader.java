package dev.vatline.bench.soak;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** A vat of the soak. Its state has a fixed size, so whatever grows is the kernel's doing. */
interface Trader extends Remote {
    /** What becomes of a promise. */
    enum Fate {
        KEPT,
        REJECTED,
        /** Its resolver is let go unused. */
        DROPPED
    }

    /** The calls of {@link #note} that have run. */
    record Tally(long notes, long outOfOrder) {}

    Promise<Void> meet(List<Trader> everyone);

    Trader via(int other);

    Promise<Long> echo(long value);

    /** Checks that each client's serial numbers come in order. */
    Promise<Long> note(int client, long serial);

    /** Changes the tally, and throws. */
    Trader refuse();

    /** A new object, which lives only while someone refers to it. */
    Trader sibling();

    /** A promise for this object, which meets its fate after a delay. */
    Trader pledge(Fate fate, long delayMillis);

    /** Calls {@link #echo} on a promise and passes on the outcome, or gives up after a while and answers -1. */
    Promise<Long> ask(Trader promised, long value, long patienceMillis);

    /** Gets a promise from another vat, hands it to a third, and lets it go. Neither waits for it. */
    Promise<Void> abandon(int maker, int third, Fate fate, long delayMillis);

    void ignore(Trader promised);

    Promise<Tally> tally();
}
