package dev.vatline.kernel;

/**
 * How many entries a kernel's tables have.
 *
 * @param places promises whose home is here
 * @param promiseHandles c-list entries for promises whose holder has not been told
 * @param settledPromises promises that have retired, and whose value a vat keeps as its own data
 * @param objectHandles c-list entries for objects and resolvers
 * @param tickets subscriptions to promises: those that wait here for an answer, and a place's watchers after its first
 * @param heldFrames frames in inboxes, in places' queues and at the gate
 * @param unacknowledgedFrames frames in outboxes
 * @param failures that nobody observed, and that have not been dismissed
 * @param stalledTurns calls and steps that are parked, wait to send near the hard cap, or wait behind one that does either
 * @param anomalies frames that named something that does not exist, since this leader started. Zero among sound kernels.
 */
public record Census(
        long vats,
        long sessions,
        long objects,
        long places,
        long promiseHandles,
        long settledPromises,
        long objectHandles,
        long tickets,
        long seams,
        long continuations,
        long heldFrames,
        long unacknowledgedFrames,
        long failures,
        long parkedTurns,
        long stalledTurns,
        long anomalies) {
    /** The entries that exist only for promises in flight. Zero at rest, once every promise has resolved. */
    public long promiseEntries() {
        return places + promiseHandles + tickets + seams + heldFrames;
    }
}
