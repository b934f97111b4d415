package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.ClusterMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one loop's messages to a node by way of a third, while the direct path to it is cut.
 *
 * <p>A node that falls silent is sent echoes: one directly, and others through {@link Middles}. If only one of those is answered,
 * everything goes that way until a direct one is. A node that is dead or merely slow answers none first, so it gets no diversion.
 * The node in between stores nothing, and is replaced when it stops answering.
 */
final class Diversions {
    private static final Logger LOG = LoggerFactory.getLogger(Diversions.class);

    /** A starved node can answer the wrong echo first, so a shorter diversion is no news. */
    private static final int NOTEWORTHY_TICKS = 50;

    /** An answer repeats its question's loop in every release. From here up, that is no loop but a challenge. */
    private static final int FIRST_CHALLENGE = 1 << 30;

    /** The first sender of a message that took a diversion. Answers go back the same way. */
    private record Diverted(PeerMessage.Diversion way, long own, PeerConnection middle) implements Sender {
        @Override
        public int node() {
            return way.from();
        }

        @Override
        public void reply(PeerMessage message) {
            middle.reply(
                    new PeerMessage.Diversion(way.to(), way.from(), way.loop(), own, way.sender(), message.encode()));
        }

        @Override
        public void reject(String reason) {
            middle.reject(reason);
        }
    }

    private record Way(int node, Lane lane) {}

    /** A way whose direct connection is in doubt. */
    private static final class Doubt {
        /** The node that its messages go through, or nobody while they still go direct. */
        int middle = ClusterMap.NOBODY;

        /** The node through which the last echo was first answered, until the next tick. */
        int answeredThrough = ClusterMap.NOBODY;

        int divertedTicks;
        int echoes;
        int unanswered;
        long echoTick;
        long wantedTick;
    }

    private final Channels channels;
    private final Self self;
    private final Middles middles;
    private final int loopNumber;
    private final boolean isOn;
    private final Channels.Events events;
    private final Map<Way, Doubt> doubts = new LinkedHashMap<>();

    /** The regions that some diversion reaches only through another. Their other nodes need not be silent for long to be doubted. */
    private final Set<String> cutRegions = new HashSet<>();

    /** When each way last answered directly after a doubt. It is kept for a moment, or while its region is among those. */
    private final Map<Way, Long> provenDirect = new HashMap<>();

    private long ticks;
    private boolean isTickScheduled;

    Diversions(Channels channels, Self self, int loopNumber, Channels.Events events, boolean isOn) {
        this.isOn = isOn;
        this.channels = channels;
        this.self = self;
        this.loopNumber = loopNumber;
        this.events = events;
        middles = new Middles(self, channels);
    }

    /** No call waits for these, so their silence starts no search. They take a diversion that is open. */
    static boolean isChatter(PeerMessage message) {
        return message instanceof PeerMessage.Ping
                || message instanceof PeerMessage.Echo
                || message instanceof PeerMessage.Here
                || (message instanceof PeerMessage.AskTime ask && ask.requests() == 0);
    }

    /** Notes that a node does not answer on a lane. Within a region a log needs no diversion: it commits with its third replica. */
    void doubt(int node, Lane lane) {
        Way way = new Way(node, lane);
        boolean isFar = self.map().areApart(self.id(), node);
        boolean isWorthIt = lane == Lane.LINKS || (lane == Lane.REPLICATION && isFar);
        if (!isOn
                || !isWorthIt
                || doubts.containsKey(way)
                || middles.toTry(node, lane, 0).isEmpty()) {
            return;
        }

        Doubt doubt = new Doubt();
        doubt.wantedTick = ticks;
        doubts.put(way, doubt);
        scheduleTick();
        if (isFar) {
            echo(way, doubt);
        } else {
            // A neighbour that is well answers at once, and then nobody else need be asked.
            channels.sendDirect(node, lane, new PeerMessage.Echo(false), true);
            doubt.echoTick = ticks + PeerPolicy.ANSWER_TICKS;
        }
    }

