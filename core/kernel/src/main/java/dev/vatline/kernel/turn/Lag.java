package dev.vatline.kernel.turn;

/**
 * How far a subscriber is behind in one kernel.
 *
 * @param subscriber empty if the topic has none
 * @param entries it still counts those of vats that have left, until the subscriber passes their places
 * @param ageMillis of the oldest
 * @param trouble why its last batch failed, or empty
 */
public record Lag(String topic, String subscriber, long entries, long ageMillis, String trouble) {
    private static final long FAR_MILLIS = 60_000;

    public boolean isFar() {
        return ageMillis >= FAR_MILLIS;
    }

    /** The same subscriber's lag in two kernels. */
    public Lag plus(Lag other) {
        Lag older = ageMillis >= other.ageMillis ? this : other;
        return new Lag(topic, subscriber, entries + other.entries, older.ageMillis, older.trouble);
    }
}
