package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Key;
import java.util.stream.LongStream;

/** A directed graph in {@link Longs}, so that it can be larger than the heap. Its nodes have keys. Nodes and edges are numbered from 1. */
final class PagedGraph {
    static final long NONE = PagedKeys.NONE;

    private final PagedKeys nodes;
    private final Ends tails;
    private final Ends heads;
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
        nodes = new PagedKeys(pages);
        tails = new Ends(new Longs(pages), new Longs(pages), new Longs(pages));
        heads = new Ends(new Longs(pages), new Longs(pages), new Longs(pages));
    }

    /** Or {@link #NONE}. */
    long find(Key key) {
        return nodes.find(key);
    }

    /** Adds it if it is new. */
    long node(Key key) {
        return nodes.add(key);
    }

    Key keyOf(long node) {
        return nodes.keyOf(node);
    }

    LongStream nodes() {
        return nodes.numbers();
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
}
