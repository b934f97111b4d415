package dev.vatline.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.vatline.platform.ProcFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** What this machine can still give to a cluster. */
record Room(long memoryBytes, long openFiles) {
    /** A node's resident memory at light load. Under heavy load its heap can fill on top of that. */
    static final long NODE_BYTES = 170L << 20;

    private static final long OWN_FILES = 256;
    private static final long FILES_PER_KERNEL = 64;
    /** Up to three connections each way between two kernels. */
    private static final long FILES_PER_PEER = 6;

    static Room here() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        // The total knows a container's limit. Linux's own estimate knows which caches can be dropped.
        long memoryBytes = system.getTotalMemorySize();
        String available = ProcFile.labelled(Path.of("/proc/meminfo"), "MemAvailable:");
        if (!available.isEmpty()) {
            memoryBytes = Math.min(memoryBytes, ProcFile.bytes(available));
        }
        return new Room(memoryBytes, system.getMaxFileDescriptorCount());
    }

    /** Refuses a plan that does not fit, and says what would. */
    void check(ClusterPlan plan) {
        long byMemory = memoryBytes / NODE_BYTES;
        if (plan.nodes() > byMemory) {
            throw new IllegalStateException(
                    "%d nodes need about %d MiB of memory, and %d MiB is available: %d would fit"
                            .formatted(plan.nodes(), (plan.nodes() * NODE_BYTES) >> 20, memoryBytes >> 20, byMemory));
        }
        long fixedFiles = OWN_FILES + FILES_PER_KERNEL * plan.kernelsPerNode() * plan.replicas();
        long filesPerNode = FILES_PER_PEER * plan.kernelsPerNode();
        long byFiles = Math.max(0, (openFiles - fixedFiles) / filesPerNode);
        if (plan.nodes() > byFiles) {
            throw new IllegalStateException(
                    "each of %d nodes may need %d open files, and the limit is %d (see ulimit -Hn): %d would fit"
                            .formatted(plan.nodes(), fixedFiles + plan.nodes() * filesPerNode, openFiles, byFiles));
        }
    }
}
