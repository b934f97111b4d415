package dev.vatline.node.clock;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What some clocks, of which at least {@code quorum} must concur, say about the time. */
record ClockMajority(List<ClockReading> readings, int quorum) {
    /** The largest set of these clocks that agree with each other, if it has {@code quorum} of them. */
    static Optional<ClockMajority> among(List<ClockReading> readings, int quorum) {
        return readings.stream()
                .map(latest -> readings.stream()
                        .filter(other -> other.leastMillis() <= latest.leastMillis()
                                && other.mostMillis() >= latest.leastMillis() - ClusterTime.TOLERANCE_MILLIS)
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .filter(agreeing -> agreeing.size() >= quorum)
                .map(agreeing -> new ClockMajority(agreeing, quorum));
    }

    /** Whether a quorum of the clocks are surely all ahead of an offset, or all behind it. */
    boolean refutes(long offsetMillis) {
        return readings.stream()
                                .filter(each -> each.leastMillis() > offsetMillis)
                                .count()
                        >= quorum
                || readings.stream()
                                .filter(each -> each.mostMillis() < offsetMillis)
                                .count()
                        >= quorum;
    }

    /** The latest time that a quorum of the clocks have reached. */
    ClockReading reached() {
        int rank = readings.size() - quorum;
        return new ClockReading(
                readings.stream().mapToLong(ClockReading::leastMillis).sorted().toArray()[rank],
                readings.stream().mapToLong(ClockReading::mostMillis).sorted().toArray()[rank]);
    }
}
