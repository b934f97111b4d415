package dev.vatline.node.telemetry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The buckets in which commits' times are counted. The middle of each is within 5% of every time in it. */
public final class CommitBuckets {
    /** Few enough for Prometheus. Each is also one of {@link #BOUNDS_MICROS}. */
    public static final List<Long> COARSE_BOUNDS_MICROS = List.of(
            100L,
            250L,
            500L,
            1_000L,
            2_000L,
            4_000L,
            8_000L,
            16_000L,
            32_000L,
            64_000L,
            128_000L,
            256_000L,
            512_000L,
            1_024_000L,
            4_096_000L);

    private static final long LEAST_MICROS = 50;
    private static final double WIDEST_RATIO = 1.08;

    /** A bucket has the times up to its bound, and one more has all that are longer. */
    public static final List<Long> BOUNDS_MICROS = split();

    public static final int COUNT = BOUNDS_MICROS.size() + 1;

    private CommitBuckets() {}

    public static int of(long micros) {
        return among(BOUNDS_MICROS, micros);
    }

    static int coarseOf(long micros) {
        return among(COARSE_BOUNDS_MICROS, micros);
    }

    static List<Long> add(List<Long> counts, List<Long> others) {
        return IntStream.range(0, counts.size())
                .mapToObj(i -> counts.get(i) + others.get(i))
                .toList();
    }

    private static int among(List<Long> boundsMicros, long micros) {
        int found = Collections.binarySearch(boundsMicros, micros);
        return found < 0 ? -found - 1 : found;
    }

    /** For the first and the last bucket, which have only one bound, that bound. */
    public static long middleMicros(int bucket) {
        return (BOUNDS_MICROS.get(Math.max(bucket - 1, 0)) + BOUNDS_MICROS.get(Math.min(bucket, COUNT - 2)) + 1) / 2;
    }

    /** Adds up counts into the buckets of {@link #COARSE_BOUNDS_MICROS}. */
    public static List<Long> coarsen(List<Long> counts) {
        List<Long> coarse = new ArrayList<>();
        int from = 0;
        for (long bound : COARSE_BOUNDS_MICROS) {
            coarse.add(counts.subList(from, of(bound) + 1).stream().reduce(0L, Long::sum));
            from = of(bound) + 1;
        }
        coarse.add(counts.getLast());
        return coarse;
    }

    private static List<Long> split() {
        List<Long> bounds = new ArrayList<>(List.of(LEAST_MICROS));
        for (long upper : COARSE_BOUNDS_MICROS) {
            double lower = (double) bounds.getLast();
            double ratio = (double) upper / lower;
            int parts = (int) Math.ceil(StrictMath.log(ratio) / StrictMath.log(WIDEST_RATIO));
            for (int part = 1; part <= parts; part++) {
                bounds.add(Math.round(lower * StrictMath.pow(ratio, (double) part / parts)));
            }
        }
        return List.copyOf(bounds);
    }
}
