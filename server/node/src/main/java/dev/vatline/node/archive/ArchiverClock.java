package dev.vatline.node.archive;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.ArchiveReport;
import dev.vatline.node.clock.ClusterTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The cluster's time, as an archiver has it. It counts on by a steady clock from what most nodes last said. Each node's
 * {@link ArchiveReport} says what time it has. Its own machine's date only decides whether to follow a leap of that time.
 */
final class ArchiverClock {
    private final LongSupplier steadyMillis;
    private final LongSupplier dateMillis;
    private boolean isSet;
    private long clusterOffsetMillis = Long.MIN_VALUE;
    private long offsetMillis;

    ArchiverClock(LongSupplier steadyMillis, LongSupplier dateMillis) {
        this.steadyMillis = steadyMillis;
        this.dateMillis = dateMillis;
    }

    /**
     * Takes reports that have just come, and returns the time at which they were made. Empty if too few nodes gave one.
     *
     * @param askedMillis by the steady clock
     */
    Optional<Instant> set(AdminReply.Reports reports, long askedMillis) {
        List<Long> times = reports.nodes().stream()
                .filter(node -> node.clock().isAgreed())
                .flatMap(node -> node.archive().flatMap(ArchiveReport::nowMillis).stream())
                .sorted()
                .toList();
        if (2 * times.size() <= reports.nodes().size()) {
            return Optional.empty();
        }
        long saidMillis = times.get(times.size() / 2);
        // They said so at some moment since the question. The least offset that is surely not too small comes from the
        // quickest answer.
        if (clusterOffsetMillis < saidMillis - steadyMillis.getAsLong()
                || clusterOffsetMillis > saidMillis - askedMillis) {
            clusterOffsetMillis = saidMillis - askedMillis;
        }
        if (!isSet || !isClusterOutvoted()) {
            offsetMillis = clusterOffsetMillis;
            isSet = true;
        }
        return Optional.of(Instant.ofEpochMilli(saidMillis));
    }

    /** Once it has been set, it is ahead by at most the time that the nodes took to answer. */
    Instant now() {
        return Instant.ofEpochMilli(steadyMillis.getAsLong() + offsetMillis);
    }

    /** How far the cluster's time is ahead of this one, by leaps that were not followed. */
    long clusterErrorMillis() {
        return clusterOffsetMillis - offsetMillis;
    }

    /** Whether the cluster's time has leapt, and the date bears out the time that was counted on. */
    private boolean isClusterOutvoted() {
        long leapMillis = Math.abs(clusterErrorMillis());
        return leapMillis > ClusterTime.TOLERANCE_MILLIS
                && Math.abs(dateMillis.getAsLong() - now().toEpochMilli()) < leapMillis / 2;
    }
}
