package dev.vatline.kernel.turn;

import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;

/**
 * The failure of a step, a timer or a call whose result nobody watched.
 *
 * @param object the object whose turn failed, or {@link Names#NONE} if there is no message to send again
 * @param times how often it has happened since {@code timeMillis}. Failures with a message are listed one by one.
 */
public record Unobserved(long id, long timeMillis, String vatName, long object, Outcome.Failure failure, long times) {}
