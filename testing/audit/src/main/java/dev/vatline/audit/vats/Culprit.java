package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Passes the limits of a turn on request. */
public interface Culprit extends Remote {
    /** A limit to pass, and the type of failure that the manual gives for it. */
    enum Excess {
        NONE(""),
        ENDLESS_LOOP("TurnAborted"),
        ENDLESS_RECURSION("TurnAborted"),
        ENDLESS_ALLOCATION("TurnAborted"),
        /** The method catches the error, and returns as if nothing had happened. */
        CAUGHT_LOOP("TurnAborted"),
        DEEP_VALUE("ValueTooDeep");

        public final String failure;

        Excess(String failure) {
            this.failure = failure;
        }
    }

    /** Counts the turn and sends the note, and then commits the excess. Returns the count. */
    Promise<Integer> commit(Excess excess, Target target, Note note);
}
