package dev.vatline.bench.chain;

import dev.vatline.bench.load.Latencies;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Chains' times by when they should have started, which shows what a fault cost and when that ended. */
final class Timeline {
    private static final int PERIOD_SECONDS = 5;

    private final Map<Long, Latencies> periods = new TreeMap<>();
    private long firstNanos;

    /** Where to record a chain. Chains are asked for in the order of their starts. */
    Latencies periodOf(long scheduledNanos) {
        if (periods.isEmpty()) {
            firstNanos = scheduledNanos;
        }
        long period = TimeUnit.NANOSECONDS.toSeconds(scheduledNanos - firstNanos) / PERIOD_SECONDS;
        return periods.computeIfAbsent(period * PERIOD_SECONDS, _ -> new Latencies());
    }

    List<String> lines() {
        return periods.entrySet().stream()
                .map(period -> String.format(
                        Locale.ROOT,
                        "chains from %3d s: median %.0f ms, worst %.0f ms",
                        period.getKey(),
                        period.getValue().millisAt(50),
                        period.getValue().millisAt(100)))
                .toList();
    }
}
