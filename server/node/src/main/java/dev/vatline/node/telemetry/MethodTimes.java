package dev.vatline.node.telemetry;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One loop's sums of {@link TurnSampler}'s samples, for a bounded number of methods. */
final class MethodTimes {
    static final int MOST_METHODS = 100;

    private static final Name OTHERS = new Name("*", "*");

    private record Name(String program, String method) {}

    private static final class Sums {
        final long[] counts = new long[CommitBuckets.COARSE_BOUNDS_MICROS.size() + 1];
        long micros;
        long ranNanos;

        MethodTime of(Name name) {
            return new MethodTime(
                    name.program, name.method, Arrays.stream(counts).boxed().toList(), micros, ranNanos);
        }
    }

    private final Map<Name, Sums> byName = new LinkedHashMap<>();

    void add(TurnSampler.Sample sample, long committedNanos) {
        Name name = new Name(sample.program(), sample.method());
        // A caller can make up any name, so only one that has succeeded gets a place.
        boolean hasPlace = byName.containsKey(name) || (sample.succeeded() && byName.size() < MOST_METHODS);
        Sums sums = byName.computeIfAbsent(hasPlace ? name : OTHERS, _ -> new Sums());
        long micros = (committedNanos - sample.startNanos()) / 1_000;
        sums.counts[CommitBuckets.coarseOf(micros)] += sample.turns();
        sums.micros += micros * sample.turns();
        sums.ranNanos += sample.ranNanos() * sample.turns();
    }

    List<MethodTime> read() {
        return byName.entrySet().stream()
                .map(it -> it.getValue().of(it.getKey()))
                .toList();
    }
}
