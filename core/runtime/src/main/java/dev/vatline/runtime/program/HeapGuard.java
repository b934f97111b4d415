package dev.vatline.runtime.program;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Tells whether a turn that is reading a large saved value may go on. It may while half of the heap stays free. */
final class HeapGuard {
    private static final long MAX_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 2;

    /** What is in eden is nearly all garbage, or soon moves to one of these. */
    static final List<MemoryPoolMXBean> KEPT_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .toList();

    private HeapGuard() {}

    /** Garbage that has not been collected yet can make this true. */
    static boolean looksFull(double moreBytes) {
        long keptBytes = 0;
        for (MemoryPoolMXBean pool : KEPT_POOLS) {
            keptBytes += pool.getUsage().getUsed();
        }
        return keptBytes + moreBytes > MAX_KEPT_BYTES;
    }

    /** On the turn's own thread, so that it cannot go on allocating during the collection. */
    static boolean isFull(double moreBytes) {
        if (moreBytes <= MAX_KEPT_BYTES && looksFull(moreBytes)) {
            System.gc();
        }
        HeapRoom.current().look();
        return looksFull(moreBytes);
    }
}
