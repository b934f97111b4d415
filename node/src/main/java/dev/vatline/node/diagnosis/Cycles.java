package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Objects that nothing can reach, and that counts cannot free because they hold each other.
 *
 * <p>Kernels are not read at one instant, so a reference that is moving can be missed. Garbage never moves, so whatever
 * the first reading finds is read again, and only what both agree on is reported.
 */
public record Cycles(List<Group> cycles, long groupCount, long objectCount, long rowsRead) {
    private static final long MOST_REFERENCES = 10_000_000;
    private static final int SHOWN_MEMBERS = 20;

    /** Objects that hold each other, and those that only they hold and that hold references too. {@code members} are the first few. */
    public record Group(long objectCount, List<Integer> kernels, List<Member> members) {}

    /** One object, and the others of its group that it holds. */
    public record Member(String object, String vat, String className, List<String> holds) {}

    /** The largest {@code limit} groups. It needs every kernel, since any of them could hold the one live reference. */
    public static Cycles find(Probe probe, int limit) {
        Map<Long, Set<Long>> garbage = unreachable(probe);
        if (!garbage.isEmpty()) {
            Map<Long, Set<Long>> again = unreachable(probe);
            garbage.entrySet().removeIf(node -> !node.getValue().equals(again.get(node.getKey())));
            dropAcyclic(garbage);
        }
        List<List<Long>> groups = groups(garbage);
        List<List<Long>> shown = groups.stream()
                .sorted(Comparator.comparingInt(group -> -group.size()))
                .limit(limit)
                .toList();
        Locator locator = new Locator(probe);
        return new Cycles(
                shown.stream()
                        .map(group -> new Group(
                                group.size(),
                                group.stream().map(Names::maker).distinct().toList(),
                                group.stream()
                                        .limit(SHOWN_MEMBERS)
                                        .map(object -> member(probe, locator, object, garbage))
                                        .toList()))
                        .toList(),
                groups.size(),
                groups.stream().mapToLong(List::size).sum(),
                probe.rowsRead());
    }

    /** What each name holds, for those that no root leads to and that some cycle does. */
    private static Map<Long, Set<Long>> unreachable(Probe probe) {
        List<Range> holders = Stream.of(
                        Space.STATES,
                        Space.OBJECT_ROWS,
                        Space.ENTRIES,
                        Space.PLACES,
                        Space.CONTINUATIONS,
                        Space.PACES,
                        Space.TICKETS,
                        Space.OPEN_CALLS,
                        Space.STALLED_CALLS,
                        Space.PACED_CALLS,
                        Space.INBOXES,
                        Space.HELD,
                        Space.PARKED,
                        Space.OUTBOXES)
                .map(Range::all)
                .toList();
        Map<Long, List<long[]>> edges = new HashMap<>();
        long[] references = {0};
        probe.sweep(
                probe.kernels(),
                Query.of(Query.Sieve.EDGES, Names.NONE, holders).withValues(0),
                (_, fact) -> {
                    Fact.Edge edge = (Fact.Edge) fact;
                    edges.computeIfAbsent(edge.from(), _ -> new ArrayList<>(1)).add(edge.to());
                    references[0] += edge.to().length;
                    if (references[0] > MOST_REFERENCES) {
                        throw new IllegalStateException("the cluster has over " + MOST_REFERENCES
                                + " references, which is more than can be searched");
                    }
                    return probe.silentKernels().isEmpty();
                });
        if (!probe.silentKernels().isEmpty()) {
            throw new IllegalStateException("every kernel must answer, and these do not: " + probe.silentKernels());
        }
        for (Deque<long[]> live = new ArrayDeque<>(List.of(new long[] {Names.NONE})); !live.isEmpty(); ) {
            for (long name : live.pop()) {
                live.addAll(Objects.requireNonNullElse(edges.remove(name), List.of()));
            }
        }
        Map<Long, Set<Long>> garbage = new TreeMap<>();
        edges.forEach((from, lists) -> garbage.put(
                from,
                lists.stream()
                        .flatMapToLong(Arrays::stream)
                        .filter(to -> to != from && edges.containsKey(to))
                        .boxed()
                        .collect(Collectors.toCollection(TreeSet::new))));
        dropAcyclic(garbage);
        return garbage;
    }

    /** Removes what the counts will free by themselves. */
    private static void dropAcyclic(Map<Long, Set<Long>> graph) {
        Map<Long, Integer> holders = new HashMap<>();
        graph.values().forEach(held -> held.forEach(name -> holders.merge(name, 1, Integer::sum)));
        Deque<Long> unheld = new ArrayDeque<>(graph.keySet().stream()
                .filter(name -> !holders.containsKey(name))
                .toList());
        while (!unheld.isEmpty()) {
            for (long name : Objects.requireNonNullElse(graph.remove(unheld.pop()), Set.<Long>of())) {
                if (holders.merge(name, -1, Integer::sum) == 0) {
                    unheld.add(name);
                }
            }
        }
    }

    /** The objects of each connected part. */
    private static List<List<Long>> groups(Map<Long, Set<Long>> graph) {
        Map<Long, List<Long>> neighbours = new HashMap<>();
        graph.forEach((from, held) -> held.stream().filter(graph::containsKey).forEach(to -> {
            neighbours.computeIfAbsent(from, _ -> new ArrayList<>()).add(to);
            neighbours.computeIfAbsent(to, _ -> new ArrayList<>()).add(from);
        }));
        List<List<Long>> groups = new ArrayList<>();
        for (long first : graph.keySet()) {
            List<Long> objects = new ArrayList<>();
            for (Deque<Long> next = new ArrayDeque<>(List.of(first)); !next.isEmpty(); ) {
                long name = next.pop();
                List<Long> around = neighbours.remove(name);
                if (around != null) {
                    next.addAll(around);
                    if (Names.kind(name) == Names.Kind.OBJECT) {
                        objects.add(name);
                    }
                }
            }
            if (!objects.isEmpty()) {
                groups.add(objects.stream().sorted().toList());
            }
        }
        return groups;
    }

    private static Member member(Probe probe, Locator locator, long object, Map<Long, Set<Long>> graph) {
        long vat = locator.vatOf(object);
        Fact.Saved state = probe.row(probe.kernelOf(vat), Space.STATES, vat, object, Fact.Saved.class);
        return new Member(
                Names.show(object),
                locator.who(vat),
                state == null ? "?" : Words.label(state.value()),
                graph.getOrDefault(object, Set.of()).stream()
                        .limit(SHOWN_MEMBERS)
                        .map(Names::show)
                        .toList());
    }
}
