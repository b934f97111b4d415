package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Finding;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.ObjectGraph;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Objects that nothing can reach, and that counts cannot free because they hold each other, and promises that wait for
 * themselves, as one consistent cut shows them.
 *
 * @param deadlocks one promise of each of the first few
 */
public record Cycles(
        List<Group> cycles,
        long groupCount,
        long objectCount,
        List<String> deadlocks,
        long deadlockCount,
        long rowsRead) {
    private static final int BATCH_OBJECTS = 64;
    private static final int SHOWN_MEMBERS = 20;

    /** Objects that hold each other, and those that only they hold and that hold references too. {@code members} are the first few. */
    public record Group(long objectCount, List<Integer> kernels, List<Member> members) {}

    /** One object, and the others of its group that it holds. */
    public record Member(String object, String vat, String className, List<String> holds) {}

    /**
     * How to search.
     *
     * @param random a number that no other search has had
     * @param heapBytes how much of the heap it may take
     * @param folder where it keeps the rest
     */
    public record Search(long random, long heapBytes, Path folder) {
        public Search(long random, long heapBytes) {
            this(random, heapBytes, Path.of(System.getProperty("java.io.tmpdir")));
        }
    }

    /** The cluster has refused to empty objects, as it does for a token that lacks the role. */
    static final class CollectionRefused extends IllegalStateException {
        CollectionRefused(String reason) {
            super(reason);
        }
    }

    /** What is kept of a group while the others are found. */
    private static final class Outline {
        long objectCount;
        final SortedSet<Integer> kernels = new TreeSet<>();
        final NavigableSet<Long> firstObjects = new TreeSet<>();
    }

    /** Keeps only what will be shown of the findings, which may be more than the heap holds. */
    private static final class Summary {
        private static final Comparator<Outline> LARGEST_FIRST = Comparator.comparingLong(
                        (Outline group) -> -group.objectCount)
                .thenComparing(group -> group.firstObjects.first());

        final NavigableSet<Outline> largest = new TreeSet<>(LARGEST_FIRST);
        final NavigableSet<Long> firstDeadlocks = new TreeSet<>();
        final int limit;
        Outline open = new Outline();
        long groupCount;
        long objectCount;
        long deadlockCount;

        Summary(int limit) {
            this.limit = limit;
        }

        void add(int kernel, long name) {
            if (Names.isPromise(name)) {
                deadlockCount++;
                keep(firstDeadlocks, name, limit);
            } else {
                open.objectCount++;
                open.kernels.add(kernel);
                keep(open.firstObjects, name, SHOWN_MEMBERS);
            }
        }

        void endGroup() {
            if (open.objectCount > 0) {
                groupCount++;
                objectCount += open.objectCount;
                keep(largest, open, limit);
                open = new Outline();
            }
        }
    }

    /** The largest {@code limit} groups. It misses whatever one of the probe's silent kernels may have a part in. */
    public static Cycles find(Probe probe, Search search, int limit) {
        try (GraphCut cut = GraphCut.read(probe, search)) {
            return describe(probe, cut, limit, (_, _) -> {});
        }
    }

    /** As {@link #find}, and then has them all collected or broken. It can be stopped anywhere. */
    public static Cycles collect(Probe probe, Search search, int limit) {
        try (GraphCut cut = GraphCut.read(probe, search)) {
            Longs findings = new Longs(cut.pages);
            Cycles found = describe(probe, cut, limit, (kernel, name) -> {
                findings.push(kernel);
                findings.push(name);
            });
            emptyAll(probe, findings);
            return found;
        }
    }

    /** @param findings each a kernel, and then a name */
    static void emptyAll(Probe probe, Longs findings) {
        Map<Integer, List<Long>> batches = new TreeMap<>();
        for (long index = 0; index < findings.size(); index += 2) {
            int kernel = (int) findings.get(index);
            List<Long> batch = batches.computeIfAbsent(kernel, _ -> new ArrayList<>());
            batch.add(findings.get(index + 1));
            if (batch.size() == BATCH_OBJECTS) {
                empty(probe, kernel, batch);
            }
        }
        batches.forEach((kernel, batch) -> empty(probe, kernel, batch));
    }

    /** Takes each name off the list once it is done. */
    private static void empty(Probe probe, int kernel, List<Long> names) {
        while (!names.isEmpty()) {
            long[] batch = names.stream().mapToLong(Long::longValue).toArray();
            AdminReply reply = probe.ask(kernel, new AdminRequest.Collect(kernel, batch));
            if (reply instanceof AdminReply.Refused(String reason)) {
                throw new CollectionRefused(reason);
            }
            if (!(reply instanceof AdminReply.Decided(int count))) {
                throw new IllegalStateException("kernel " + kernel + " stopped answering, so some cycles are left");
            }
            names.subList(0, count).clear();
        }
    }

    private static Cycles describe(Probe probe, GraphCut cut, int limit, Finding also) {
        Summary summary = new Summary(limit);
        Finding found = (kernel, name) -> {
            summary.add(kernel, name);
            also.accept(kernel, name);
        };
        cut.waits.findDeadlocked(found);
        cut.graph.findGarbage(found, summary::endGroup);
        Locator locator = new Locator(probe);
        return new Cycles(
                summary.largest.stream()
                        .map(group -> new Group(
                                group.objectCount,
                                List.copyOf(group.kernels),
                                group.firstObjects.stream()
                                        .map(object -> member(probe, locator, object, cut.graph))
                                        .toList()))
                        .toList(),
                summary.groupCount,
                summary.objectCount,
                summary.firstDeadlocks.stream().map(Names::show).toList(),
                summary.deadlockCount,
                probe.rowsRead());
    }

    private static <T> void keep(NavigableSet<T> first, T item, int most) {
        first.add(item);
        if (first.size() > most) {
            first.pollLast();
        }
    }

    private static Member member(Probe probe, Locator locator, long object, ObjectGraph graph) {
        long vat = locator.vatOf(object);
        Fact.Saved state = probe.row(probe.kernelOf(vat), Space.STATES, vat, object, Fact.Saved.class);
        NavigableSet<Long> held = new TreeSet<>();
        graph.garbageHeldBy(object).forEach(name -> keep(held, name, SHOWN_MEMBERS));
        return new Member(
                Names.show(object),
                locator.who(vat),
                state == null ? "?" : Words.label(state.value()),
                held.stream().map(Names::show).toList());
    }
}
