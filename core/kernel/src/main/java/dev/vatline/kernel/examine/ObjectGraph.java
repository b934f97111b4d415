package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Finds the objects that nothing can reach, in a consistent cut of all kernels. Those stay unreachable for ever.
 *
 * <p>It has no list of the things that can hold a reference. It knows only objects' fields and rows, and takes what they
 * account for off the kernels' own counts. Whatever has some count left is held by something else, such as a message, a
 * step, a kept failure or a client, and is alive. So is the target of a frame, which its count does not include.
 */
public final class ObjectGraph {
    private static final long ALIVE = 1;
    private static final long FREED_BY_COUNTS = 2;
    private static final long GROUPED = 3;

    /** Taken for alive, since a moving vat's rows can be in two kernels at once, and then explain no count. */
    private static final long DOUBTED = 4;

    private final Longs.Pages pages;

    /** Of objects and settled promises, and what they hold. */
    private final PagedGraph graph;

    /** Zero for a name that has no count. */
    private final Longs vats;

    private final Longs kernels;
    private final Longs unexplainedWeights;
    private final Longs marks;

    /** A stack of nodes that are alive, and have yet to be marked. */
    private final Longs roots;

    /** By holder and name. It has no edges. */
    private final PagedGraph entries;

    private final Longs unexplainedMentions;
    private final Set<Long> movingVats = new HashSet<>();

    public ObjectGraph(Longs.Pages pages) {
        this.pages = pages;
        graph = new PagedGraph(pages);
        vats = new Longs(pages);
        kernels = new Longs(pages);
        unexplainedWeights = new Longs(pages);
        marks = new Longs(pages);
        roots = new Longs(pages);
        entries = new PagedGraph(pages);
        unexplainedMentions = new Longs(pages);
    }

    /** Each kernel's facts must come in the order of its rows. */
    public void add(int kernel, GraphFact fact) {
        switch (fact) {
            case GraphFact.Alive(long name) -> roots.push(node(name));
            case GraphFact.MovingVat(long vat) -> movingVats.add(vat);
            case GraphFact.Counted(long object, long vat, long count) -> {
                long node = node(object);
                unexplainedWeights.add(node, count);
                if (vats.get(node) != Names.NONE) {
                    movingVats.add(vat);
                }
                vats.set(node, vat);
                kernels.set(node, kernel);
            }
            case GraphFact.Held entry -> {
                unexplainedMentions.add(entries.node(new Key(entry.holder(), entry.name())), entry.mentions());
                if (!Names.isPromise(entry.name())) {
                    unexplainedWeights.add(node(entry.name()), -entry.weight());
                }
                for (long name : entry.outcome()) {
                    explain(entry.holder(), entry.name(), name);
                }
            }
            case GraphFact.Mentioned(long owner, long[] names) -> addMentions(owner, names);
            case GraphFact.Shared _, GraphFact.Step _, GraphFact.Waits _ -> {}
        }
    }

    /**
     * The objects that hold anything, that no root leads to, and that some cycle does. It can be asked once.
     *
     * @param endGroup runs after each connected part of them
     */
    public void findGarbage(Finding found, Runnable endGroup) {
        markAlive();
        markFreedByCounts();
        Longs next = new Longs(pages);
        graph.nodes().filter(this::isUnmarked).forEach(first -> {
            for (next.push(first); next.size() > 0; ) {
                long node = next.pop();
                if (isUnmarked(node)) {
                    marks.set(node, GROUPED);
                    heldBy(node).forEach(next::push);
                    graph.edgesTo(node).map(graph::from).forEach(next::push);
                    if (Names.kind(nameOf(node)) == Names.Kind.OBJECT) {
                        found.accept((int) kernels.get(node), nameOf(node));
                    }
                }
            }
            endGroup.run();
        });
    }

