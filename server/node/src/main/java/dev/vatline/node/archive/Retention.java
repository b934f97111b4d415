package dev.vatline.node.archive;

import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.ArchiveNames.Segment;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Deletes what is needed only for times before a horizon. It goes by names alone. */
final class Retention {
    private Retention() {}

    /**
     * The last cut before the horizon stays, so an archive that has had a cut always has one.
     *
     * @param open the chains that this archiver is writing. Another's are left alone if they began after the horizon.
     */
    static void prune(ArchiveStore store, Instant horizon, Set<String> open) {
        // Segments are listed first, since a cut that is stored meanwhile may need any that is older.
        List<Segment> full = ArchiveNames.segmentsIn(store, ArchiveNames.FULL);
        List<Segment> log = ArchiveNames.segmentsIn(store, ArchiveNames.LOG);
        List<Cut> cuts = ArchiveNames.cutsIn(store);
        int old = Math.max(
                0,
                (int) cuts.stream().filter(cut -> !cut.time().isAfter(horizon)).count() - 1);
        cuts.subList(0, old).forEach(cut -> store.delete(cut.name()));

        Map<String, Long> firstNeeded = new HashMap<>();
        for (Cut cut : cuts.subList(old, cuts.size())) {
            firstNeeded.merge(cut.log(), cut.firstSegment(), Math::min);
            firstNeeded.put(cut.full(), 0L);
        }
        Stream.concat(full.stream(), log.stream())
                .filter(segment -> firstNeeded.containsKey(segment.chain())
                        ? segment.number() < firstNeeded.get(segment.chain())
                        : !open.contains(segment.chain())
                                && ArchiveNames.beginningOf(segment.chain()).isBefore(horizon))
                .forEach(segment -> store.delete(segment.name()));
    }
}
