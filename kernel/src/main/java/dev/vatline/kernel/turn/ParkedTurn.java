package dev.vatline.kernel.turn;

import dev.vatline.wire.Outcome;

/**
 * A turn that a fault in its program has stopped. An object has at most one, and takes no other turn meanwhile.
 *
 * @param id that of its continuation, unless it is a call
 * @param timeMillis when it was first parked
 * @param failure of its latest attempt
 * @param waiting how many calls and steps wait behind it
 */
public record ParkedTurn(
        long id,
        long timeMillis,
        String vatName,
        long object,
        boolean isCall,
        Outcome.Failure failure,
        long attempts,
        long waiting) {}
