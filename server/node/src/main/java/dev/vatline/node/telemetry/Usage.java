package dev.vatline.node.telemetry;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.vatline.platform.ProcFile;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What a node's process has used since it started.
 *
 * @param pauseMillis for which the collector stopped it
 * @param residentBytes now; zero except on Linux
 * @param webPort zero if it has none
 */
public record Usage(
        long cpuNanos,
        long allocatedBytes,
        long pauseMillis,
        long residentBytes,
        int webPort,
        List<CertificateExpiry> certificates,
        TrustReport trust) {
    /** That of a simulated node. */
    public static final Usage NONE = new Usage(0, 0, 0, 0, 0, List.of(), TrustReport.NONE);

    public static Usage ofThisProcess(int webPort, Map<String, Instant> certificateExpiries, TrustReport trust) {
        return new Usage(
                ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(),
                ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes(),
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().endsWith("Cycles"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                ProcFile.bytes(ProcFile.labelled(Path.of("/proc/self/status"), "VmRSS:")),
                webPort,
                certificateExpiries.entrySet().stream()
                        .map(expiry -> CertificateExpiry.of(expiry.getKey(), expiry.getValue(), Instant.now()))
                        .toList(),
                trust);
    }
}
