package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.PeerMessage.Entrusted;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.PeerMessage.Relayed;
import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a region that is cut off from holding up calls between the other two.
 *
 * <p>Ann calls Carol's account and gives it to Bob, and each is in a different region. Ann's is cut from Carol's, and a moment later
 * from Bob's, too soon for a {@linkplain Diversions diversion}. Bob's calls must follow hers, which never got out. So a packet for
 * one other region takes along copies of those that have just left for the third. Its receiver passes them on if their
 * region falls silent.
 */
final class Escrow {
    private static final int MOST_PACKET_BYTES = 2 << 10;
    private static final int MOST_BYTES_PER_SECOND = 256 << 10;
    private static final int MOST_HELD_BYTES = 4 << 20;
    private static final int PACKET_OVERHEAD_BYTES = 64;

    /** By now a packet has been acknowledged, if it arrived. */
    private static final long RECENT_MILLIS = 400;

    /** A copy is dropped if its region is heard this long after sending it, since the sender has had time to open a diversion. */
    private static final long HOLD_MILLIS = 1_500;

    private static final long ASK_MILLIS = HOLD_MILLIS + 100;
    private static final long PASS_ON_MILLIS = ASK_MILLIS + 400;

    private record Sent(int node, LinkPacket link, long millis) {}

    private record Held(Entrusted copies, int node, int bytes, long millis) {}

    /** What one region has left here. */
    private static final class Holding {
        final ArrayDeque<Held> copies = new ArrayDeque<>();
        long heardMillis = Long.MIN_VALUE;
        boolean isAsked;
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;

    /** By region: the packets that have left for it, and that no copy has been made of. */
    private final Map<String, ArrayDeque<Sent>> recent = new LinkedHashMap<>();

    /** By region: a node there that is being written to in this turn of the loop. */
    private final Map<String, Integer> carriers = new LinkedHashMap<>();

    private final Map<String, Holding> holdings = new LinkedHashMap<>();
    private long second;
    private int bytesThisSecond;
    private int heldBytes;

    Escrow(Loop loop, Self self, Channels channels) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
    }

    /** Notes a packet with frames that has left for a node in another region, by way of {@code firstStop}. */
    void sent(int node, int firstStop, LinkPacket link) {
        long nowMillis = loop.steadyMillis();
        bytesThisSecond = (second == nowMillis / 1000 ? bytesThisSecond : 0) + link.packet().length;
        second = nowMillis / 1000;
        if (link.packet().length <= MOST_PACKET_BYTES && bytesThisSecond <= MOST_BYTES_PER_SECOND) {
            recent.computeIfAbsent(self.map().regionOf(node), _ -> new ArrayDeque<>())
                    .add(new Sent(node, link, nowMillis));
        }
        bytesThisSecond = Math.min(bytesThisSecond, MOST_BYTES_PER_SECOND);
        if (carriers.isEmpty()) {
            loop.beforeWriting(this::entrust);
        }
        carriers.put(self.map().regionOf(node), firstStop);
    }

    void take(int node, Entrusted copies) {
        int bytes = copies.packets().stream()
                .mapToInt(packet -> packet.message().length + PACKET_OVERHEAD_BYTES)
                .sum();
        if (bytes > 0 && heldBytes + bytes <= MOST_HELD_BYTES) {
            if (heldBytes == 0) {
                loop.schedule(PeerPolicy.TICK_NANOS, this::tick);
            }
            heldBytes += bytes;
            holdings.computeIfAbsent(self.map().regionOf(node), _ -> new Holding())
                    .copies
                    .add(new Held(copies, node, bytes, loop.steadyMillis()));
        }
    }

    void heard(int node) {
        Holding holding = heldBytes == 0 ? null : holdings.get(self.map().regionOf(node));
        if (holding != null) {
            holding.heardMillis = loop.steadyMillis();
            holding.isAsked = false;
        }
    }

    private void entrust() {
        long oldestMillis = loop.steadyMillis() - RECENT_MILLIS;
        recent.forEach((region, packets) -> {
            while (!packets.isEmpty() && packets.element().millis < oldestMillis) {
                packets.remove();
            }
            carriers.forEach((other, carrier) -> {
                if (!other.equals(region) && !packets.isEmpty()) {
                    List<Relayed> copies = packets.stream().map(this::relayed).toList();
                    channels.send(
                            carrier,
                            Lane.LINKS,
                            new Entrusted(packets.element().link.from(), copies),
                            false);
                    packets.clear();
                }
            });
        });
        carriers.clear();
    }

    /** A copy has no serial, or its lateness would be taken for a lost packet. */
    private Relayed relayed(Sent sent) {
        LinkPacket copy = sent.link.withSerial(0, false);
        return new Relayed(self.id(), sent.node, false, Lane.LINKS, copy.encode());
    }

    private void tick() {
        holdings.values().forEach(this::review);
        if (heldBytes > 0) {
            loop.schedule(PeerPolicy.TICK_NANOS, this::tick);
        }
    }

    private void review(Holding holding) {
        long nowMillis = loop.steadyMillis();
        while (!holding.copies.isEmpty()) {
            Held oldest = holding.copies.element();
            if (holding.heardMillis < oldest.millis + HOLD_MILLIS) {
                if (nowMillis >= oldest.millis + ASK_MILLIS && !holding.isAsked) {
                    holding.isAsked = true;
                    channels.send(oldest.node, Lane.LINKS, new PeerMessage.WhoLeads(oldest.copies.kernel()), false);
                }
                if (nowMillis < oldest.millis + PASS_ON_MILLIS) {
                    return;
                }
                oldest.copies.packets().forEach(packet -> channels.send(packet.to(), Lane.LINKS, packet, false));
            }
            heldBytes -= holding.copies.remove().bytes;
        }
    }
}
