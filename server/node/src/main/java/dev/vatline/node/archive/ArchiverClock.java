package dev.vatline.node.archive;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.ArchiveReport;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The cluster's time, as an archiver has it. It counts on by a steady clock from what most nodes last said, and never reads its own
 * machine's date. Each node's {@link ArchiveReport} says what time it has.
 */
final class ArchiverClock {
    private final LongSupplier steadyMillis;
    private long offsetMillis = Long.MIN_VALUE;

    ArchiverClock(LongSupplier steadyMillis) {
        this.steadyMillis = steadyMillis;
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
        if (offsetMillis < saidMillis - steadyMillis.getAsLong() || offsetMillis > saidMillis - askedMillis) {
            offsetMillis = saidMillis - askedMillis;
        }
        return Optional.of(Instant.ofEpochMilli(saidMillis));
    }

    /** Once it has been set, it is ahead by at most the time that the nodes took to answer. */
    Instant now() {
        return Instant.ofEpochMilli(steadyMillis.getAsLong() + offsetMillis);
    }
}
