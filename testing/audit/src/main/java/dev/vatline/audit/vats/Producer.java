package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Sends far more than its connection's limits allow. */
public interface Producer extends Remote {
    int NOTE_BYTES = 8192;

    /**
     * Sends {@code calls} notes, one a turn, to a promise that it only then resolves to the target. Once there is room
     * it sends one more, renews the reference, and sends a last one. Returns the outcome of each.
     */
    Promise<List<Outcome>> flood(Target target, Actor forwarder, int calls);

    /** How often the step that it gave to {@code whenCut} ran. */
    Promise<Integer> cutsHeard();
}
