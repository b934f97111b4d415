package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the promises that wait for themselves, in a consistent cut of all kernels. Those would wait for ever.
 *
 * <p>A promise waits for its resolver, a resolver for whatever holds it, a step for its watchers, and a watcher for the
 * promise that it rests in. As in {@link ObjectGraph}, whatever the facts do not fully explain can go on. So a resolver in
 * an object's field, a client, a timer or a message on its way is never part of a deadlock.
 */
public final class WaitGraph {
    private static final class Node {
        final Key key;
        final List<Edge> awaited = new ArrayList<>(1);
        final List<Edge> waiters = new ArrayList<>(1);
        int kernel;
        long vat = Names.NONE;
        long unexplainedParts;

        /** How many more of its parts must go on before it does. */
        long missing;

        Node(Key key) {
            this.key = key;
        }

        boolean isStuck() {
            return missing > 0;
        }

        boolean isPromise() {
            return key.minor() == 0 && Names.isPromise(key.major());
        }

        /** A stuck node always waits for another. */
        Node obstacle() {
            while (!awaited.getLast().on.isStuck()) {
                awaited.removeLast();
            }
            return awaited.getLast().on;
        }
    }

    private record Edge(Node waiter, Node on, long parts) {}

    /** So many edges take about as much memory as a node. */
    private static final int EDGES_PER_NODE = 4;

    private final Map<Key, Node> nodes = new TreeMap<>();
    private final Set<Long> movingVats = new HashSet<>();
    private final Set<Key> inUse = new HashSet<>();
    private long edges;

    /** The node of a promise, a resolver, a step or a roster. A watcher's and an entry's have their holder first. */
    public static Key nodeOf(long name) {
        return new Key(name, 0);
    }

    public void add(int kernel, GraphFact fact) {
        switch (fact) {
            case GraphFact.Shared shared -> {
                Node node = node(shared.node());
                node.kernel = kernel;
                node.missing = 1;
                node.unexplainedParts += shared.parts();
            }
            case GraphFact.Step step -> {
                node(step.node()).vat = step.vat();
                node(step.node()).missing = step.missing();
            }
            case GraphFact.Waits waits -> {
                Edge edge = new Edge(node(waits.node()), node(waits.on()), waits.parts());
                edge.waiter.unexplainedParts -= edge.parts;
                edge.waiter.awaited.add(edge);
                edge.on.waiters.add(edge);
                edges++;
            }
            case GraphFact.MovingVat(long vat) -> movingVats.add(vat);
            case GraphFact.Alive(long name) when Names.kind(name) == Names.Kind.RESOLVER -> inUse.add(nodeOf(name));
            default -> {}
        }
    }

    /** The memory of its nodes and edges, as a number of nodes. */
    public long size() {
        return nodes.size() + edges / EDGES_PER_NODE;
    }

    /**
     * The promises to break, each with its kernel. That is one of each ring, since the steps that then run decide the
     * others, and all that only waits for a ring. It can be asked once.
     */
    public SortedMap<Long, Integer> deadlocked() {
        release(nodes.values().stream().filter(this::canGoOnAlone).toList());
        SortedMap<Long, Integer> broken = new TreeMap<>();
        for (Node start : nodes.values()) {
            while (start.isStuck()) {
                List<Node> ring = ringBehind(start);
                // The result of a call that is queued in a promise is settled by that one.
                ring.stream()
                        .filter(node -> node.isPromise() && !node.obstacle().isPromise())
                        .min(Comparator.comparing(node -> node.key))
                        .ifPresentOrElse(
                                victim -> {
                                    broken.put(victim.key.major(), victim.kernel);
                                    release(List.of(victim));
                                },
                                () -> release(ring));
            }
        }
        return broken;
    }

    private boolean canGoOnAlone(Node node) {
        boolean isStep = node.vat != Names.NONE;
        return !node.isStuck()
                || inUse.contains(node.key)
                || (isStep
                        ? movingVats.contains(node.vat) || node.missing > -node.unexplainedParts
                        : node.unexplainedParts != 0);
    }

    private static List<Node> ringBehind(Node start) {
        Set<Node> seen = new HashSet<>();
        List<Node> path = new ArrayList<>();
        Node node = start;
        for (; seen.add(node); node = node.obstacle()) {
            path.add(node);
        }
        return path.subList(path.indexOf(node), path.size());
    }

    /** Marks nodes as able to go on, and all that then can. */
    private static void release(Collection<Node> free) {
        Deque<Node> pending = new ArrayDeque<>(free);
        free.forEach(node -> node.missing = 0);
        while (!pending.isEmpty()) {
            for (Edge edge : pending.pop().waiters) {
                if (edge.waiter.isStuck()) {
                    edge.waiter.missing -= edge.parts;
                    if (!edge.waiter.isStuck()) {
                        pending.add(edge.waiter);
                    }
                }
            }
        }
    }

    private Node node(Key key) {
        return nodes.computeIfAbsent(key, Node::new);
    }
}
