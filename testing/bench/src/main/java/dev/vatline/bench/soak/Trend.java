package dev.vatline.bench.soak;

import java.util.List;

/**
 * Whether a quantity grew over a run. The first quarter, in which caches and logs fill, is left out. Faults and
 * checkpoints make single samples jump, so medians are compared.
 *
 * @param early the median of the second quarter
 * @param late the median of the last
 */
record Trend(double early, double late, double most) {
    /** Fewer samples than this show no trend. */
    static final int LEAST_SAMPLES = 24;

    private static final double MOST_GROWTH = 1.1;

    static Trend of(List<Long> samples) {
        int count = samples.size();
        int quarter = Math.ceilDiv(count, 4);
        return new Trend(
                median(samples.subList(count / 4, count / 4 + quarter)),
                median(samples.subList(count - quarter, count)),
                samples.stream().mapToLong(Long::longValue).max().orElseThrow());
    }

    boolean isFlat() {
        return late <= early * MOST_GROWTH;
    }

    private static double median(List<Long> samples) {
        return samples.stream().sorted().toList().get(samples.size() / 2);
    }
}
