package dev.vatline.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.vatline.platform.LowPriority;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Fits the JVM to a node's load as that changes, which its options alone cannot. */
final class JvmUpkeep {
    /** A node's options make a heap grow tenfold. Past this size, the pause for growing costs more than the room gains. */
    private static final long ROOMY_BYTES = 1 << 30;

    private static final String ROOMY_FREE_PERCENT = "50";

    /** Until the compiler has worked this long and then eased off, the loops gain more from its code than from its core. */
    private static final long URGENT_COMPILING_MILLIS = 15_000;

    private static final long PERIOD_MILLIS = 2_000;

    /** In each period. Until a look, the heap's new part fills with small pages. */
    private static final int LOOKS_AT_HEAP = 10;

    /** These threads come and go. */
    private static final List<String> CHORES = List.of("C2 Compiler", "rocksdb:", "vatline-compact");

    private JvmUpkeep() {}

    /** A clock that runs while the JVM compiles code or its heap gets pages. */
    static long warmingMillis() {
        return compilingMillis() + HeapPages.supplyingMillis();
    }

    /** Never returns. */
    static void run() {
        IdleHeap.keepSmall();
        LowPriority.forThisThread();
        long heapBytes = 0;
        while (true) {
            long compiledMillis = compilingMillis();
            for (int look = 0; look < LOOKS_AT_HEAP; look++) {
                heapBytes = tendHeap(heapBytes);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS / LOOKS_AT_HEAP));
            }
            if (compiledMillis > URGENT_COMPILING_MILLIS && compilingMillis() - compiledMillis < PERIOD_MILLIS / 3) {
                LowPriority.forThreads(CHORES);
            }
        }
    }

    /** Returns the heap's size. */
    private static long tendHeap(long formerBytes) {
        long heapBytes = Runtime.getRuntime().totalMemory();
        if (heapBytes > formerBytes) {
            if (heapBytes >= ROOMY_BYTES) {
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .setVMOption(IdleHeap.LEAST_FREE, ROOMY_FREE_PERCENT);
            }
            HeapPages.prepare();
        }
        return heapBytes;
    }

    private static long compilingMillis() {
        var compiler = ManagementFactory.getCompilationMXBean();
        return compiler == null ? Integer.MAX_VALUE : compiler.getTotalCompilationTime();
    }
}
