package dev.vatline.runtime.logging;

import java.time.Instant;
import org.slf4j.event.Level;

/**
 * One thing that a vat logged, or one of its failures.
 *
 * @param timeMillis of its turn
 * @param trace 32 hex digits, or empty if the turn is in no trace
 * @param stack of its exception and that one's causes, or empty
 * @param isUndone whether its turn failed, so that nothing which the turn did took effect
 */
public record LogLine(
        long timeMillis,
        String vat,
        String trace,
        Level level,
        String logger,
        String message,
        String stack,
        boolean isUndone) {
    LogLine undone() {
        return new LogLine(timeMillis, vat, trace, level, logger, message, stack, true);
    }

    public int sizeChars() {
        return vat.length() + trace.length() + logger.length() + message.length() + stack.length();
    }

    /** Fit for a terminal. Only the first line starts at the margin, so no text can pass for another entry. */
    @Override
    public String toString() {
        String text = String.join(
                " ",
                Instant.ofEpochMilli(timeMillis).toString(),
                level.name(),
                vat + (trace.isEmpty() ? "" : " trace=" + trace) + (isUndone ? " (undone)" : ""),
                logger + ":",
                stack.isEmpty() ? message : message + "\n" + stack);
        return text.replaceAll("\\R", "\n    ").replaceAll("[\\p{Cc}\\p{Cf}&&[^\\n]]", "?");
    }
}
