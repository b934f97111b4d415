package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Backoff;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * One loop's beliefs about who leads each group that it talks to. When a leader owes an answer and stays silent, it is
 * asked whether it still leads, and then its followers are asked who does. Each is asked once: that opens a connection,
 * and a new leader tells every node that it is connected to.
 *
 * <p>A route that may have lost packets carries only questions until its leader is heard, and then all goes again once.
 */
public final class Routes {
    private static final int ASK_ALL_TICKS = PeerPolicy.ASK_LEADER_TICKS + PeerPolicy.ANSWER_TICKS;

    /** A leader that keeps saying that it leads is only slow. The next packet for it starts the wait again. */
    private static final int MAX_REASSURANCES = 2;

    private static final class Route {
        final int group;
        int node;
        long term;
        boolean isWaiting;
        int silentTicks;
        int reassurances;
        boolean mayHaveLostPackets;

        /** For each node that has been asked, the tick from which it may be asked again. */
        final Map<Integer, Long> asked = new HashMap<>();

        Route(int group, int node) {
            this.group = group;
            this.node = node;
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Funnels funnels;
    private final RandomGenerator random;
    private final IntConsumer changed;
    private final Map<Integer, Route> routes = new HashMap<>();
    private final Set<Route> waiting = new LinkedHashSet<>();
    private long ticks;
    private boolean isTickScheduled;

    /** Calls {@code changed} with a group when what was sent to it may have been lost, and should go again. */
    public Routes(
            Loop loop, Self self, Channels channels, Funnels funnels, RandomGenerator random, IntConsumer changed) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.funnels = funnels;
        this.random = random;
        this.changed = changed;
    }

    /** The node that is believed to lead a group, or {@link ClusterMap#NOBODY} if the group is not in the map. */
    public int leaderOf(int group) {
        return route(group).node;
    }

    /**
     * Sends to a group's leader, and finds another if this one does not answer when it should. Returns false if the
     * message was dropped.
     */
    public boolean send(int group, PeerMessage message, boolean isAwaited) {
        if (!admit(group, isAwaited)) {
            return false;
        }
        Route route = route(group);
        boolean isSent = funnels.send(route.node, Lane.LINKS, message, isAwaited);
        if (!isSent && route.isWaiting) {
            suspect(route);
        }
        return isSent;
    }

    /** Notes a message for a group's leader, whichever way it goes. Returns false if it should be dropped. */
    boolean admit(int group, boolean isAwaited) {
        Route route = route(group);
        if (isAwaited && !route.isWaiting) {
            startWaiting(route);
        }
        return !(isAwaited && route.mayHaveLostPackets);
    }

    /** A packet came from a group's leader. */
    public void heard(int group, int node, long term) {
        Route route = route(group);
        if (term > route.term) {
            route.mayHaveLostPackets |= node != route.node || route.term > 0;
            route.node = node;
            route.term = term;
        }
        if (node == route.node) {
            route.isWaiting = false;
            resendIfLost(route);
        }
    }

    /** One of a group's replicas said who leads it. */
    public void told(int teller, PeerMessage.Leader leader) {
        if (self.metadata().seat(leader.group()) == null) {
            return;
        }
        Route route = route(leader.group());
        boolean isFirstHand = teller == leader.node();
        if (isFirstHand && teller == route.node) {
            route.mayHaveLostPackets |= leader.term() > route.term;
            route.term = leader.term();
            route.silentTicks = 0;
            route.asked.clear();
            route.isWaiting &= ++route.reassurances < MAX_REASSURANCES;
            resendIfLost(route);
        } else if (leader.node() != ClusterMap.NOBODY
                && leader.node() != route.node
                && (leader.term() > route.term || (isFirstHand && isDoubted(route)))) {
            route.node = leader.node();
            route.term = leader.term();
            route.mayHaveLostPackets = true;
            if (route.isWaiting) {
                startWaiting(route);
            }
            resendIfLost(route);
        } else if (teller == route.node) {
            if (!route.isWaiting) {
                startWaiting(route);
            }
            suspect(route);
        }
    }

    /** A crowded leader has named a funnel. If a silent route was using another, that one may have failed. */
    public void offered(int leader, PeerMessage.Funnel offer) {
        Route route = routes.get(offer.group());
        if (funnels.offered(leader, offer)
                && route != null
                && route.isWaiting
                && route.silentTicks >= PeerPolicy.ASK_LEADER_TICKS) {
            suspect(route);
        }
    }

    /** The connection to a node has closed. */
    public void lost(int node) {
        funnels.leave(node, changed);
        for (Route route : routes.values()) {
            route.asked.remove(node);
            if (route.node == node) {
                funnels.bypass(route.group);
                if (route.isWaiting) {
                    suspect(route);
                } else {
                    changed.accept(route.group);
                }
            }
        }
    }

    private Route route(int group) {
        loop.requireOwner();
        Route route = routes.get(group);
        if (route == null) {
            ReplicaSet seat = self.metadata().seat(group);
            route = new Route(
                    group,
                    seat == null || seat.isGone()
                            ? ClusterMap.NOBODY
                            : seat.replicas().getFirst());
            routes.put(group, route);
        }
        return route;
    }

    private void startWaiting(Route route) {
        route.isWaiting = true;
        route.reassurances = 0;
        route.silentTicks = 0;
        route.asked.clear();
        waiting.add(route);
        scheduleTick();
    }

    /** There is no need to wait for silence: the route is known to have failed. */
    private static void suspect(Route route) {
        route.mayHaveLostPackets = true;
        route.silentTicks = Math.max(route.silentTicks, ASK_ALL_TICKS);
    }

    private static boolean isDoubted(Route route) {
        return route.isWaiting && route.silentTicks >= ASK_ALL_TICKS;
    }

    private void resendIfLost(Route route) {
        if (route.mayHaveLostPackets) {
            route.mayHaveLostPackets = false;
            changed.accept(route.group);
        }
    }

    private void scheduleTick() {
        if (!isTickScheduled && !waiting.isEmpty()) {
            isTickScheduled = true;
            loop.schedule(PeerPolicy.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        isTickScheduled = false;
        ticks++;
        waiting.removeIf(route -> !route.isWaiting);
        for (Route route : List.copyOf(waiting)) {
            route.silentTicks = Math.min(route.silentTicks + 1, ASK_ALL_TICKS);
            ReplicaSet seat = self.metadata().seat(route.group);
            if (seat != null && seat.isGone()) {
                route.isWaiting = false;
            } else if (route.silentTicks == PeerPolicy.ASK_LEADER_TICKS) {
                funnels.check(route.group, changed);
                channels.diversions.doubt(route.node, Lane.LINKS);
                ask(route, route.node);
            } else if (isDoubted(route) && seat != null) {
                seat.holders().forEach(holder -> ask(route, holder));
            }
        }
        scheduleTick();
    }

    /** A node that cannot be reached is tried again when its connection may be. */
    private void ask(Route route, int node) {
        if (ticks >= route.asked.getOrDefault(node, 0L)
                && channels.send(node, Lane.LINKS, new PeerMessage.WhoLeads(route.group), true)) {
            route.asked.put(node, ticks + Backoff.jittered(PeerPolicy.ASK_AGAIN_TICKS, random));
        }
    }
}
