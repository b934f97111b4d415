package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes of one rank in the west and the south, which have two of the three replicas of some spread kernels. */
final class DoomedPair implements Loss {
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration ELECTING = Duration.ofSeconds(3);
    private static final Duration RESTARTING = Duration.ofSeconds(30);

    /** A kernel hears of the map's doubt this soon after the restarts that raise it: an election, and a check-in. */
    private static final Duration HEARING = Duration.ofSeconds(5);

    private static final Duration GLANCE = Duration.ofMillis(100);

    private final World world;
    private final int rank;
    private final SplittableRandom dice;
    private final boolean restartsLate;
    private final Map<Integer, SecondFailures> failures = new HashMap<>();

    /** By group, the nodes that had its replicas when the cuts began. */
    private final Map<Integer, List<String>> holders = new HashMap<>();

    private Set<List<String>> blocked = new HashSet<>();
    private long observedNanos;
    private long cutNanos;
    private long lostNanos = Long.MAX_VALUE;

    DoomedPair(World world, int rank, SplittableRandom dice, boolean restartsLate) {
        this.world = world;
        this.rank = rank;
        this.dice = dice;
        this.restartsLate = restartsLate;
    }

    @Override
    public String name() {
        return "pair-" + rank;
    }

    /**
     * A leader sends a batch early, which then mostly never reaches its followers. The doomed kernels are cut off from the
     * others, and often from the map, and have some seconds to elect leaders and go on.
     */
    @Override
    public void strike() {
        CompletableFuture<Host> sender = nextToSendEarly(dice.nextInt(3) > 0 ? this::isDoomed : _ -> true);
        world.runUntil(sender::isDone, PATIENCE);
        Host leader = sender.getNow(hosts(this::isDoomed).getFirst());
        for (SimulatedNode node : world.nodes()) {
            node.replicas()
                    .forEach(replica -> holders.computeIfAbsent(replica.group(), _ -> new ArrayList<>())
                            .add(node.name()));
        }
        holders.keySet().forEach(group -> failures.put(group, new SecondFailures()));
        cutNanos = world.nowNanos();
        observedNanos = cutNanos;
        keepObserving();
        List<Cut> cuts = new ArrayList<>();
        if (dice.nextInt(4) > 0) {
            cuts.add(world.network()
                    .block(List.of(leader), hosts(host -> !host.region().equals(leader.region()))));
        }
        runUpTo(dice.nextBoolean() ? 200 : 2000);

        boolean reachesMap = dice.nextInt(3) == 0;
        world.network()
                .partition(
                        hosts(host -> hasRank(host, rank)),
                        hosts(host -> !hasRank(host, rank) && !(reachesMap && hasRank(host, 0))));
        if (dice.nextBoolean()) {
            reboot(world.node(leader.name()));
        }
        runUpTo(3000);
        cuts.forEach(Cut::mend);
        if (dice.nextBoolean()) {
            reboot(world.nodes().get(dice.nextInt(world.nodes().size())));
        }
        runUpTo(4000);
        if (dice.nextInt(4) > 0) {
            // The replica that survives forgets the fates that it knew.
            reboot(world.node("east-" + rank));
        }
        world.heal();
        isolate();
        lostNanos = world.nowNanos();
        observe();
        if (restartsLate) {
            restartLate();
        }
    }

    /** Whether most of the map's keepers restarted too late for the lost kernels to end its doubt. The manual then asks for a flag. */
    boolean followsRestartOfMap() {
        List<String> keepers = holders.getOrDefault(ClusterMetadata.KEEPERS, List.of());
        long restarted = keepers.stream()
                .filter(name -> world.node(name).startedNanos() > Math.max(0, cutNanos - HEARING.toNanos()))
                .count();
        return 2 * restarted > keepers.size();
    }

    /** A group that has served for five seconds without the pair has no excuse left, and must outlive a restart. */
    private void restartLate() {
        world.run(ELECTING);
        Set<Integer> recovered = amongSurvivors(ReplicaReport::isServing);
        world.run(SecondFailures.DROPPING);
        recovered.retainAll(amongSurvivors(ReplicaReport::isServing));
        failures.keySet().removeAll(recovered);
        List<SimulatedNode> bereaved = world.nodes().stream()
                .filter(node -> !isDoomed(node.name()))
                .filter(node -> recovered.stream()
                        .map(group -> holders.getOrDefault(group, List.of()))
                        .anyMatch(names ->
                                names.contains(node.name()) && names.stream().anyMatch(this::isDoomed)))
                .toList();
        if (bereaved.isEmpty()) {
            return;
        }
        reboot(bereaved.get(dice.nextInt(bereaved.size())));
        world.run(ELECTING);
        for (long endNanos = world.nowNanos() + RESTARTING.toNanos();
                !amongSurvivors(DoomedPair::hasResumed).containsAll(recovered); ) {
            if (world.nowNanos() > endNanos) {
                throw world.failure("a restart long after the loss of a pair needs an operator");
            }
            world.run(GLANCE);
        }
    }

