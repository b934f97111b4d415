package dev.vatline.kernel.turn;

/**
 * The calls that wait for an answer from outside the cluster: from one client's session, or from one service's workers.
 *
 * @param ageMillis of the oldest
 * @param trouble why that one has no answer, or empty if it is only slow
 */
public record Unanswered(String name, boolean isService, long calls, long ageMillis, String trouble) {
    private static final long STUCK_MILLIS = 5_000;
    private static final long SLOW_MILLIS = 60_000;

    public boolean isStuck() {
        return !trouble.isEmpty() && ageMillis >= STUCK_MILLIS;
    }

    public boolean isSlow() {
        return trouble.isEmpty() && ageMillis >= SLOW_MILLIS;
    }
}
