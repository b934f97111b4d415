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

    /** Whether the disk is falling behind, so that before long everything would have to wait for it. */
    default boolean isStrained() {
        return false;
    }

    /** What has been put out for one client, and is waiting for its socket. */
    default long unwrittenBytes(long connection) {
        return 0;
    }

    /** What has been put out for all clients, and is still in memory. */
    default long unwrittenBytes() {
        return 0;
    }
}
