package dev.vatline.kernel.turn;

import dev.vatline.wire.Outcome;

/**
 * A turn that a fault in its program has stopped. Its object takes no other turn meanwhile, unless it is a step that is
 * {@linkplain Turn.Parked#ALONE parked alone}.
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
