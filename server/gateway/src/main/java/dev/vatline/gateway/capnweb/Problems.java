package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.values.Outcomes;
import dev.vatline.values.ValueException;

/** The failures that start in the gateway. */
final class Problems {
    static final String ORIGIN = "gateway";

    /** The other side broke the protocol, so the conversation ends. */
    static final class Breach extends RuntimeException {
        Breach(String message) {
            super(message, null, false, false);
        }

        Failure failure() {
            return unknown("BadMessage", String.valueOf(getMessage()));
        }
    }

    private Problems() {}

    static Failure unsupported(String feature) {
        return notRun("UnsupportedFeature", "Vatline does not support " + feature);
    }

    static Failure notCallable(String why) {
        return notRun("NotCallable", why);
    }

    static Failure waitsForItself() {
        return notRun("Cycle", "this call waits for a value that depends on a call or an answer that must follow it");
    }

    static Failure gone() {
        return unknown(
                "ResultGone",
                "this result is no longer held. After a promise has been awaited, pass its value and not the promise."
                        + " A result that is neither awaited nor used is forgotten when its session needs the room");
    }

    static Failure notRun(String type, String message) {
        return new Failure(Failure.Certainty.NOT_RUN, type, message, ORIGIN);
    }

    static Failure unknown(String type, String message) {
        return new Failure(Failure.Certainty.UNKNOWN, type, message, ORIGIN);
    }

    /** For a call that was never sent. */
    static Failure notSent(RuntimeException cause) {
        return Outcomes.toFailure(Outcomes.notRun(expected(cause), ORIGIN));
    }

    /** For a result that cannot be shown, although its call may have run. */
    static Failure notShown(RuntimeException cause) {
        return Outcomes.toFailure(Outcomes.rejection(expected(cause), ORIGIN));
    }

    private static RuntimeException expected(RuntimeException cause) {
        if (cause instanceof Failure || cause instanceof ValueException) {
            return cause;
        }
        throw cause;
    }
}