    boolean isInUse(int node, Lane lane) {
        Doubt doubt = doubts.get(new Way(node, lane));
        return doubt != null && doubt.middle != ClusterMap.NOBODY;
    }

    /** Notes that something is about to be sent. Returns the node that it must go through, or nobody. */
    int middleFor(int node, Lane lane) {
        if (doubts.isEmpty()) {
            return ClusterMap.NOBODY;
        }
        Way way = new Way(node, lane);
        if (cutRegions.contains(self.map().regionOf(node)) && !provenDirect.containsKey(way)) {
            doubt(node, lane);
        }
        Doubt doubt = doubts.get(way);
        if (doubt == null) {
            return ClusterMap.NOBODY;
        }
        doubt.wantedTick = ticks;
        return doubt.middle;
    }

    /** The nodes whose links are diverted. */
    List<Integer> diverted() {
        return doubts.keySet().stream()
                .filter(way -> way.lane == Lane.LINKS && isInUse(way.node, way.lane))
                .map(Way::node)
                .toList();
    }

    PeerMessage wrap(int node, PeerMessage message) {
        return new PeerMessage.Diversion(
                self.id(),
                node,
                loopNumber,
                channels.incarnations.own(),
                channels.incarnations.of(node),
                message.encode());
    }

    void received(PeerConnection line, PeerMessage.Echo echo) {
        Way way = new Way(line.node(), line.lane);
        if (!echo.isAnswer()) {
            line.reply(new PeerMessage.Echo(true));
            return;
        }
        events.echoed(way.node);
        if (isInUse(way.node, way.lane)) {
            LOG.debug("Reaching {} directly again", self.nameOf(way.node));
        }
        doubts.remove(way);
        provenDirect.put(way, ticks);
    }

    /** Passes a message on, or opens it if it is for this node. */
    void received(PeerConnection line, PeerMessage.Diversion diversion) {
        if (diversion.to() != self.id()) {
            channels.passOn(diversion, line.lane);
            return;
        }
        Sender sender = new Diverted(diversion, channels.incarnations.own(), line);
        if (self.map().nodes().size() <= diversion.from()
                || self.map().node(diversion.from()).standing() == ClusterMap.Standing.REMOVED) {
            return;
        }
        PeerMessage message = PeerMessage.decode(diversion.message());
        if (!isBetweenCurrentProcesses(line, diversion, message)) {
            return;
        }
        Way way = new Way(diversion.from(), line.lane);
        if (message instanceof PeerMessage.Echo(boolean isAnswer)) {
            Doubt doubt = doubts.get(way);
            if (!isAnswer) {
                sender.reply(new PeerMessage.Echo(true));
                return;
            }
            events.echoed(way.node);
            if (doubt != null
                    && doubt.unanswered > 0
                    && doubt.answeredThrough == ClusterMap.NOBODY
                    && !isJustProven(way)) {
                doubt.answeredThrough = line.node();
            }
        } else if (message instanceof PeerMessage.Ping) {
            sender.reply(channels.here());
        } else if (!(message instanceof PeerMessage.OfLine)) {
            // Its sender has found the path cut, perhaps only in the direction that answers would take.
            if (!isJustProven(way)) {
                doubt(way.node, way.lane);
            }
            Doubt doubt = doubts.get(way);
            if (doubt != null && doubt.middle == ClusterMap.NOBODY) {
                doubt.middle = line.node();
            }
            events.received(sender, message);
        }
    }

    /** Any process answers an echo, since that is how its sender hears of a restart while the direct path is cut. */
    private boolean isBetweenCurrentProcesses(
            PeerConnection line, PeerMessage.Diversion diversion, PeerMessage message) {
        Incarnations incarnations = channels.incarnations;
        long holder = incarnations.of(diversion.from());
        int challenge = FIRST_CHALLENGE + Math.floorMod(holder, FIRST_CHALLENGE);
        long outlived = diversion.loop() == challenge ? holder : Incarnation.UNKNOWN;
        String objection =
                incarnations.meet(diversion.from(), diversion.sender(), outlived, channels.loop.steadyMillis());
        if (Incarnations.UNPROVEN.equals(objection)) {
            if (diversion.loop() < FIRST_CHALLENGE) {
                echoBack(line, diversion, challenge, false);
            }
            // Each may be challenging the other.
            if (message.equals(new PeerMessage.Echo(false))) {
                echoBack(line, diversion, diversion.loop(), true);
            }
        }
        return objection == null && (incarnations.isOwn(diversion.meant()) || message instanceof PeerMessage.Echo);
    }