    /** Follows {@link #findGarbage}, with the other objects that hold anything and that no root leads to. Their counts will free them in time. */
    public void findDropped(Finding found) {
        graph.nodes()
                .filter(node -> marks.get(node) == FREED_BY_COUNTS && Names.kind(nameOf(node)) == Names.Kind.OBJECT)
                .forEach(node -> found.accept((int) kernels.get(node), nameOf(node)));
    }

    /** Follows {@link #findGarbage}, with the vats in which it may have missed some, because of a move. */
    public Set<Long> doubtedVats() {
        Set<Long> doubted = new TreeSet<>(movingVats);
        graph.nodes().filter(node -> marks.get(node) == DOUBTED).map(vats::get).forEach(doubted::add);
        doubted.remove(Names.NONE);
        return doubted;
    }

    public long vatOf(long object) {
        return vats.get(node(object));
    }

    /** The others of its group that an object holds, once that group has ended. */
    public LongStream garbageHeldBy(long object) {
        return heldBy(node(object)).filter(node -> marks.get(node) == GROUPED).map(this::nameOf);
    }

    private void markAlive() {
        Longs isInMove = new Longs(pages);
        graph.nodes().filter(node -> movingVats.contains(vats.get(node))).forEach(node -> isInMove.set(node, 1));
        entries.nodes().forEach(entry -> {
            long node = node(entries.keyOf(entry).minor());
            if (movingVats.contains(entries.keyOf(entry).major())) {
                isInMove.set(node, 1);
            } else if (unexplainedMentions.get(entry) != 0) {
                roots.push(node);
            }
        });
        graph.nodes()
                .filter(node -> !Names.isPromise(nameOf(node)) && isInMove.get(node) == 0)
                .filter(node -> unexplainedWeights.get(node) != 0 || vats.get(node) == Names.NONE)
                .forEach(roots::push);
        markFromRoots(ALIVE);
        graph.nodes().filter(node -> isInMove.get(node) != 0).forEach(roots::push);
        markFromRoots(DOUBTED);
    }

    private void markFromRoots(long mark) {
        while (roots.size() > 0) {
            long node = roots.pop();
            if (isUnmarked(node)) {
                marks.set(node, mark);
                heldBy(node).forEach(roots::push);
            }
        }
    }

    private void markFreedByCounts() {
        Longs holders = new Longs(pages);
        graph.nodes().filter(this::isUnmarked).flatMap(this::heldBy).forEach(held -> holders.add(held, 1));
        Longs unheld = new Longs(pages);
        graph.nodes().filter(node -> isUnmarked(node) && holders.get(node) == 0).forEach(unheld::push);
        while (unheld.size() > 0) {
            long node = unheld.pop();
            marks.set(node, FREED_BY_COUNTS);
            heldBy(node).forEach(held -> {
                if (holders.add(held, -1) == 0 && isUnmarked(held)) {
                    unheld.push(held);
                }
            });
        }
    }

    /** What holds nothing needs no mark. */
    private boolean isUnmarked(long node) {
        return marks.get(node) == 0 && graph.edgesFrom(node).findAny().isPresent();
    }

    private LongStream heldBy(long node) {
        return graph.edgesFrom(node).map(graph::to);
    }

    /** Skips owners that have no count, such as hosts and sessions. What they mention is then taken to be alive. */
    private void addMentions(long owner, long[] names) {
        long vat = vats.get(graph.find(new Key(owner, 0)));
        if (vat == Names.NONE) {
            return;
        }
        for (long name : names) {
            boolean leadsOn = !Names.isPromise(name) || entries.find(new Key(vat, name)) != PagedGraph.NONE;
            if (name != owner && leadsOn) {
                explain(vat, owner, name);
            }
        }
    }

    private void explain(long holder, long from, long name) {
        unexplainedMentions.add(entries.node(new Key(holder, name)), -1);
        graph.link(node(from), node(name));
    }

    private long node(long name) {
        return graph.node(new Key(name, 0));
    }

    private long nameOf(long node) {
        return graph.keyOf(node).major();
    }
}
