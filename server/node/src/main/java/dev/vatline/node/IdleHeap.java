package dev.vatline.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A node's options give it a roomy heap that never shrinks. If it has no work once it has started, this gives back what the
 * start left, and keeps the heap tight until work comes.
 */
final class IdleHeap {
    private static final long BUSY_BYTES_PER_SECOND = 1 << 20;
    private static final int IDLE_SECONDS = 5;

    /** A node that has allocated more has had work, and might take long to collect. */
    private static final long STARTING_BYTES = 128 << 20;

    static final String LEAST_FREE = "MinHeapFreeRatio";
    private static final String MOST_FREE = "MaxHeapFreeRatio";

    private IdleHeap() {}

    /** Returns once the node has work. */
    static void keepSmall() {
        for (int idleSeconds = 0; idleSeconds < IDLE_SECONDS; ) {
            idleSeconds = isIdleForASecond() ? idleSeconds + 1 : 0;
            if (allocatedBytes() > STARTING_BYTES) {
                return;
            }
        }
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String least = jvm.getVMOption(LEAST_FREE).getValue();
        String most = jvm.getVMOption(MOST_FREE).getValue();
        jvm.setVMOption(LEAST_FREE, "0");
        jvm.setVMOption(MOST_FREE, "20");
        System.gc();
        jvm.setVMOption(MOST_FREE, most);
        while (isIdleForASecond()) {
            // It waits for work.
        }
        jvm.setVMOption(LEAST_FREE, least);
    }

    private static boolean isIdleForASecond() {
        long before = allocatedBytes();
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        return allocatedBytes() - before < BUSY_BYTES_PER_SECOND;
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
    }
}
