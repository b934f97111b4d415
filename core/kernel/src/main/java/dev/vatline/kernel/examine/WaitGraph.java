package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the promises that wait for themselves, in a consistent cut of all kernels. Those would wait for ever.
 *
 * <p>A promise waits for its resolver, a resolver for whatever holds it, a step for its watchers, and a watcher for the
 * promise that it rests in. As in {@link ObjectGraph}, whatever the facts do not fully explain can go on. So a resolver in
 * an object's field, a client, a timer or a message on its way is never part of a deadlock.
 */
public final class WaitGraph {
    private final Longs.Pages pages;
    private final PagedGraph graph;

    /** By edge, which leads from what waits to what it waits for. The rest are by node. */
    private final Longs parts;

    /** A step's vat. Any other node has its kernel, negated. */
    private final Longs homes;

    private final Longs unexplainedParts;

    /** How many more of its parts must go on before it does. */
    private final Longs missing;

    /** A stack of nodes that can go on, and whose waiters have yet to hear of it. */
    private final Longs released;

    /** A stack of the resolvers that a frame is on its way to. */
    private final Longs inUse;

    private final Set<Long> movingVats = new HashSet<>();

    public WaitGraph(Longs.Pages pages) {
        this.pages = pages;
        graph = new PagedGraph(pages);
        parts = new Longs(pages);
        homes = new Longs(pages);
        unexplainedParts = new Longs(pages);
        missing = new Longs(pages);
        released = new Longs(pages);
        inUse = new Longs(pages);
    }

    /** The node of a promise, a resolver, a step or a roster. A watcher's and an entry's have their holder first. */
    public static Key nodeOf(long name) {
        return new Key(name, 0);
    }

    public void add(int kernel, GraphFact fact) {
        switch (fact) {
            case GraphFact.Shared shared -> {
                long node = graph.node(shared.node());
                homes.set(node, -kernel);
                missing.set(node, 1);
                unexplainedParts.add(node, shared.parts());
            }
            case GraphFact.Step step -> {
                long node = graph.node(step.node());
                homes.set(node, step.vat());
                missing.set(node, step.missing());
            }
            case GraphFact.Waits waits -> {
                long waiter = graph.node(waits.node());
                unexplainedParts.add(waiter, -waits.parts());
                parts.set(graph.link(waiter, graph.node(waits.on())), waits.parts());
            }
            case GraphFact.MovingVat(long vat) -> movingVats.add(vat);
            case GraphFact.Alive(long name)
            when Names.kind(name) == Names.Kind.RESOLVER -> inUse.push(graph.node(nodeOf(name)));
            default -> {}
        }
    }

    /**
     * The promises to break. That is one of each ring, since the steps that then run decide the others, and all that only waits
     * for a ring. It can be asked once.
     */
    public void findDeadlocked(Finding found) {
        while (inUse.size() > 0) {
            // Whatever is not stuck is released below.
            missing.set(inUse.pop(), 0);
        }
        release(graph.nodes().filter(this::canGoOnAlone));
        Longs walks = new Longs(pages);
        graph.nodes().forEach(start -> {
            while (isStuck(start)) {
                long first = ringBehind(start, walks, walks.add(PagedGraph.NONE, 1));
                // The result of a call that is queued in a promise is settled by that one.
                OptionalLong victim = ring(first)
                        .filter(node -> isPromise(node) && !isPromise(obstacle(node)))
                        .map(node -> graph.keyOf(node).major())
                        .min();
                if (victim.isPresent()) {
                    long node = graph.find(nodeOf(victim.getAsLong()));
                    found.accept((int) -homes.get(node), victim.getAsLong());
                    release(LongStream.of(node));
                } else {
                    release(ring(first));
                }
            }
        });
    }

    private boolean isStuck(long node) {
        return missing.get(node) > 0;
    }

    private boolean isPromise(long node) {
        Key key = graph.keyOf(node);
        return key.minor() == 0 && Names.isPromise(key.major());
    }

    /** A stuck node always waits for another. */
    private long obstacle(long node) {
        long edge = graph.edgesFrom(node)
                .filter(each -> isStuck(graph.to(each)))
                .findFirst()
                .orElseThrow();
        graph.skipTo(edge);
        return graph.to(edge);
    }

    private boolean canGoOnAlone(long node) {
        boolean isStep = homes.get(node) > 0;
        return !isStuck(node)
                || (isStep
                        ? movingVats.contains(homes.get(node)) || missing.get(node) > -unexplainedParts.get(node)
                        : unexplainedParts.get(node) != 0);
    }

    /** Marks its path with the number of this walk, and returns the first node that it meets again. */
    private long ringBehind(long start, Longs walks, long walk) {
        long node = start;
        for (; walks.get(node) != walk; node = obstacle(node)) {
            walks.set(node, walk);
        }
        return node;
    }

    private LongStream ring(long first) {
        return LongStream.concat(
                LongStream.of(first), LongStream.iterate(obstacle(first), node -> node != first, this::obstacle));
    }

    /** Marks nodes as able to go on, and all that then can. Nothing changes until all have been listed. */
    private void release(LongStream free) {
        free.forEach(released::push);
        LongStream.range(0, released.size()).forEach(index -> missing.set(released.get(index), 0));
        while (released.size() > 0) {
            graph.edgesTo(released.pop()).forEach(edge -> {
                long waiter = graph.from(edge);
                if (isStuck(waiter) && missing.add(waiter, -parts.get(edge)) <= 0) {
                    released.push(waiter);
                }
            });
        }
    }
}
