package dev.vatline.node.peer;

import dev.vatline.base.MalformedException;
import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.PeerMessage.Relayed;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Takes links' packets to and from a {@linkplain Crowding crowded} node by way of its neighbours. Each of hundreds of
 * senders has too little for it to batch, and it would spend all its time on packets. A funnel gathers them for a moment,
 * passes them on in one write, and scatters the answers.
 *
 * <p>A funnel stores and commits nothing. It is only a part of the network, which links expect to lose and reorder
 * packets. A sender goes direct again when its funnel fails or its offer lapses, and never because the crowded node is slow.
 */
public final class Funnels {
    /** How long an offer holds. The crowded node renews it. */
    static final long OFFER_MILLIS = 6_000;

    private record Offer(int node, int funnel, long untilMillis) {}

    /** The first sender of a message that came through a funnel. Answers go back the same way. */
    private record Beyond(int node, int here, Sender funnel) implements Sender {
        @Override
        public void reply(PeerMessage message) {
            funnel.reply(new Relayed(here, node, false, Lane.LINKS, message.encode()));
        }

        @Override
        public void reject(String reason) {
            funnel.reject(reason);
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Crowding crowding;

    /** By kernel, since a node's other kernels are on other loops, which may not be crowded. */
    private final Map<Integer, Offer> offers = new HashMap<>();

    /** For each kernel whose last packet came through a funnel, which one. */
    private final Map<Integer, Integer> cameBy = new HashMap<>();

    private final Set<Integer> beingChecked = new HashSet<>();
    private final List<Relayed> gathered = new ArrayList<>();

    public Funnels(Loop loop, Self self, Channels channels, Crowding crowding) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.crowding = crowding;
    }

    /** As {@link Channels#send}, but a link's packet goes through a funnel if there is one. */
    boolean send(int node, Lane lane, PeerMessage message, boolean isAwaited) {
        if (message instanceof LinkPacket link) {
            Offer offer = offers.get(link.group());
            boolean isInward = offer != null && holds(offer, node);
            Integer funnel = offer != null && isInward ? Integer.valueOf(offer.funnel) : cameBy.get(link.group());
            if (funnel != null && (isInward || crowding.isFunnel(funnel)) && channels.isPrompt(funnel, lane)) {
                Relayed relayed = new Relayed(self.id(), node, isInward, lane, message.encode());
                return channels.send(funnel, lane, relayed, isAwaited);
            }
        }
        return channels.send(node, lane, message, isAwaited);
    }

    /** The node that a packet for a kernel on {@code node} should reach first: its funnel, or that node itself. */
    int firstStop(int node, int group) {
        Offer offer = offers.get(group);
        return offer != null && holds(offer, node) && channels.isPrompt(offer.funnel, Lane.LINKS) ? offer.funnel : node;
    }

    /** Goes direct to a kernel from now on. */
    void bypass(int group) {
        offers.remove(group);
        cameBy.remove(group);
    }

    /** A kernel is silent. If its funnel does not answer either, that is {@linkplain #leave left}. */
    void check(int group, IntConsumer lost) {
        Offer offer = offers.get(group);
        Integer funnel = offer != null ? Integer.valueOf(offer.funnel) : cameBy.get(group);
        PeerConnection connection = funnel == null ? null : channels.connection(funnel, Lane.LINKS);
        if (connection != null && beingChecked.add(connection.node())) {
            connection.ping();
            awaitAnswer(connection, PeerPolicy.ANSWER_TICKS, lost);
        }
    }

    /** Stops using a funnel, and gives {@code lost} each kernel whose packets it carried. */
    void leave(int funnel, IntConsumer lost) {
        Set<Integer> groups = new TreeSet<>();
        offers.forEach((group, offer) -> addIf(offer.funnel == funnel, group, groups));
        cameBy.forEach((group, by) -> addIf(by == funnel, group, groups));
        for (int group : groups) {
            bypass(group);
            lost.accept(group);
        }
    }

    /** Returns whether it takes the place of another funnel. */
    boolean offered(int node, PeerMessage.Funnel offer) {
        Offer last = offers.put(offer.group(), new Offer(node, offer.node(), loop.steadyMillis() + OFFER_MILLIS));
        channels.warm(offer.node(), Lane.LINKS);
        return last != null && last.funnel != offer.node();
    }

    /** Whether another node passed a message on for its sender. */
    static boolean isRelayed(Sender sender) {
        return sender instanceof Beyond;
    }

    /** Whether a packet came through a funnel, or to a loop that has a crowd. */
    boolean isCrowded(Sender sender) {
        return isRelayed(sender) || crowding.isCrowded();
    }

    /** Notes the way by which a packet for one of this loop's kernels came. */
    public void heard(Sender sender, LinkPacket link) {
        if (sender instanceof Beyond beyond) {
            cameBy.put(link.from(), beyond.funnel.node());
        } else if (cameBy.containsKey(link.from())) {
            bypass(link.from());
        }
        crowding.count(sender, link);
    }

    /** Passes a message on, or opens it for {@code arrivals} if it is for this node. */
    public void received(Sender sender, Relayed relayed, BiConsumer<Sender, PeerMessage> arrivals) {
        if (relayed.to() == self.id()) {
            open(sender, relayed, arrivals);
        } else if (!relayed.isInward()) {
            channels.send(relayed.to(), relayed.lane(), relayed, false);
        } else {
            if (gathered.isEmpty()) {
                loop.schedule(PeerPolicy.GATHER_NANOS, this::passOn);
            }
            gathered.add(relayed);
        }
    }

    private boolean holds(Offer offer, int node) {
        return offer.node == node && loop.steadyMillis() < offer.untilMillis;
    }

    private void awaitAnswer(PeerConnection funnel, int ticks, IntConsumer lost) {
        if (ticks > 0) {
            loop.schedule(PeerPolicy.TICK_NANOS, () -> awaitAnswer(funnel, ticks - 1, lost));
            return;
        }
        beingChecked.remove(funnel.node());
        if (funnel.expectAnswer()) {
            leave(funnel.node(), lost);
        }
    }

    private static void addIf(boolean isWanted, int group, Set<Integer> groups) {
        if (isWanted) {
            groups.add(group);
        }
    }

    private void open(Sender funnel, Relayed relayed, BiConsumer<Sender, PeerMessage> arrivals) {
        PeerMessage message;
        try {
            message = PeerMessage.decode(relayed.message());
        } catch (MalformedException e) {
            funnel.reject(String.valueOf(e.getMessage()));
            return;
        }
        if (!(message instanceof Relayed) && relayed.from() < self.map().nodes().size()) {
            arrivals.accept(new Beyond(relayed.from(), self.id(), funnel), message);
        }
    }

    private void passOn() {
        gathered.forEach(relayed -> channels.send(relayed.to(), Lane.LINKS, relayed, false));
        gathered.clear();
    }
}
