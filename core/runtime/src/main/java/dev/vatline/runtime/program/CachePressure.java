package dev.vatline.runtime.program;

import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/** Drops libraries' caches, by dropping their classes, before they fill the heap. No answer depends on them. */
final class CachePressure {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** A cache grows by no more than its thread allocates. */
    private static final long BYTES_BETWEEN_LOOKS = HEAP_BYTES / 64;

    private static final ThreadLocal<long[]> LOOKED_AT_BYTES = ThreadLocal.withInitial(() -> new long[1]);
    private static final Set<ProgramCopies> PROGRAMS = Collections.newSetFromMap(new WeakHashMap<>());

    /** What was left when the caches were last dropped. If the node needs that much itself, dropping must not go on and on. */
    private static long floorBytes;

    private CachePressure() {}

    static synchronized void watch(ProgramCopies program) {
        PROGRAMS.add(program);
    }

    /** Follows a turn that may have used a library. */
    static void turnEnded() {
        long[] lookedAt = LOOKED_AT_BYTES.get();
        long allocatedBytes = Meter.THREADS.getCurrentThreadAllocatedBytes();
        if (allocatedBytes - lookedAt[0] > BYTES_BETWEEN_LOOKS) {
            lookedAt[0] = allocatedBytes;
            look();
        }
    }

    private static synchronized void look() {
        long keptBytes = keptBytes();
        floorBytes = Math.min(floorBytes, keptBytes);
        long roomBytes = HEAP_BYTES - floorBytes;
        if (keptBytes < Math.max(HEAP_BYTES / 8 * 5, floorBytes + roomBytes / 2)) {
            return;
        }
        System.gc();
        if (keptBytes() > Math.max(HEAP_BYTES / 2, floorBytes + roomBytes / 4)) {
            PROGRAMS.forEach(ProgramCopies::dropAll);
            LibraryLocals.clear();
            System.gc();
            floorBytes = keptBytes();
            System.getLogger(CachePressure.class.getName())
                    .log(
                            System.Logger.Level.WARNING,
                            "Dropped the caches of programs' libraries, since half of the heap was in use. "
                                    + (floorBytes >> 20) + " MiB still are");
        }
    }

    /** ZGC has no eden, and lets its young pool fill with garbage. */
    private static long keptBytes() {
        long bytes = 0;
        for (MemoryPoolMXBean pool : HeapGuard.KEPT_POOLS) {
            MemoryUsage usage = pool.getName().contains("Young") ? pool.getCollectionUsage() : pool.getUsage();
            bytes += usage == null ? 0 : usage.getUsed();
        }
        return bytes;
    }
}
