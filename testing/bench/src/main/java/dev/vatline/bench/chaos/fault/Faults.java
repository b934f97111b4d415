package dev.vatline.bench.chaos.fault;

import dev.vatline.bench.load.OpenLoop;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Draws faults for a local cluster. Kinds come in shuffled rounds and forms in turn, so a short run meets them all. */
public final class Faults {
    private static final String KILL_ALL = "kill every node";
    private static final String DESTROY_REGION = "destroy a region";
    private static final String DESTROY_REGION_AND_RESTART = "destroy a region and restart";
    private static final Set<String> ALONE = Set.of(KILL_ALL, DESTROY_REGION, DESTROY_REGION_AND_RESTART);

    /** By now every group has an elected leader, and has taken the vote from its member that is lost. */
    private static final Duration SETTLING = Duration.ofSeconds(6);

    /** After this long, TCP tells a node that a destroyed machine acknowledges nothing. */
    private static final Duration UNNOTICED = Duration.ofSeconds(3);

    private final LocalCluster cluster;
    private final List<LocalNode> victims;
    private final List<FaultKind> kinds;
    private final RandomGenerator random;
    private final Conditions calm;
    private final Queue<FaultKind> round = new ArrayDeque<>();
    private final Map<FaultKind, Integer> turns = new EnumMap<>(FaultKind.class);
    private final List<UnaryOperator<Conditions>> weather = new ArrayList<>();

    /** Only the {@code victims} are picked on. Other nodes suffer only what befalls a whole region or network */
    public Faults(LocalCluster cluster, List<LocalNode> victims, List<FaultKind> kinds, RandomGenerator random) {
        this.cluster = cluster;
        this.victims = victims;
        this.kinds = kinds;
        this.random = random;
        this.calm = cluster.conditions();
    }

    /** From one to {@code most} faults that can overlap: each has its own victim, and at most one loses data. */
    public List<Fault> next(int most) {
        List<Fault> drawn = new ArrayList<>();
        List<LocalNode> free = new ArrayList<>(victims);
        boolean losesData = false;
        while (drawn.size() < most
                && !free.isEmpty()
                && !(losesData && nextKind().losesData())) {
            FaultKind kind = nextKind();
            List<Fault> forms = forms(kind, free.remove(random.nextInt(free.size())));
            Fault fault = forms.get(turns.getOrDefault(kind, 0) % forms.size());
            boolean isAlone = ALONE.contains(fault.form());
            if (isAlone && !drawn.isEmpty()) {
                break;
            }
            round.remove();
            turns.merge(kind, 1, Integer::sum);
            drawn.add(fault);
            losesData |= kind.losesData();
            if (isAlone) {
                break;
            }
        }
        return drawn;
    }

    private FaultKind nextKind() {
        if (round.isEmpty()) {
            List<FaultKind> shuffled = new ArrayList<>(kinds);
            Collections.shuffle(shuffled, random);
            round.addAll(shuffled);
        }
        return round.element();
    }

    private List<Fault> forms(FaultKind kind, LocalNode node) {
        String name = node.name();
        return switch (kind) {
            case KILL -> kills(node);
            case DESTROY -> destructions(node);
            case PAUSE -> List.of(new Fault("pause a node", name, node::pause, node::resume));
            case PARTITION -> partitions(node);
            case LOSS ->
                List.of(
                        network("lose 1% between regions", "all", now -> now.withLossPercent(1)),
                        network("lose 10% between regions", "all", now -> now.withLossPercent(10)));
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

    private List<Fault> kills(LocalNode node) {
        List<Fault> forms = new ArrayList<>(List.of(
                new Fault("kill a node", node.name(), node::kill, node::start),
                new Fault("stop a node cleanly", node.name(), node::stop, node::start)));
        if (victims.containsAll(cluster.nodes())) {
            forms.add(new Fault(KILL_ALL, "all", cluster::killAll, this::startAll));
        }
        return forms;
    }

    /**
     * A region is frozen, since a destroyed machine does not close its connections. But this machine's TCP still answers for a
     * frozen process, which then keeps its vote for 15 s. So before another node restarts, the region is also cut off, and is
     * killed when its silence would have been noticed.
     */
    private List<Fault> destructions(LocalNode node) {
        Fault one = new Fault("destroy a node and its disk", node.name(), node::destroy, node::start);
        if (!cluster.shape().isSpread() || !victims.containsAll(cluster.nodes())) {
            return List.of(one);
        }
        List<LocalNode> region = cluster.nodesIn(node.region());
        List<LocalNode> others =
                victims.stream().filter(other -> !region.contains(other)).toList();
        LocalNode restarted = others.get(random.nextInt(others.size()));
        Runnable freeze = () -> region.forEach(LocalNode::pause);
        Runnable freezeAndRestart = () -> {
            long restartNanos = System.nanoTime() + SETTLING.toNanos();
            freeze.run();
            region.forEach(lost -> cluster.setConditions(cluster.conditions().withPartition(lost.name(), Rule.ANYONE)));
            OpenLoop.sleep(UNNOTICED);
            region.forEach(LocalNode::kill);
            OpenLoop.sleepUntil(restartNanos);
            restarted.kill();
            restarted.start();
            restarted.awaitListening();
            cluster.awaitServing(Nemesis.RECOVERY_PATIENCE);
        };
        Runnable replace = () -> {
            region.forEach(LocalNode::destroy);
            setWeather();
            region.forEach(LocalNode::start);
        };
        return List.of(
                new Fault(DESTROY_REGION, node.region(), freeze, replace),
                one,
                new Fault(
                        DESTROY_REGION_AND_RESTART,
                        node.region() + ", " + restarted.name(),
                        freezeAndRestart,
                        replace));
    }

    private List<Fault> partitions(LocalNode node) {
        String name = node.name();
        List<Fault> forms = new ArrayList<>(List.of(
                network("cut a node off", name, now -> now.withPartition(name, Rule.ANYONE)),
                network("cut what a node sends", name, now -> now.withOneWayPartition(name, Rule.ANYONE)),
                network("cut what a node hears", name, now -> now.withOneWayPartition(Rule.ANYONE, name))));
        if (cluster.regions().size() > 1) {
            forms.add(network(
                    "cut a region off", node.region(), now -> now.withPartition(node.region(), Rule.ELSEWHERE)));
        }
        return forms;
    }

    private Fault network(String form, String victim, UnaryOperator<Conditions> change) {
        return new Fault(
                form,
                victim,
                () -> {
                    weather.add(change);
                    setWeather();
                },
                () -> {
                    weather.remove(change);
                    setWeather();
                });
    }

    private void setWeather() {
        Conditions conditions = calm;
        for (UnaryOperator<Conditions> change : weather) {
            conditions = change.apply(conditions);
        }
        cluster.setConditions(conditions);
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
