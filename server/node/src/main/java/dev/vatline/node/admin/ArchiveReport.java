package dev.vatline.node.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;

/**
 * How far a cluster is archived, as one node was told.
 *
 * @param cutMillis the time of the last cut that is stored, or zero if the archiver knows of none that can be restored
 * @param ageMillis since that time
 */
public record ArchiveReport(long cutMillis, long ageMillis) {
    /** An archiver cuts at least twice in this time. */
    public static final Duration GAP = Duration.ofMinutes(5);

    /** The node's time, unless the cut is not yet in its past. */
    public Optional<Long> nowMillis() {
        return ageMillis > 0 ? Optional.of(cutMillis + ageMillis) : Optional.empty();
    }

    /** A node that was down knows only of an earlier cut, so the latest counts. */
    static Optional<String> gap(AdminReply.Reports reports) {
        return reports.nodes().stream()
                .flatMap(node -> node.archive().stream())
                .min(Comparator.comparingLong(ArchiveReport::ageMillis))
                .filter(latest -> latest.ageMillis > GAP.toMillis())
                .map(latest -> "the archive has a gap: %s. See the output of `vatline archive follow`"
                        .formatted(
                                latest.cutMillis == 0
                                        ? "no cut has been stored yet, or the last cannot be restored"
                                        : "its last cut is of %s, %d minutes ago"
                                                .formatted(
                                                        Instant.ofEpochSecond(latest.cutMillis / 1000),
                                                        latest.ageMillis / 60_000)));
    }
}
