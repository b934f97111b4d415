package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The nodes of one rank in the west and the south, which have two of the three replicas of some spread kernels. */
final class DoomedPair implements Loss {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A replica that is silent for this long loses its vote. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    private final World world;
    private final int rank;
    private final SplittableRandom dice;
    private final Set<String> rebooted = new HashSet<>();
    private boolean mayHaveCostVotes;

    DoomedPair(World world, int rank, SplittableRandom dice) {
        this.world = world;
        this.rank = rank;
        this.dice = dice;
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
        long cutNanos = world.nowNanos();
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
        mayHaveCostVotes = world.nowNanos() - cutNanos >= SILENCE.toNanos();
        world.heal();
        isolate();
    }

    @Override
    public void isolate() {
        world.network().partition(hosts(this::isDoomed), hosts(host -> !isDoomed(host)));
    }

    @Override
    public Amendment.Abandon abandonment(Health health) {
        return new Amendment.Abandon(health.kernelsLostWith(node -> isDoomed(node.name())), "");
    }

    /**
     * The groups that wait for one of the pair as the manual says they do after a second failure: a replica restarted within
     * seconds of a cut, or one had lost its vote to a cut when the pair was lost. A new replica only waits along with those.
     */
    Set<Integer> groupsThatMustWait(AdminReply.Reports reports) {
        Set<Integer> explained = new TreeSet<>();
        Set<Integer> unexplained = new HashSet<>();
        for (NodeReport node : reports.nodes()) {
            boolean isRebooted =
                    rebooted.contains(reports.map().node(node.node()).name());
            for (ReplicaReport replica : node.replicas()) {
                String problem = replica.problem();
                if (replica.awaited().stream()
                                .anyMatch(id -> isDoomed(reports.map().node(id).name()))
                        && !problem.startsWith("it has no data")) {
                    boolean isExplained = (isRebooted && problem.startsWith("it has restarted"))
                            || (mayHaveCostVotes && problem.startsWith("an election needs"));
                    (isExplained ? explained : unexplained).add(replica.group());
                }
            }
        }
        explained.removeAll(unexplained);
        return explained;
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
        world.run(Duration.ofMillis(dice.nextInt(1, millis)));
    }

    private void reboot(SimulatedNode node) {
        rebooted.add(node.name());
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
