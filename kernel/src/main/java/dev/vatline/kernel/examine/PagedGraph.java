package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Key;
import java.util.stream.LongStream;

/** A directed graph in {@link Longs}, so that it can be larger than the heap. Its nodes have keys. Nodes and edges are numbered from 1. */
final class PagedGraph {
    static final long NONE = 0;

    private final Longs.Pages pages;
    private final Longs majors;
    private final Longs minors;
    private final Ends tails;
    private final Ends heads;

    /** A hash table of nodes, at most half full. */
    private Longs slots;

    private long capacity = Longs.PAGE_LONGS;
    private long nodes;
    private long edges;

    /** One end of every edge, with a list of the edges that have it at each node. */
    private record Ends(Longs nodeOfEdge, Longs lastAtNode, Longs earlierEdge) {
        void add(long edge, long node) {
            nodeOfEdge.set(edge, node);
            earlierEdge.set(edge, lastAtNode.get(node));
            lastAtNode.set(node, edge);
        }

        LongStream at(long node) {
            return LongStream.iterate(lastAtNode.get(node), edge -> edge != NONE, earlierEdge::get);
        }
    }

    PagedGraph(Longs.Pages pages) {
        this.pages = pages;
        majors = new Longs(pages);
        minors = new Longs(pages);
        slots = new Longs(pages);
        tails = new Ends(new Longs(pages), new Longs(pages), new Longs(pages));
        heads = new Ends(new Longs(pages), new Longs(pages), new Longs(pages));
    }

    /** Or {@link #NONE}. */
    long find(Key key) {
        return slots.get(slotOf(key));
    }

    /** Adds it if it is new. */
    long node(Key key) {
        long slot = slotOf(key);
        if (slots.get(slot) != NONE) {
            return slots.get(slot);
        }
        slots.set(slot, ++nodes);
        majors.set(nodes, key.major());
        minors.set(nodes, key.minor());
        if (2 * nodes > capacity) {
            capacity *= 2;
            slots = new Longs(pages);
            nodes().forEach(node -> slots.set(slotOf(keyOf(node)), node));
        }
        return nodes;
    }

    Key keyOf(long node) {
        return new Key(majors.get(node), minors.get(node));
    }

    LongStream nodes() {
        return LongStream.rangeClosed(1, nodes);
    }

    /** Returns the new edge. */
    long link(long from, long to) {
        tails.add(++edges, from);
        heads.add(edges, to);
        return edges;
    }

    /** The latest first. */
    LongStream edgesFrom(long node) {
        return tails.at(node);
    }

    LongStream edgesTo(long node) {
        return heads.at(node);
    }

    /** Has {@link #edgesFrom} pass over the edges that it gave before this one. */
    void skipTo(long edge) {
        tails.lastAtNode.set(from(edge), edge);
    }

    long from(long edge) {
        return tails.nodeOfEdge.get(edge);
    }

    long to(long edge) {
        return heads.nodeOfEdge.get(edge);
    }

    private long slotOf(Key key) {
        for (long slot = mix(mix(key.major()) + key.minor()); ; slot++) {
            long node = slots.get(slot & (capacity - 1));
            if (node == NONE || (majors.get(node) == key.major() && minors.get(node) == key.minor())) {
                return slot & (capacity - 1);
            }
        }
    }

    private static long mix(long bits) {
        long product = (bits ^ bits >>> 32) * 0x9E37_79B9_7F4A_7C15L;
        return product ^ product >>> 29;
    }
}
