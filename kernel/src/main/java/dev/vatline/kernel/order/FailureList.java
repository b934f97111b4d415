package dev.vatline.kernel.order;

import dev.vatline.wire.Outcome;

/** All that the ordering protocol needs of the operator's list of failures. */
public interface FailureList {
    /** Lists a failure that has no call to send again. */
    void add(Outcome.Failure failure);

    /** Lists the call that was undone when a promise failed, and returns false if none was kept. */
    boolean addUndoneCall(long promise);

    /** Drops the call that was kept for a promise, if any. */
    void dropUndoneCall(long promise);
}
