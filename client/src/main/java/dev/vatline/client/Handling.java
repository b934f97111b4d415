package dev.vatline.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run of a method of the program's. Its answer follows the requests that were sent for it, or a crash could lose them after the
 * caller had been told.
 *
 * @param draftsBefore how many drafts the client had when the method began
 * @param decision who decided the promise that the method returned, if that is the program's own
 */
record Handling(UUID call, long draftsBefore, @Nullable Decision decision) {
    /** The thread that decided a promise, the call that it was working for, and how many drafts the client had by then. */
    record Decision(Caller thread, @Nullable UUID cause, long draftsBefore) {}

    Handling decidedBy(@Nullable OwnPromise promise) {
        return promise == null ? this : new Handling(call, draftsBefore, promise.decider);
    }
}
