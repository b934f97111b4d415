package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the objects that nothing can reach, in a consistent cut of all kernels. Those stay unreachable for ever.
 *
 * <p>It has no list of the things that can hold a reference. It knows only objects' fields and rows, and takes what they
 * account for off the kernels' own counts. Whatever has some count left is held by something else, such as a message, a
 * step, a kept failure or a client, and is alive. So is the target of a frame, which its count does not include.
 */
public final class ObjectGraph {
    private record Home(int kernel, long vat) {}

    private final Map<Long, Home> homes = new HashMap<>();
    private final Map<Long, Set<Long>> edges = new HashMap<>();
    private final Map<Long, Long> unexplainedWeights = new HashMap<>();

    /** By holder and name. */
    private final Map<Key, Long> unexplainedMentions = new HashMap<>();

    private final Set<Long> movingVats = new HashSet<>();
    private final Set<Long> roots = new HashSet<>();
    private long edgeCount;

    /** Each kernel's facts must come in the order of its rows. */
    public void add(int kernel, GraphFact fact) {
        switch (fact) {
            case GraphFact.Alive(long name) -> roots.add(name);
            case GraphFact.MovingVat(long vat) -> movingVats.add(vat);
            case GraphFact.Counted(long object, long vat, long count) -> {
                unexplainedWeights.merge(object, count, Long::sum);
                if (homes.put(object, new Home(kernel, vat)) != null) {
                    roots.add(object);
                }
            }
            case GraphFact.Held entry -> {
                unexplainedMentions.merge(new Key(entry.holder(), entry.name()), entry.mentions(), Long::sum);
                if (!Names.isPromise(entry.name())) {
                    unexplainedWeights.merge(entry.name(), -entry.weight(), Long::sum);
                }
                for (long name : entry.outcome()) {
                    explain(entry.holder(), entry.name(), name);
                }
            }
            case GraphFact.Mentioned(long owner, long[] names) -> addMentions(owner, names);
            case GraphFact.Shared _, GraphFact.Step _, GraphFact.Waits _ -> {}
        }
    }

    /** How many objects, entries and edges it has in memory. */
    public long size() {
        return homes.size() + unexplainedMentions.size() + roots.size() + edgeCount;
    }

    /** The kernel that had an object. */
    public int kernelOf(long object) {
        return Objects.requireNonNull(homes.get(object)).kernel;
    }

    /** The unreachable objects and settled promises that hold anything, each with the others of them that it holds. */
    public Map<Long, Set<Long>> unreachable() {
        Deque<Long> alive = new ArrayDeque<>(roots);
        unexplainedWeights.forEach((object, weight) -> {
            Home home = homes.get(object);
            if (weight != 0 || home == null || movingVats.contains(home.vat)) {
                alive.add(object);
            }
        });
        unexplainedMentions.forEach((entry, mentions) -> {
            if (mentions != 0 || movingVats.contains(entry.major())) {
                alive.add(entry.minor());
            }
        });
        Map<Long, Set<Long>> rest = new HashMap<>(edges);
        while (!alive.isEmpty()) {
            alive.addAll(Objects.requireNonNullElse(rest.remove(alive.pop()), Set.of()));
        }
        Map<Long, Set<Long>> garbage = new TreeMap<>();
        rest.forEach((name, held) -> garbage.put(
                name, new TreeSet<>(held.stream().filter(rest::containsKey).toList())));
        return garbage;
    }

    /** Skips owners that have no count, such as hosts and sessions. What they mention is then taken to be alive. */
    private void addMentions(long owner, long[] names) {
        Home home = homes.get(owner);
        if (home == null) {
            return;
        }
        for (long name : names) {
            boolean leadsOn = !Names.isPromise(name) || unexplainedMentions.containsKey(new Key(home.vat, name));
            if (name != owner && leadsOn) {
                explain(home.vat, owner, name);
            }
        }
    }

    private void explain(long holder, long from, long name) {
        unexplainedMentions.merge(new Key(holder, name), -1L, Long::sum);
        edgeCount += edges.computeIfAbsent(from, _ -> HashSet.newHashSet(1)).add(name) ? 1 : 0;
    }
}
