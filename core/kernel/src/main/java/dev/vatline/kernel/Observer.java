package dev.vatline.kernel;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hears of a kernel's work as it is done, and so before it has committed. The kernel has no clock or randomness, so
 * this is what times a span and names it.
 */
public interface Observer {
    /** Records nothing, and passes each context on as it came. */
    Observer NONE = new Observer() {};

    /** A client's request that sends something is about to run. Returns the context for its calls. */
    default @Nullable Trace requested(String session, @Nullable Trace trace) {
        return trace;
    }

    /**
     * Returns the context for the turn's calls, its continuations and the rest of its chain.
     *
     * @param via the promises that its call came through, or that its continuation waited for
     * @param result the promise that its caller has for the result, or {@code Names.NONE}
     */
    default @Nullable Trace turnStarted(@Nullable Trace trace, long[] via, long result) {
        return trace;
    }

    /** What a traced request or turn does. It follows {@link #requested}, or comes before {@link #turnEnded}. */
    default void acted(long vat, List<Act> acts, Outcome outcome) {}

    default void turnEnded(Delivery delivery, Outcome outcome) {}

    /**
     * So many calls with this context have been sent, or if negative, have ended here or gone on under another. Unlike a turn's
     * attempts, each is told of once, as it takes effect.
     */
    default void callsUnderWay(Trace trace, int change) {}

    /** A connection of this vat or session has passed a cap, so its sends on it are refused. */
    default void connectionCut(String vat) {}

    /** Follows {@link #turnEnded}, for each attempt that leaves a turn parked. */
    default void turnParked(Delivery delivery, Outcome.Failure why) {}
}
