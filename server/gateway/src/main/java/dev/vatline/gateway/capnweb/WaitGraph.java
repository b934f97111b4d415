package dev.vatline.gateway.capnweb;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What waits for what. One walk, Tarjan's, finds all its rings. */
final class WaitGraph {
    static final class Node {
        private final List<Node> awaited = new ArrayList<>(2);
        private int followed;
        private int index;
        private int lowest;
        private int component;

        void waitFor(Node other) {
            awaited.add(other);
        }

        /** Whether each waits for the other. It follows {@link WaitGraph#findRings}. */
        boolean isInRingWith(Node other) {
            return component == other.component;
        }
    }

    private final List<Node> nodes = new ArrayList<>();

    /** For each key, a node that waits for all that have held it so far. So a queue has no edge for each pair in it. */
    private final Map<Object, Node> gates = new HashMap<>();

    Node add() {
        Node node = new Node();
        nodes.add(node);
        return node;
    }

    void hold(Node holder, Object key) {
        Node gate = add();
        gate.waitFor(holder);
        follow(gate, key);
        gates.put(key, gate);
    }

    /** Has a node wait for all that have held a key so far. */
    void follow(Node follower, Object key) {
        Node gate = gates.get(key);
        if (gate != null) {
            follower.waitFor(gate);
        }
    }

    void findRings() {
        Deque<Node> path = new ArrayDeque<>();
        Deque<Node> open = new ArrayDeque<>();
        int visited = 0;
        for (Node root : nodes) {
            if (root.index == 0) {
                path.push(root);
            }
            while (!path.isEmpty()) {
                Node node = path.element();
                if (node.index == 0) {
                    node.index = ++visited;
                    node.lowest = node.index;
                    open.push(node);
                }
                if (node.followed == node.awaited.size()) {
                    path.pop();
                    while (node.lowest == node.index && node.component == 0) {
                        open.pop().component = node.index;
                    }
                } else if (node.awaited.get(node.followed).index == 0) {
                    path.push(node.awaited.get(node.followed));
                } else {
                    Node next = node.awaited.get(node.followed++);
                    if (next.component == 0) {
                        node.lowest = Math.min(node.lowest, next.lowest);
                    }
                }
            }
        }
    }
}
