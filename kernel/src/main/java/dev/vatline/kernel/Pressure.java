package dev.vatline.kernel;

/** What a kernel cannot see for itself: the time that its work takes, and how fast its disk and its clients are. */
public interface Pressure {
    Pressure NONE = new Pressure() {};

    /** Whether the present {@link Kernel#work} has gone on for long enough. */
    default boolean isLate() {
        return false;
    }

    /** Whether the present {@link Kernel#work} should do only what is expected to be brief. */
    default boolean wantsOnlyBriefWork() {
        return false;
    }

    /** Whether work that sends or saves much may go on now. If not, it is put off, and the rest goes ahead. */
    default boolean admitsHeavyWork() {
        return true;
    }

    /** Hears of each task that turned out to be heavy. */
    default void didHeavyWork(long bytes) {}

    /** What has been put out for one client, and is waiting for its socket. */
    default long unwrittenBytes(long connection) {
        return 0;
    }

    /** What has been put out for all clients, and is still in memory. */
    default long unwrittenBytes() {
        return 0;
    }
}
