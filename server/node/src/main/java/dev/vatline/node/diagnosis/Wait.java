package dev.vatline.node.diagnosis;

import org.jspecify.annotations.Nullable;

/**
 * One step in a chain of waits. It is held up by the steps after it that are one deeper.
 *
 * @param subject the name of the promise, object, continuation or vat that it is about, or nothing
 * @param waitedMillis null where no time is kept
 * @param text may contain anything that programs and clients have chosen as names
 */
public record Wait(
        int depth,
        Kind kind,
        int kernel,
        String subject,
        @Nullable Long waitedMillis,
        String text) {
    /** What kind of wait it is. */
    public enum Kind {
        /** A promise that waits for its resolver to be used. */
        UNDECIDED,
        /** A promise that waits for a call's outcome. */
        RESULT,
        /** A promise that has been resolved to another. */
        FORWARDED,
        /** A promise whose outcome is known at its home. */
        DECIDED,
        /** A vat or a client has the resolver, and nothing obliges it to use it. */
        KEPT,
        CONTINUATION,
        TIMER,
        /** A call in the queue of a promise. */
        QUEUED,
        INBOX,
        /** A client has the call, and has not answered. */
        CLIENT,
        FENCE,
        SEAM,
        /** A call or a step that is parked, or must follow a turn that is. */
        STALLED,
        /** A turn that a fault in its program has stopped. */
        PARKED,
        PACED,
        /** A connection that is over its soft limit. */
        BACKLOG,
        CUT,
        LINK,
        SILENT,
        /** The chain leads back to itself. */
        DEADLOCK,
        /** It was not found at rest anywhere. */
        MOVING,
        /** The chain is longer than is shown. */
        MORE
    }
}