    /** A new leader that has run ahead of a lost kernel waits for `abandon`, and needs no override. */
    private static boolean hasResumed(ReplicaReport replica) {
        return replica.isServing() || replica.problem().startsWith("it has run calls that");
    }

    private Set<Integer> amongSurvivors(Predicate<ReplicaReport> test) {
        return world.nodes().stream()
                .filter(node -> !isDoomed(node.name()))
                .flatMap(node -> node.replicas().stream())
                .filter(test)
                .map(ReplicaReport::group)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void isolate() {
        world.network().partition(hosts(this::isDoomed), hosts(host -> !isDoomed(host)));
    }

    @Override
    public MetadataChange.Abandon abandonment(Health health) {
        return new MetadataChange.Abandon(health.kernelsLostWith(node -> isDoomed(node.name())), "");
    }

    /**
     * The groups that wait for one of the pair as the manual says they do after a {@linkplain SecondFailures second failure}
     * among their own three nodes. A new replica only waits along with those.
     */
    Set<Integer> groupsThatMustWait(AdminReply.Reports reports) {
        Set<Integer> explained = new TreeSet<>();
        Set<Integer> unexplained = new HashSet<>();
        for (NodeReport node : reports.nodes()) {
            for (ReplicaReport replica : node.replicas()) {
                List<String> awaited =
                        replica.awaited().stream().map(reports.map()::nameOf).toList();
                if (awaited.stream().anyMatch(this::isDoomed)
                        && !replica.problem().startsWith("it has no data")) {
                    boolean isExplained = awaited.size() == 1
                            && mustWait(reports.map().nameOf(node.node()), replica, awaited.getFirst());
                    (isExplained ? explained : unexplained).add(replica.group());
                }
            }
        }
        explained.removeAll(unexplained);
        return explained;
    }

    private boolean mustWait(String node, ReplicaReport replica, String lost) {
        List<String> others = new ArrayList<>(holders.getOrDefault(replica.group(), List.of()));
        SecondFailures group = failures.get(replica.group());
        if (group == null || !others.remove(node) || !others.remove(lost)) {
            return false;
        }
        if (replica.problem().startsWith("it has restarted")) {
            return others.stream().anyMatch(other -> group.mayWaitAtTheGate(node, other, lost));
        }
        return replica.problem().startsWith("an election needs")
                && others.stream()
                        .anyMatch(other -> group.mayHaveLostItsVote(node, other, lost)
                                || group.mayHaveLostItsVote(other, node, lost));
    }

    private CompletableFuture<Host> nextToSendEarly(Predicate<Host> counts) {
        CompletableFuture<Host> sender = new CompletableFuture<>();
        world.network().tap((from, _, packet) -> {
            if (!sender.isDone()
                    && counts.test(from)
                    && PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof LinkPacket link
                    && link.earlyBatch() != LinkPacket.FINAL) {
                sender.complete(from);
            }
        });
        return sender;
    }

    private void runUpTo(int millis) {
        observe();
        world.run(Duration.ofMillis(dice.nextInt(1, millis)));
        observe();
    }

    private void keepObserving() {
        observe();
        if (world.nowNanos() - SecondFailures.DROPPING.toNanos() < lostNanos) {
            world.after(GLANCE, this::keepObserving);
        }
    }

    /** A replica also goes through its gate after one of the run's {@link Mishaps}. */
    private void observe() {
        Set<List<String>> were = blocked;
        Duration length = Duration.ofNanos(world.nowNanos() - observedNanos);
        failures.values().forEach(group -> group.passed(length, (from, to) -> were.contains(List.of(from, to))));
        observedNanos = world.nowNanos();
        blocked = new HashSet<>();
        for (SimulatedNode node : world.nodes()) {
            boolean isGone = !node.isUp() || (observedNanos >= lostNanos && isDoomed(node.name()));
            hosts(to -> isGone || world.network().isBlocked(node.host(), to))
                    .forEach(to -> blocked.add(List.of(node.name(), to.name())));
            node.replicas().stream()
                    .filter(replica -> replica.problem().contains(Mishaps.FAILED_READ))
                    .flatMap(replica -> Stream.ofNullable(failures.get(replica.group())))
                    .forEach(group -> group.restarted(node.name()));
        }
    }

    private void reboot(SimulatedNode node) {
        failures.values().forEach(group -> group.restarted(node.name()));
        if (node.isUp()) {
            node.losePower();
            node.restart();
        }
    }

    private List<Host> hosts(Predicate<Host> filter) {
        return world.hosts().stream().filter(filter).toList();
    }

    private boolean isDoomed(Host host) {
        return isDoomed(host.name());
    }

    private boolean isDoomed(String node) {
        return node.equals("west-" + rank) || node.equals("south-" + rank);
    }

    private static boolean hasRank(Host host, int rank) {
        return host.name().equals(host.region() + "-" + rank);
    }
}
