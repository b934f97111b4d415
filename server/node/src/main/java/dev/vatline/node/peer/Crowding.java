package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Notices that a loop gets packets from a crowd of nodes, enlists quieter neighbours as its {@linkplain Funnels funnels},
 * and shares the crowd among them.
 */
public final class Crowding {
    private static final int FEWEST_FUNNELS = 2;
    private static final int MOST_FUNNELS = 24;

    /** A funnel that has not agreed again in this many seconds is gone, or has become busy. */
    private static final int PATIENCE_SECONDS = 2;

    /** What makes a crowd: so many packets in a second, from so many nodes. It ends at half as many packets. */
    public record Threshold(int packets, int nodes) {
        public static final Threshold DEFAULT = new Threshold(PeerPolicy.CROWD_PACKETS, PeerPolicy.CROWD_NODES);

        /** So low that small tests have funnels. */
        public static final Threshold TINY = new Threshold(1, 1);
    }

    /** This loop's promise to relay so many packets a second for a neighbour. */
    private record Lease(int packets, long untilMillis) {}

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Threshold threshold;
    private final BitSet senders = new BitSet();

    /** Each funnel, and the seconds since it last agreed to be one. */
    private final Map<Integer, Integer> funnels = new TreeMap<>();

    private final Map<Integer, Lease> leases = new HashMap<>();
    private final Map<Integer, Long> offeredMillis = new HashMap<>();
    private int packets;
    private int lastPackets;
    private int wanted;
    private int asked;

    public Crowding(Loop loop, Self self, Channels channels, Threshold threshold) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.threshold = threshold;
    }

    /** Counts a packet for one of this loop's kernels, and offers its sender a funnel now and then. */
    public void count(Sender sender, PeerMessage.LinkPacket link) {
        int node = sender.node();
        if (node == self.id() || node == ClusterMap.NOBODY) {
            return;
        }
        packets++;
        senders.set(node);
        if (funnels.isEmpty()) {
            return;
        }
        int kernels = link.from() << 16 | link.group();
        Long offered = offeredMillis.get(kernels);
        if (offered == null || loop.steadyMillis() - offered >= Funnels.OFFER_MILLIS / 2) {
            offeredMillis.put(kernels, loop.steadyMillis());
            offer(sender, link.group());
        }
    }

    /** Names a funnel for a sender, if this loop has any. Few senders change theirs when one is added or dropped. */
    public void offer(Sender sender, int group) {
        if (sender.node() != self.id() && !isFunnel(sender.node())) {
            funnels.keySet().stream()
                    .max(Comparator.comparingLong(
                            funnel -> new SplittableRandom((long) sender.node() << 32 | funnel).nextLong()))
                    .ifPresent(funnel -> sender.reply(new PeerMessage.Funnel(group, funnel)));
        }
    }

    /** Once a second. A funnel is asked again each time, so one that is gone or has become busy is soon replaced. */
    public void tick() {
        lastPackets = packets;
        boolean isCrowded = wanted > 0
                ? 2 * packets >= threshold.packets
                : packets >= threshold.packets && senders.cardinality() >= threshold.nodes;
        wanted = isCrowded ? Math.max(wanted, funnelsFor(packets)) : 0;
        leases.values().removeIf(lease -> lease.untilMillis < loop.steadyMillis());
        funnels.replaceAll((_, seconds) -> seconds + 1);
        funnels.values().removeIf(seconds -> !isCrowded || seconds > PATIENCE_SECONDS);
        senders.clear();
        packets = 0;
        if (isCrowded) {
            enlist();
        } else {
            offeredMillis.clear();
        }
    }

    /**
     * Agrees to be a funnel for a node that is at least twice as busy. What this loop has promised to others counts against
     * a newcomer, or one idle node would relay for its whole region. It does not count against a renewal, so that nobody is
     * displaced.
     */
    public void asked(Sender sender, PeerMessage.Enlist request) {
        int crowd = request.packetsPerSecond();
        long promised = leases.containsKey(sender.node())
                ? 0
                : leases.values().stream().mapToLong(Lease::packets).sum();
        if (2 * (lastPackets + promised) < crowd) {
            long untilMillis = loop.steadyMillis() + PATIENCE_SECONDS * 1_000;
            leases.put(sender.node(), new Lease(crowd / funnelsFor(crowd), untilMillis));
            sender.reply(new PeerMessage.Enlisted());
        }
    }

    public void agreed(int node) {
        if (isFunnel(node) || funnels.size() < wanted) {
            funnels.put(node, 0);
        }
    }

    boolean isFunnel(int node) {
        return funnels.containsKey(node);
    }

    boolean isCrowded() {
        return wanted > 0;
    }

    private static int funnelsFor(int packets) {
        return Math.clamp(packets / PeerPolicy.PACKETS_PER_FUNNEL, FEWEST_FUNNELS, MOST_FUNNELS);
    }

    private void enlist() {
        List<Integer> chosen = new ArrayList<>(funnels.keySet());
        List<Integer> neighbours = chosen.size() < wanted ? neighbours() : List.of();
        // Crowded nodes start at scattered places, so that they seldom choose the same neighbours.
        int start = ((self.id() + 1) * 0x9E3779B9) >>> 8;
        for (int tries = 0; tries < neighbours.size() && chosen.size() < wanted; tries++) {
            int neighbour = neighbours.get(Math.floorMod(start + asked++, neighbours.size()));
            if (!chosen.contains(neighbour)) {
                chosen.add(neighbour);
            }
        }
        chosen.forEach(node -> channels.send(node, Lane.LINKS, new PeerMessage.Enlist(lastPackets), false));
    }

    private List<Integer> neighbours() {
        String region = self.map().regionOf(self.id());
        return self.map().nodes().stream()
                .filter(node -> node.id() != self.id()
                        && node.standing() == ClusterMap.Standing.ACTIVE
                        && node.region().equals(region))
                .map(ClusterMap.Member::id)
                .toList();
    }
}
