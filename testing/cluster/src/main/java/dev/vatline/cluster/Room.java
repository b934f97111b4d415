package dev.vatline.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.vatline.platform.ProcFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** What this machine can still give to a cluster. */
record Room(long memoryBytes, long openFiles, long threads, int cores) {
    /** A node's share of memory at light load. Under heavy load its heap can fill on top of that. */
    static final long NODE_BYTES = 170L << 20;

    private static final long OWN_FILES = 256;
    private static final long FILES_PER_KERNEL = 64;
    /** Up to three connections each way between two kernels. */
    private static final long FILES_PER_PEER = 6;

    /** The JVM's own, RocksDB's and the web port's. */
    private static final long OWN_THREADS = 24;

    static Room here() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        // The total knows a container's limit. Linux's own estimate knows which caches can be dropped.
        long memoryBytes = system.getTotalMemorySize();
        String available = ProcFile.labelled(Path.of("/proc/meminfo"), "MemAvailable:");
        if (!available.isEmpty()) {
            memoryBytes = Math.min(memoryBytes, ProcFile.bytes(available));
        }
        return new Room(
                memoryBytes,
                system.getMaxFileDescriptorCount(),
                SpareThreads.under(Path.of("/")),
                system.getAvailableProcessors());
    }

    /** Refuses a plan that does not fit, and says what would. */
    void check(ClusterPlan plan) {
        int kernels = plan.kernelsPerNode();
        int replicas = kernels * plan.replicas();
        List<Need> needs = List.of(
                new Need(
                        "%d nodes need about %d MiB of memory, and %d MiB is available",
                        nodes -> (nodes * NODE_BYTES) >> 20, memoryBytes >> 20),
                new Need(
                        "each of %d nodes may need %d open files, and the limit is %d (see ulimit -Hn)",
                        nodes -> OWN_FILES + FILES_PER_KERNEL * replicas + FILES_PER_PEER * kernels * nodes, openFiles),
                new Need(
                        "%d nodes may need %d threads, and %d can be started (see kernel.pid_max, ulimit -u and pids.max)",
                        nodes -> nodes * threadsOfOne(nodes, kernels, replicas), threads));
        for (Need need : needs) {
            if (!need.isMet(plan.nodes())) {
                int fitting = IntStream.range(0, plan.nodes())
                        .filter(nodes -> needs.stream().allMatch(any -> any.isMet(nodes)))
                        .max()
                        .orElse(0);
                throw new IllegalStateException(need.words(plan.nodes()) + ": " + fitting + " would fit");
            }
        }
    }

    /** The collector and compilers start about one for each core that they see. Each log has one while it syncs. */
    private long threadsOfOne(int nodes, int kernels, int replicas) {
        int seen = NodeJvm.isCrowd(nodes, cores) ? 1 : cores;
        return OWN_THREADS + seen + Math.min(seen, kernels) + replicas;
    }

    private record Need(String pattern, IntToLongFunction amount, long available) {
        boolean isMet(int nodes) {
            return amount.applyAsLong(nodes) <= available;
        }

        String words(int nodes) {
            return pattern.formatted(nodes, amount.applyAsLong(nodes), available);
        }
    }
}
