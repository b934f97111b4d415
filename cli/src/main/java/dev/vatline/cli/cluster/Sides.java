package dev.vatline.cli.cluster;

import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.util.List;
import java.util.stream.Stream;

/** What the names in a fault command stand for. Injected rules know no zones, so a zone stands for each of its nodes. */
record Sides(LocalCluster cluster) {
    /** Changes what one side sends to another. */
    interface Change {
        Conditions apply(Conditions old, String from, String to);
    }

    /** Those from each of some sides to each of others. */
    record Links(List<String> ones, List<String> others) {
        Conditions change(Conditions old, boolean isOneWay, Change change) {
            Conditions next = old;
            for (String one : ones) {
                for (String other : others) {
                    next = change.apply(next, one, other);
                    next = isOneWay ? next : change.apply(next, other, one);
                }
            }
            return next;
        }
    }

    Links between(String first, String second) {
        return new Links(spellOut(first, second), spellOut(second, first));
    }

    /** Takes a node, a zone or a region. */
    List<LocalNode> nodesOf(String name) {
        if (!isZone(name)) {
            return cluster.regions().contains(name) ? cluster.nodesIn(name) : List.of(cluster.node(name));
        }
        String[] parts = name.split("/", 2);
        List<LocalNode> nodes = cluster.zonesOf(parts[0]).get(parts[1]);
        if (nodes == null) {
            throw new IllegalArgumentException(
                    "there is no zone \"" + name + "\"; 'cluster up --zones 3' makes eu/a, eu/b, eu/c and so on");
        }
        return nodes;
    }

    /** Opposite a zone, anyone means anyone outside it. */
    private List<String> spellOut(String side, String opposite) {
        if (isZone(side)) {
            return nodesOf(side).stream().map(LocalNode::name).toList();
        }
        if (!side.equals(Rule.ANYONE) || !isZone(opposite)) {
            return List.of(side);
        }
        List<LocalNode> inside = nodesOf(opposite);
        Stream<String> neighbours = cluster.nodesIn(inside.getFirst().region()).stream()
                .filter(node -> !inside.contains(node))
                .map(LocalNode::name);
        return Stream.concat(neighbours, Stream.of(Rule.ELSEWHERE, LocalCluster.CLIENT))
                .toList();
    }

    private static boolean isZone(String name) {
        return name.contains("/");
    }
}
