package dev.vatline.gateway.console;

import dev.vatline.platform.FileHandles;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.time.Duration;

/** The process's own metrics, under the names that Prometheus's Java client gives them. */
final class JvmMetrics {
    private JvmMetrics() {}

    static void write(Exposition out) {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        out.gauge("jvm_memory_used_bytes", "Memory in use.")
                .add(memory.getHeapMemoryUsage().getUsed(), "area", "heap")
                .add(memory.getNonHeapMemoryUsage().getUsed(), "area", "nonheap");
        out.gauge("jvm_memory_max_bytes", "The most that the heap may grow to.")
                .add(Runtime.getRuntime().maxMemory(), "area", "heap");
        out.gauge("jvm_threads_current", "Live threads.")
                .add(ManagementFactory.getThreadMXBean().getThreadCount());
        out.summary("jvm_gc_collection_seconds", "Time spent collecting garbage.");
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            out.addSummary(
                    collector.getCollectionCount(), collector.getCollectionTime() * 1_000, "gc", collector.getName());
        }
        out.counter("process_cpu_seconds_total", "Processor time used.")
                .addSeconds(ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toNanos()
                        / 1_000);
        out.gauge("process_open_fds", "Open files and sockets.").add(FileHandles.open());
        out.gauge("process_max_fds", "How many files and sockets may be open.").add(FileHandles.LIMIT);
        out.gauge("process_start_time_seconds", "When the process started, since the epoch.")
                .addSeconds(ManagementFactory.getRuntimeMXBean().getStartTime() * 1_000);
    }
}
