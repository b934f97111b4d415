package dev.vatline.node.archive;

import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.ArchiveNames.Segment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/**
 * One pass that deletes what only old cuts need. It goes by names alone, and makes one call to the store at a time, so that cuts go
 * on meanwhile. It must not be continued once its archiver has begun another chain.
 */
final class Pruning {
    private static final int DELETED_AT_ONCE = 100;

    private final ArchiveStore store;
    private final Archiver.Schedule schedule;

    /** A chain with no cut is old if it began before this. */
    private final Instant horizon;

    private final Set<String> open;
    private final Set<String> abandoned;
    private final Queue<String> unlisted =
            new ArrayDeque<>(List.of(ArchiveNames.CUTS, ArchiveNames.FULL, ArchiveNames.LOG));
    private final List<Cut> cuts = new ArrayList<>();
    private final Map<String, Long> firstNeeded = new HashMap<>();
    private final List<String> oldCuts = new ArrayList<>();
    private final List<String> oldSegments = new ArrayList<>();
    private String after = "";

    /**
     * A chain that has no cut may be another archiver's, and is left alone until it is older than {@code keep}.
     * That must not wait for later cuts, since a store that such chains have filled takes none.
     *
     * @param open the chains that this archiver is writing
     * @param abandoned those that it has given up before any cut needed them
     */
    Pruning(ArchiveStore store, Archiver.Schedule schedule, Instant now, Set<String> open, Set<String> abandoned) {
        this.store = store;
        this.schedule = schedule;
        horizon = now.minus(schedule.keep());
        this.open = open;
        this.abandoned = abandoned;
    }

    boolean isDone() {
        return unlisted.isEmpty() && oldSegments.isEmpty();
    }

    /** After a failure it goes on from where it was. Segments that were not deleted are left to the next pass. */
    void advance() {
        if (!oldCuts.isEmpty()) {
            List<String> some = firstOf(oldCuts);
            store.delete(List.copyOf(some));
            some.clear();
        } else if (!oldSegments.isEmpty()) {
            List<String> some = List.copyOf(firstOf(oldSegments));
            firstOf(oldSegments).clear();
            store.delete(some);
        } else {
            listOn();
        }
    }

    private void listOn() {
        boolean isOfCuts = unlisted.element().equals(ArchiveNames.CUTS);
        ArchiveStore.Page page = store.page(unlisted.element(), after);
        for (String name : page.names()) {
            after = name;
            ArchiveNames.cutNamed(name).ifPresent(cuts::add);
            Optional<Segment> segment = ArchiveNames.segmentNamed(name);
            if (segment.filter(this::isOld).isPresent()) {
                oldSegments.add(name);
            } else if (segment.isPresent()) {
                after = segment.get().afterItsChain();
            }
        }
        if (page.isLast()) {
            unlisted.remove();
            after = "";
            if (isOfCuts) {
                chooseCuts();
            }
        }
    }

    /**
     * The newest cuts that cover {@code keep} stay, and so always one. A cut covers no more than the time between
     * cuts that is scheduled. So it is later cuts that make a cut old, and neither an outage nor a leap of any clocks can.
     */
    private void chooseCuts() {
        int first = Math.max(0, cuts.size() - 1);
        for (Duration covered = Duration.ZERO; first > 0 && covered.compareTo(schedule.keep()) < 0; first--) {
            Duration between =
                    Duration.between(cuts.get(first - 1).time(), cuts.get(first).time());
            covered = covered.plus(Collections.min(List.of(between, schedule.cutEvery())));
        }
        cuts.subList(0, first).forEach(cut -> oldCuts.add(cut.name()));
        for (Cut cut : cuts.subList(first, cuts.size())) {
            firstNeeded.merge(cut.log(), cut.firstSegment(), Math::min);
            firstNeeded.put(cut.full(), 0L);
        }
    }

    private boolean isOld(Segment segment) {
        String chain = segment.chain();
        if (firstNeeded.containsKey(chain)) {
            return segment.number() < firstNeeded.get(chain);
        }
        return !open.contains(chain)
                && (abandoned.contains(chain) || ArchiveNames.beginningOf(chain).isBefore(horizon));
    }

    private static List<String> firstOf(List<String> names) {
        return names.subList(0, Math.min(DELETED_AT_ONCE, names.size()));
    }
}
