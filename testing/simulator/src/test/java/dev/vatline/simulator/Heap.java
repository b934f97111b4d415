package dev.vatline.simulator;

import java.lang.management.ManagementFactory;

/** Weighs the heap of the test itself. */
public final class Heap {
    private Heap() {}

    public static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
