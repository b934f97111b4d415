package dev.vatline.audit.vats;

import java.util.List;

/** One thing that the holder of a reference does with it. A list of moves is a plan. */
public sealed interface Move {
    /** Sends a numbered note. */
    record Send(int id, Style style) implements Move {}

    /** Gives the reference to an actor, with a plan of its own. */
    record Pass(int actor, List<Move> plan, Return back) implements Move {}

    /** Waits for the reference to settle, and goes on with the promise or with its value. */
    record Wait(boolean takeValue) implements Move {}

    /** Goes on in a later turn. */
    record Sleep(int millis) implements Move {}

    /** How a send's result is used. A kernel may treat each use differently. */
    enum Style {
        ONE_WAY,
        IGNORED,
        AWAITED,
        /** The note carries the very reference that it is sent on. */
        CARRYING
    }

    /** Whether the giver goes on with a promise for the reference that the actor's plan ends with. */
    enum Return {
        NEVER,
        AS_RESULT,
        BY_RESOLVER
    }
}
