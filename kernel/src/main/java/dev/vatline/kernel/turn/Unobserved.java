package dev.vatline.kernel.turn;

import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;

/**
 * The failure of a continuation, a timer or a call whose result nobody watched.
 *
 * @param object the object whose turn failed, or {@link Names#NONE} if the call reached none. Only a failed turn can
 *     be retried.
 */
public record Unobserved(long id, long timeMillis, String vatName, long object, Outcome.Failure failure) {}
