package dev.vatline.client;

import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Sees that the program hears of each refusal: when the thread that made the request next asks whether it was saved, or else,
 * if no result carries the failure, when it closes the client. The loop owns it, until the session has ended.
 */
final class RefusedRequests {
    private int callersUntold;
    private Outcome.@Nullable Failure latest;

    void add(Draft draft, Outcome.Failure failure) {
        Caller caller = draft.caller;
        if (caller.refusal == null) {
            caller.refusal = failure;
        }
        if (draft.isOneWay()) {
            callersUntold += caller.hasLostSend ? 0 : 1;
            caller.hasLostSend = true;
            latest = failure;
        }
    }

    /** The first of a caller's since it last asked. */
    Outcome.@Nullable Failure take(Caller caller) {
        Outcome.Failure refusal = caller.refusal;
        callersUntold -= caller.hasLostSend ? 1 : 0;
        caller.hasLostSend = false;
        caller.refusal = null;
        return refusal;
    }

    /** Null unless a send is lost, and nothing has told the program. */
    Outcome.@Nullable Failure untold() {
        return callersUntold == 0 ? null : latest;
    }
}