    private void echoBack(PeerConnection line, PeerMessage.Diversion way, int loop, boolean isAnswer) {
        line.reply(new PeerMessage.Diversion(
                way.to(),
                way.from(),
                loop,
                channels.incarnations.own(),
                way.sender(),
                new PeerMessage.Echo(isAnswer).encode()));
    }

    private void tick() {
        ticks++;
        doubts.values().removeIf(doubt -> ticks - doubt.wantedTick > PeerPolicy.UNUSED_DIVERSION_TICKS);
        cutRegions.clear();
        for (Way way : List.copyOf(doubts.keySet())) {
            review(way, Objects.requireNonNull(doubts.get(way)));
        }
        provenDirect
                .keySet()
                .removeIf(way ->
                        !isJustProven(way) && !cutRegions.contains(self.map().regionOf(way.node)));
        isTickScheduled = false;
        scheduleTick();
    }

    /** Until then the last doubt's echoes may still be on their longer ways, and the other end may not have found that out. */
    private boolean isJustProven(Way way) {
        Long tick = provenDirect.get(way);
        return tick != null && ticks - tick < 4L * PeerPolicy.ECHO_TICKS;
    }

    private void scheduleTick() {
        if (!isTickScheduled && !(doubts.isEmpty() && provenDirect.isEmpty())) {
            isTickScheduled = true;
            channels.loop.schedule(PeerPolicy.TICK_NANOS, this::tick);
        }
    }

    /** A diversion opens only at a tick, so that a slow node which answers both echoes at once is seen to. */
    private void review(Way way, Doubt doubt) {
        int through = doubt.answeredThrough;
        doubt.answeredThrough = ClusterMap.NOBODY;
        if (through != ClusterMap.NOBODY) {
            doubt.unanswered = 0;
            if (through != doubt.middle) {
                LOG.debug("Reaching {} through {}", self.nameOf(way.node), self.nameOf(through));
                doubt.middle = through;
                resend(way);
            }
        }
        if (ticks >= doubt.echoTick) {
            if (doubt.unanswered > 1 && doubt.middle != ClusterMap.NOBODY) {
                doubt.middle = ClusterMap.NOBODY;
                resend(way);
            }
            echo(way, doubt);
        }
        if (doubt.middle != ClusterMap.NOBODY && ++doubt.divertedTicks == NOTEWORTHY_TICKS) {
            LOG.info("{} answers only through another node, now {}", self.nameOf(way.node), self.nameOf(doubt.middle));
        }
        if (self.map().areApart(doubt.middle, way.node)) {
            cutRegions.add(self.map().regionOf(way.node));
        }
    }

    /** A log sends again by itself, and would take the news for the death of its peer. */
    private void resend(Way way) {
        if (way.lane == Lane.LINKS) {
            events.lost(way.node, way.lane);
        }
    }

    /** Each that is not answered goes through other nodes, and later, since a dead node is never going to answer. */
    private void echo(Way way, Doubt doubt) {
        PeerMessage echo = new PeerMessage.Echo(false);

        channels.sendDirect(way.node, way.lane, echo, true);
        List<Integer> tried = doubt.middle != ClusterMap.NOBODY && doubt.unanswered == 0
                ? List.of(doubt.middle)
                : middles.toTry(way.node, way.lane, doubt.echoes++);
        tried.forEach(middle -> channels.sendDirect(middle, way.lane, wrap(way.node, echo), false));
        doubt.echoTick = ticks
                + ((long) PeerPolicy.ECHO_TICKS << Math.clamp(doubt.unanswered++ - 2L, 0, PeerPolicy.ECHO_DOUBLINGS));
    }
}
