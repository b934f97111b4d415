package dev.vatline.node.archive;

import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.ArchiveNames.Segment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the holes in an archive's chains, by names alone. A name does not say at which segment a cut ends. */
public final class MissingSegments {
    private MissingSegments() {}

    /** In words, for each full copy that has a hole in its own chain or in the log after it. */
    public static List<String> under(List<Cut> cuts, ArchiveStore store) {
        List<String> found = new ArrayList<>();
        for (List<Cut> same : cuts.stream()
                .collect(Collectors.groupingBy(Cut::full, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            Cut first = same.getFirst();
            long lastOfLog = cuts.stream()
                    .filter(cut -> cut.log().equals(first.log()) && cut.firstSegment() > first.firstSegment())
                    .mapToLong(cut -> cut.firstSegment() - 1)
                    .min()
                    .orElse(Long.MAX_VALUE);
            String times = first.time() + " to " + same.getLast().time();
            firstHole(store, ArchiveNames.FULL, first.full(), 1, Long.MAX_VALUE)
                    .map(name -> name + " is missing, so no cut from " + times + " can be restored")
                    .or(() -> firstHole(store, ArchiveNames.LOG, first.log(), first.firstSegment(), lastOfLog)
                            .map(name -> name + " is missing, so the later cuts from " + times + " cannot be restored"))
                    .ifPresent(found::add);
        }
        return found;
    }

    private static Optional<String> firstHole(ArchiveStore store, String folder, String chain, long first, long last) {
        long next = first;
        for (boolean hasMore = true; hasMore && next <= last; ) {
            ArchiveStore.Page page = store.page(folder + "/" + chain, ArchiveNames.segment(folder, chain, next - 1));
            long before = next;
            for (String name : page.names()) {
                long number =
                        ArchiveNames.segmentNamed(name).map(Segment::number).orElse(0L);
                if (number > next && next <= last) {
                    return Optional.of(ArchiveNames.segment(folder, chain, next));
                }
                next += number == next ? 1 : 0;
            }
            hasMore = !page.isLast() && next > before;
        }
        return next == first ? Optional.of(ArchiveNames.segment(folder, chain, first)) : Optional.empty();
    }
}
