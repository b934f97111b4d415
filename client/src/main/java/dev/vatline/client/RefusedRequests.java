package dev.vatline.client;

import dev.vatline.wire.Outcome;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sees that the program hears of each refusal, when the thread that made the request next asks whether it was saved. If no
 * result carries the failure, then until that thread has asked, so do other threads, or else whoever closes the client.
 * The loop owns it, until the session has ended.
 */
final class RefusedRequests {
    private int callersUntold;
    private Outcome.@Nullable Failure latest;
    private boolean hasAnotherHeard;
    private final AtomicLong lostSends = new AtomicLong();

    /** Any thread may call this. */
    Caller newCaller() {
        return new Caller(lostSends.get());
    }

    /** Refusals and {@linkplain #take questions} must come in the order in which their work was submitted. */
    void add(Draft draft, Outcome.Failure failure) {
        Caller caller = draft.caller;
        caller.refusal = caller.refusal == null ? failure : caller.refusal;
        if (draft.isOneWay()) {
            callersUntold += caller.hasLostSend ? 0 : 1;
            caller.hasLostSend = true;
            latest = failure;
            hasAnotherHeard = false;
            lostSends.incrementAndGet();
        }
    }

    /** The first of a caller's since it last asked, or else another's lost send. */
    Outcome.@Nullable Failure take(Caller caller) {
        Outcome.Failure refusal = caller.refusal;
        caller.refusal = null;
        if (caller.hasLostSend) {
            callersUntold--;
            caller.hasLostSend = false;
        }
        if (caller.lostSendsBefore == Long.MAX_VALUE) {
            return refusal;
        }
        boolean isNews = caller.lostSendsBefore < lostSends.get() || !hasAnotherHeard;
        caller.lostSendsBefore = lostSends.get();
        if (refusal != null || latest == null || callersUntold == 0 || !isNews) {
            return refusal;
        }
        hasAnotherHeard = true;
        return ClientFailures.unknown(
                "NotSaved", "another thread's send was refused: " + latest.type() + ": " + latest.message());
    }

    /** Null unless a send is lost, and nothing has told the program. */
    Outcome.@Nullable Failure untold() {
        return callersUntold == 0 || hasAnotherHeard ? null : latest;
    }
}
