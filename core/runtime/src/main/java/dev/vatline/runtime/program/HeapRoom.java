package dev.vatline.runtime.program;

import java.util.concurrent.atomic.AtomicLong;

/** How much one thread had allocated when the heap was last seen half free. None of that can have filled the heap. */
public final class HeapRoom {
    private static final ThreadLocal<HeapRoom> CURRENT = ThreadLocal.withInitial(HeapRoom::new);

    private final long threadId = Thread.currentThread().threadId();
    private final AtomicLong allocatedBytes = new AtomicLong();

    private HeapRoom() {}

    public static HeapRoom current() {
        return CURRENT.get();
    }

    public long allocatedBytes() {
        return allocatedBytes.get();
    }

    /** On any thread. Garbage and all that is in eden count as used. */
    void look() {
        long beforeBytes = Meter.THREADS.getThreadAllocatedBytes(threadId);
        Runtime jvm = Runtime.getRuntime();
        if (jvm.totalMemory() - jvm.freeMemory() <= jvm.maxMemory() / 2) {
            allocatedBytes.accumulateAndGet(beforeBytes, Math::max);
        }
    }
}
