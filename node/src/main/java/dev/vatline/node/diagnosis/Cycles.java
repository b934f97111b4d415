package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.ObjectGraph;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Objects that nothing can reach, and that counts cannot free because they hold each other, and promises that wait for
 * themselves, as one consistent cut shows them.
 *
 * @param deadlocks one promise of each of the first few
 * @param hasSearchedDeadlocks false if the open promises did not fit in memory beside the objects
 */
public record Cycles(
        List<Group> cycles,
        long groupCount,
        long objectCount,
        List<String> deadlocks,
        long deadlockCount,
        boolean hasSearchedDeadlocks,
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
     * @param heapBytes how much memory it may take
     */
    public record Search(long random, long heapBytes) {}

    /** The largest {@code limit} groups. It needs every kernel, since any of them could hold the one live reference. */
    public static Cycles find(Probe probe, Search search, int limit) {
        GraphCut cut = GraphCut.read(probe, search.random, search.heapBytes);
        return describe(probe, cut, garbage(cut.graph), deadlocked(cut).keySet(), limit);
    }

    /** As {@link #find}, and then has them all collected or broken. It can be stopped anywhere. */
    public static Cycles collect(Probe probe, Search search, int limit) {
        GraphCut cut = GraphCut.read(probe, search.random, search.heapBytes);
        Map<Long, Set<Long>> garbage = garbage(cut.graph);
        Map<Long, Integer> homes = deadlocked(cut);
        Cycles found = describe(probe, cut, garbage, homes.keySet(), limit);
        garbage.keySet().stream()
                .filter(name -> Names.kind(name) == Names.Kind.OBJECT)
                .forEach(object -> homes.put(object, cut.graph.kernelOf(object)));
        homes.keySet().stream()
                .collect(Collectors.groupingBy(homes::get, TreeMap::new, Collectors.toList()))
                .forEach((kernel, objects) -> empty(probe, kernel, objects));
        return found;
    }

    private static Map<Long, Integer> deadlocked(GraphCut cut) {
        return cut.waits == null ? new TreeMap<>() : cut.waits.deadlocked();
    }

    private static void empty(Probe probe, int kernel, List<Long> objects) {
        for (int done = 0; done < objects.size(); ) {
            long[] batch = objects.subList(done, Math.min(objects.size(), done + BATCH_OBJECTS)).stream()
                    .mapToLong(Long::longValue)
                    .toArray();
            if (!(probe.ask(kernel, new AdminRequest.Collect(kernel, batch))
                    instanceof AdminReply.Decided(int count))) {
                throw new IllegalStateException("kernel " + kernel + " stopped answering, so some cycles are left");
            }
            done += count;
        }
    }

    private static Cycles describe(
            Probe probe, GraphCut cut, Map<Long, Set<Long>> garbage, Set<Long> deadlocked, int limit) {
        ObjectGraph graph = cut.graph;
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
                                group.stream()
                                        .map(graph::kernelOf)
                                        .distinct()
                                        .sorted()
                                        .toList(),
                                group.stream()
                                        .limit(SHOWN_MEMBERS)
                                        .map(object -> member(probe, locator, object, garbage))
                                        .toList()))
                        .toList(),
                groups.size(),
                groups.stream().mapToLong(List::size).sum(),
                deadlocked.stream().limit(limit).map(Names::show).toList(),
                deadlocked.size(),
                cut.waits != null,
                probe.rowsRead());
    }

    /** What each name holds, for those that no root leads to and that some cycle does. */
    private static Map<Long, Set<Long>> garbage(ObjectGraph graph) {
        Map<Long, Set<Long>> garbage = graph.unreachable();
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
