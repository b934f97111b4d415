package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Instant;
import java.util.List;

/** One of a line of vats that pass parcels on. Saved folders hold these names, as they do those of {@link Depot} and its fields. */
interface Courier extends Remote {
    Promise<Void> handTo(Courier next);

    /** Sends numbered parcels down the line, a few milliseconds apart. */
    void dispatch(int parcels);

    /** Answers with the parcel's number, once the last of the line has it. */
    Promise<Integer> carry(int parcel);

    /** Starts a step that has a fault, and so is parked, until that time. */
    void openAt(Instant time);

    void remindAt(Instant time);

    Promise<List<Integer>> carried();

    /** The answers to what it has dispatched. */
    Promise<List<Integer>> receipts();

    Promise<List<String>> notes();

    /** Two fields that were saved while they held one list. */
    Promise<List<List<String>>> labels();
}
