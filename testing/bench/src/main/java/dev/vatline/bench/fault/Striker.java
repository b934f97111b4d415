package dev.vatline.bench.fault;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Inflicts a fault, and shows that it took hold. A cluster that rides a fault out looks just like one that was spared, so
 * the proof never rests on the chains' times.
 */
final class Striker {
    private static final double SLOW_SYNC_MILLIS = 300;
    private static final double SLOW_SHARE = 0.5;

    /** A slowed process is looked at this often in a second, out of step with its fifty stops. */
    private static final int LOOKS_PER_SECOND = 137;

    private final LocalCluster cluster;
    private final Cast cast;
    private final LocalNode victim;
    private final Inspector witness;
    private final Figures figures;
    private final Conditions calm;

    Striker(LocalCluster cluster, Cast cast, Inspector witness, Figures figures) {
        this.cluster = cluster;
        this.cast = cast;
        this.victim = cast.victim();
        this.witness = witness;
        this.figures = figures;
        this.calm = cluster.conditions();
    }

    /** Returns when the fault has lasted this long, or every node has restarted if that takes longer. */
    void inflict(Mishap mishap, Duration length) {
        long endNanos = System.nanoTime() + length.toNanos();
        switch (mishap) {
            case KILL, TWO, REGION -> {
                cast.struck().parallelStream().forEach(LocalNode::kill);
                checkSilent(cast.struck());
            }
            case PAUSE, ZONE -> freeze(cast.struck());
            case SLOW_DISK -> slowDisk(endNanos);
            case SLOW_NODE -> slowNode(length);
            case RESTART_ALL -> restartAll();
            case POWER -> cutPower();
            case UPLINK -> cut(Rule.ELSEWHERE, distantNode());
            case PAIR -> cut(cast.neighbour().name(), cast.neighbour());
        }
        OpenLoop.sleepUntil(endNanos);
    }

    void heal(Mishap mishap) {
        switch (mishap) {
            case KILL, TWO, REGION, POWER -> cast.struck().forEach(LocalNode::start);
            case PAUSE, SLOW_NODE, ZONE -> cast.struck().forEach(LocalNode::resume);
            case SLOW_DISK, UPLINK, PAIR -> cluster.setConditions(calm);
            case RESTART_ALL -> {}
        }
    }

    private void freeze(List<LocalNode> nodes) {
        nodes.forEach(LocalNode::pause);
        checkSilent(nodes);
    }

    private void checkSilent(List<LocalNode> nodes) {
        Health health = witness.health();
        nodes.forEach(node -> figures.check(health.node(numberOf(node)) == null, node.name() + " still answers"));
    }

    /** The power is back at once, so the worst chain's wait counts from then. */
    private void cutPower() {
        cluster.nodes().parallelStream().forEach(LocalNode::kill);
        figures.check(cluster.nodes().stream().noneMatch(LocalNode::isRunning), "a node outlived the power cut");
        List<LocalNode> survivors =
                cluster.nodes().stream().filter(node -> !node.equals(victim)).toList();
        survivors.forEach(LocalNode::start);
        survivors.forEach(LocalNode::awaitListening);
    }

    /** A log makes one sync at a time, so its count bounds their length. One may be under way at each reading. */
    private void slowDisk(long endNanos) {
        cluster.setConditions(calm.withSyncMillis(victim.name(), SLOW_SYNC_MILLIS));
        long startNanos = System.nanoTime();
        List<ReplicaReport> first = victimsReplicas();
        OpenLoop.sleepUntil(endNanos);
        long syncs = victimsReplicas().stream()
                .flatMapToLong(last -> first.stream()
                        .filter(earlier -> earlier.group() == last.group())
                        .mapToLong(earlier -> last.syncs() - earlier.syncs()))
                .max()
                .orElse(0);
        double millis = (System.nanoTime() - startNanos) / 1e6;
        figures.put("victim_syncs_per_s", syncs * 1e3 / millis);
        figures.check(
                syncs > 0 && syncs <= millis / SLOW_SYNC_MILLIS + 2,
                "the slow disk's busiest log made %d syncs in %.0f ms".formatted(syncs, millis));
    }

    private List<ReplicaReport> victimsReplicas() {
        return Objects.requireNonNull(witness.health().node(numberOf(victim)), victim.name() + " does not answer")
                .replicas();
    }

    private void slowNode(Duration length) {
        victim.slowTo(SLOW_SHARE);
        var stopped = new DoubleSummaryStatistics();
        OpenLoop.run(
                LOOKS_PER_SECOND,
                LOOKS_PER_SECOND * length.toSeconds(),
                () -> false,
                (_, _) -> stopped.accept(victim.isPaused() ? 1 : 0));
        figures.put("victim_stopped_share", stopped.getAverage());
        figures.check(stopped.getMin() < stopped.getMax(), victim.name() + " was not seen both stopped and running");
    }

    /** Between two nodes it waits as {@code status --wait} does. */
    private void restartAll() {
        int restarted = 0;
        for (LocalNode node : cluster.nodes()) {
            Optional<ProcessHandle> old = node.process();
            node.stop();
            node.start();
            node.awaitListening();
            List<String> problems = witness.await(Results.PATIENCE, Health::problems);
            if (!problems.isEmpty()) {
                throw new IllegalStateException("after " + node.name() + " restarted: " + problems.getFirst());
            }
            restarted += node.isRunning() && !node.process().equals(old) ? 1 : 0;
        }
        // The last node has yet to take its leads back, which is part of its restart.
        cluster.awaitHealthy(Results.PATIENCE);
        OpenLoop.sleep(FaultBench.AFTERMATH);
        figures.put("restarted_nodes", restarted);
        figures.checkEqual(cluster.nodes().size(), restarted, "nodes with a new process");
    }

    /** The victim itself is asked whether it reaches the other side, once it has shown that it answers such questions. */
    private void cut(String side, LocalNode there) {
        cluster.setConditions(calm.withPartition(victim.name(), side));
        try (Inspector own = cluster.inspectorAt(victim)) {
            int here = numberOf(victim);
            figures.check(own.reaches(here, here), victim.name() + " does not answer");
            figures.check(!own.reaches(here, numberOf(there)), victim.name() + " still reaches " + there.name());
        }
    }

    private LocalNode distantNode() {
        return cluster.nodes().stream()
                .filter(node -> !node.region().equals(victim.region()))
                .findFirst()
                .orElseThrow();
    }

    private int numberOf(LocalNode node) {
        return cluster.nodes().indexOf(node);
    }
}
