package dev.vatline.bench.chaos.fault;

import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Draws faults for a local cluster. Kinds come in shuffled rounds and forms in turn, so a short run meets them all. */
public final class Faults {
    private final LocalCluster cluster;
    private final List<FaultKind> kinds;
    private final RandomGenerator random;
    private final Conditions calm;
    private final Queue<FaultKind> round = new ArrayDeque<>();
    private final Map<FaultKind, Integer> turns = new EnumMap<>(FaultKind.class);

    public Faults(LocalCluster cluster, List<FaultKind> kinds, RandomGenerator random) {
        this.cluster = cluster;
        this.kinds = kinds;
        this.random = random;
        this.calm = cluster.conditions();
    }

    public Fault next() {
        if (round.isEmpty()) {
            List<FaultKind> shuffled = new ArrayList<>(kinds);
            Collections.shuffle(shuffled, random);
            round.addAll(shuffled);
        }
        FaultKind kind = round.remove();
        List<Fault> forms =
                forms(kind, cluster.nodes().get(random.nextInt(cluster.nodes().size())));
        return forms.get((turns.merge(kind, 1, Integer::sum) - 1) % forms.size());
    }

    private List<Fault> forms(FaultKind kind, LocalNode node) {
        String name = node.name();
        return switch (kind) {
            case KILL ->
                List.of(
                        new Fault("kill a node", name, node::kill, node::start),
                        new Fault("stop a node cleanly", name, node::stop, node::start),
                        new Fault("kill every node", "all", cluster::killAll, this::startAll));
            case DESTROY -> List.of(new Fault("destroy a node and its disk", name, node::destroy, node::start));
            case PAUSE -> List.of(new Fault("pause a node", name, node::pause, node::resume));
            case PARTITION -> partitions(node);
            case LOSS ->
                List.of(
                        network("lose 1% between regions", "all", calm.withLossPercent(1)),
                        network("lose 10% between regions", "all", calm.withLossPercent(10)));
            case OLD_DISK -> List.of(oldDisk(node));
            case CORRUPT ->
                List.of(
                        corrupt("damage a log", node, Damage.Target.LOG),
                        corrupt("damage a checkpoint", node, Damage.Target.CHECKPOINT),
                        corrupt("damage any file", node, Damage.Target.ANY));
            case FULL_DISK ->
                List.of(new Fault("fill a disk", name, () -> node.refuseWrites(true), () -> node.refuseWrites(false)));
        };
    }

    private List<Fault> partitions(LocalNode node) {
        String name = node.name();
        List<Fault> forms = new ArrayList<>(List.of(
                network("cut a node off", name, calm.withPartition(name, Rule.ANYONE)),
                network("cut what a node sends", name, calm.withOneWayPartition(name, Rule.ANYONE)),
                network("cut what a node hears", name, calm.withOneWayPartition(Rule.ANYONE, name))));
        if (cluster.regions().size() > 1) {
            forms.add(network("cut a region off", node.region(), calm.withPartition(node.region(), Rule.ELSEWHERE)));
        }
        return forms;
    }

    private Fault network(String form, String victim, Conditions during) {
        return new Fault(form, victim, () -> cluster.setConditions(during), () -> cluster.setConditions(calm));
    }

    /** The copy is taken from a frozen process, so it is just what a snapshot of the disk would be. */
    private Fault oldDisk(LocalNode node) {
        Path copy = node.dataFolder().resolveSibling("old-data");
        Runnable snapshot = () -> {
            node.pause();
            Folders.copy(node.dataFolder(), copy);
            node.resume();
        };
        Runnable restore = () -> {
            node.destroy();
            Folders.copy(copy, node.dataFolder());
            Folders.delete(copy);
        };
        return new Fault("restore an old disk", node.name(), snapshot, restore, node::start);
    }

    private Fault corrupt(String form, LocalNode node, Damage.Target target) {
        Runnable damage = () -> {
            node.kill();
            Damage.inflict(node.dataFolder(), target, random);
        };
        return new Fault(form, node.name(), damage, node::start);
    }

    private void startAll() {
        cluster.nodes().forEach(LocalNode::start);
    }
}
