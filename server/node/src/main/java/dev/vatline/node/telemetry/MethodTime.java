package dev.vatline.node.telemetry;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How long one method's turns have taken, from their start to their commit.
 *
 * @param counts one for each of {@link CommitBuckets#COARSE_BOUNDS_MICROS}, and one for all that took longer
 * @param micros the sum of those times
 * @param ranNanos the part of that in which the method ran
 */
public record MethodTime(String program, String method, List<Long> counts, long micros, long ranNanos) {
    static List<MethodTime> merge(List<MethodTime> some, List<MethodTime> others) {
        Map<List<String>, MethodTime> byName = new LinkedHashMap<>();
        Stream.concat(some.stream(), others.stream())
                .forEach(time -> byName.merge(List.of(time.program, time.method), time, MethodTime::plus));
        return List.copyOf(byName.values());
    }

    private MethodTime plus(MethodTime other) {
        return new MethodTime(
                program,
                method,
                CommitBuckets.add(counts, other.counts),
                micros + other.micros,
                ranNanos + other.ranNanos);
    }
}
