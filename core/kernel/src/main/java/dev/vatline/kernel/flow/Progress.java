package dev.vatline.kernel.flow;

/** How fast a count has lately risen, over the present period and the one before. Nothing is stored. */
public final class Progress {
    private record Mark(long count, long millis) {}

    private final long periodMillis;
    private Mark earlier;
    private Mark recent;

    public Progress(long periodMillis, long count, long nowMillis) {
        this.periodMillis = periodMillis;
        recent = new Mark(count, nowMillis);
        earlier = recent;
    }

    /** Notes the present count, and returns how much it has risen. */
    public long lately(long count, long nowMillis) {
        if (nowMillis - recent.millis >= periodMillis) {
            earlier = recent;
            recent = new Mark(count, nowMillis);
        }
        return Math.max(0, count - earlier.count);
    }

    /** The same, but returns how long a further rise would take. That is zero if the count stands still. */
    public long millisFor(long rise, long count, long nowMillis) {
        long risen = lately(count, nowMillis);
        return risen == 0 ? 0 : rise * (nowMillis - earlier.millis) / risen;
    }
}
