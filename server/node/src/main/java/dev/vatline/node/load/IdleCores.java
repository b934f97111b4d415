package dev.vatline.node.load;

import dev.vatline.platform.ProcFile;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads from Linux how much all programs together leave of the cores that this process may run on. */
final class IdleCores {
    private static final double TICK_NANOS = 10_000_000;

    /** The time of programs, the system, two kinds of interrupt and the host. Programs of low priority would give way. */
    private static final int[] BUSY_COLUMNS = {1, 3, 6, 7, 8};

    private final Path proc;
    private Map<Integer, Long> busyTicks = Map.of();

    IdleCores(Path proc) {
        this.proc = proc;
    }

    /** The mean since the last call, which was so long ago. Cores of which nothing is known count as idle. */
    double take(long periodNanos) {
        Map<Integer, Long> before = busyTicks;
        busyTicks = readBusyTicks();
        BitSet allowed = readAllowed();
        long ticks = busyTicks.entrySet().stream()
                .filter(core -> allowed.get(core.getKey()))
                .mapToLong(core -> core.getValue() - before.getOrDefault(core.getKey(), core.getValue()))
                .sum();
        return Math.max(1, allowed.cardinality()) - (double) ticks * TICK_NANOS / (double) periodNanos;
    }

    private Map<Integer, Long> readBusyTicks() {
        Map<Integer, Long> ticks = new HashMap<>();
        for (String line : ProcFile.lines(proc.resolve("stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] columns = line.split(" +", -1);
                ticks.put(
                        Integer.parseInt(columns[0].substring("cpu".length())),
                        IntStream.of(BUSY_COLUMNS)
                                .mapToLong(column -> Long.parseLong(columns[column]))
                                .sum());
            }
        }
        return ticks;
    }

    /** The list looks like {@code 0-3,8}. */
    private BitSet readAllowed() {
        BitSet cores = new BitSet();
        for (String range : ProcFile.labelled(proc.resolve("self/status"), "Cpus_allowed_list:")
                .split(",", -1)) {
            if (!range.isEmpty()) {
                String[] ends = range.split("-", -1);
                cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
            }
        }
        return cores;
    }
}
