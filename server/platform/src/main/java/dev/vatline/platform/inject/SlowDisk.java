package dev.vatline.platform.inject;

import dev.vatline.platform.disk.RealDisk;
import org.jspecify.annotations.Nullable;

/** Makes a data folder's syncs slow. */
public final class SlowDisk {
    private static final String MICROS_PROPERTY = "vatline.syncDelayMicros";

    private SlowDisk() {}

    /** The JVM option that gives a node such a disk. */
    public static String javaOption(double syncMillis) {
        return "-D" + MICROS_PROPERTY + "=" + Math.round(syncMillis * 1000);
    }

    /** The disk itself, unless this JVM has the {@link #javaOption}, or while its node's conditions slow its syncs. */
    public static RealDisk ifInjected(RealDisk disk, @Nullable Injection injection) {
        // Shows how a node behaves on a network disk. It gains nothing else, and is off since it slows every commit.
        // Benchmarks turn it on with --sync-delay, as does `bench fault slow-disk`. See
        // journal/design/injected-faults.md.
        long always = Long.getLong(MICROS_PROPERTY, 0) * 1000;
        return new RealDisk(
                disk.path(),
                () -> injection == null
                        ? always
                        : Math.max(always, injection.conditions().syncNanos(injection.self())));
    }
}
