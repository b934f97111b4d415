package dev.vatline.node.telemetry;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What some loops know of a trace's calls. Each call adds the random id of the span that sent it, and its end takes that away. So
 * all loops' sums add up to zero only if every call has ended, even if they are read at different moments.
 */
public record Balance(TraceId trace, long sum) {
    /** One for each trace whose sums do not cancel. */
    public static List<Balance> open(Stream<Balance> parts) {
        Map<TraceId, Long> sums = new LinkedHashMap<>();
        parts.forEach(part -> sums.merge(part.trace, part.sum, Long::sum));
        return sums.entrySet().stream()
                .filter(total -> total.getValue() != 0)
                .map(total -> new Balance(total.getKey(), total.getValue()))
                .toList();
    }
}
