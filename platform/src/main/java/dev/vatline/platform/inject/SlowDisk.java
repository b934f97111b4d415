package dev.vatline.platform.inject;

import dev.vatline.platform.disk.RealDisk;

/** Makes a data folder's syncs slow. */
public final class SlowDisk {
    private static final String MICROS_PROPERTY = "vatline.syncDelayMicros";

    private SlowDisk() {}

    /** The JVM option that gives a node such a disk. */
    public static String javaOption(double syncMillis) {
        return "-D" + MICROS_PROPERTY + "=" + Math.round(syncMillis * 1000);
    }

    /** The disk itself, unless this JVM has the {@link #javaOption}. */
    public static RealDisk ifInjected(RealDisk disk) {
        // Shows how a node behaves on a network disk. It gains nothing else, and is off since it slows every commit.
        // Benchmarks turn it on with --sync-delay. See journal/injected-faults.md.
        return new RealDisk(disk.path(), Long.getLong(MICROS_PROPERTY, 0) * 1000);
    }
}
