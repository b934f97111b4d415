package dev.vatline.kernel;

import java.time.Duration;

/**
 * What an operator can tune in a kernel.
 *
 * @param cachedRows how many rows of each table stay in memory between batches
 * @param lazyMillis how long acknowledgments and counts wait for other traffic to ride on
 * @param resendMillis how long a link waits for an acknowledgment before it sends again
 * @param sessionMillis how long a session without a name outlives its connection
 * @param lastingSessionMillis how long a named session outlives its connection
 * @param idempotencyMillis how long an idempotency key is remembered
 */
public record Settings(
        int cachedRows,
        long lazyMillis,
        long resendMillis,
        long sessionMillis,
        long lastingSessionMillis,
        long idempotencyMillis,
        Caps caps) {
    public static final Settings DEFAULT = new Settings(
            32_768,
            100,
            600,
            Duration.ofMinutes(10).toMillis(),
            Duration.ofDays(7).toMillis(),
            Duration.ofDays(1).toMillis());

    /** With the default caps. */
    public Settings(
            int cachedRows,
            long lazyMillis,
            long resendMillis,
            long sessionMillis,
            long lastingSessionMillis,
            long idempotencyMillis) {
        this(
                cachedRows,
                lazyMillis,
                resendMillis,
                sessionMillis,
                lastingSessionMillis,
                idempotencyMillis,
                Caps.DEFAULT);
    }

    public Settings with(Caps newCaps) {
        return new Settings(
                cachedRows, lazyMillis, resendMillis, sessionMillis, lastingSessionMillis, idempotencyMillis, newCaps);
    }
}
