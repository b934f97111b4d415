package dev.vatline.node.peer;

import dev.vatline.kernel.Settings;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Self;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * One loop's beliefs about who leads each group that it talks to. Nothing is sent while all is well, and a new leader
 * tells only the nodes that it is connected to. A route that owes an answer and stays silent is checked: first its leader is asked whether it still
 * leads, and then all its replicas are asked who does, until one knows.
 */
public final class Routes {
    /** More than the slowest acknowledgment, a commit and a round trip between regions. */
    private static final long ASK_LEADER_AFTER_MILLIS = Settings.DEFAULT.quietAcknowledgmentMillis() + 300;

    private static final long ASK_ALL_AFTER_MILLIS = ASK_LEADER_AFTER_MILLIS + 200;
    private static final long SWEEP_MILLIS = 100;

    /** After this, the trouble is no ordinary failover, and the questions slow down. */
    private static final long HURRY_MILLIS = 3_000;

    private static final long SLOW_ASK_MILLIS = 500;

    /** A leader that keeps saying that it leads is only slow. Its link's next resend starts the wait again. */
    private static final int MAX_REASSURANCES = 2;

    private static final class Route {
        final int group;
        int node;
        long term;
        boolean isWaiting;
        long silentSinceMillis;
        long askAtMillis;
        int reassurances;
        boolean mayHaveLostPackets;

        /** When each node was asked that has not answered since. */
        final Map<Integer, Long> askedMillis = new HashMap<>();

        Route(int group, int node) {
            this.group = group;
            this.node = node;
        }
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Funnels funnels;
    private final IntConsumer changed;
    private final Map<Integer, Route> routes = new HashMap<>();
    private final Set<Route> waiting = new LinkedHashSet<>();
    private boolean isSweepScheduled;

    /** Calls {@code changed} with a group when what was sent to it should go again. */
    public Routes(Loop loop, Self self, Channels channels, Funnels funnels, IntConsumer changed) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.funnels = funnels;
        this.changed = changed;
    }

    /** The node that is believed to lead a group, or {@link ClusterMap#NOBODY} if the group is not in the map. */
    public int leaderOf(int group) {
        return route(group).node;
    }

    /** Sends to a group's leader, and finds another if this one does not answer when it should. */
    public void send(int group, PeerMessage message, boolean isAwaited) {
        Route route = route(group);
        if (isAwaited && !route.isWaiting) {
            startWaiting(route);
        }
        if (!funnels.send(route.node, Lane.LINKS, message, isAwaited) && route.isWaiting) {
            suspect(route);
        }
    }

    /** A packet came from a group's leader. */
    public void heard(int group, int node, long term) {
        Route route = route(group);
        boolean hasMoved = term > route.term && node != route.node;
        if (term > route.term) {
            route.node = node;
            route.term = term;
        }
        if (node == route.node) {
            route.isWaiting = false;
            resendIf(hasMoved, route);
        }
    }

    /** One of a group's replicas said who leads it. */
    public void told(int teller, PeerMessage.Leader leader) {
        if (self.charter().seat(leader.group()) == null) {
            return;
        }
        Route route = route(leader.group());
        route.askedMillis.remove(teller);
        boolean isFirstHand = teller == leader.node();
        boolean isDoubted = route.isWaiting && silentMillis(route) >= ASK_ALL_AFTER_MILLIS;
        if (isFirstHand && teller == route.node) {
            route.term = leader.term();
            reassure(route);
            resendIf(false, route);
        } else if (leader.node() != ClusterMap.NOBODY
                && leader.node() != route.node
                && (leader.term() > route.term || (isFirstHand && isDoubted))) {
            route.node = leader.node();
            route.term = leader.term();
            if (route.isWaiting) {
                startWaiting(route);
            }
            resendIf(true, route);
        } else if (teller == route.node) {
            if (!route.isWaiting) {
                startWaiting(route);
            }
            suspect(route);
        }
    }

    /** The connection to a node has closed. */
    public void lost(int node) {
        for (Route route : waiting) {
            route.askedMillis.remove(node);
            if (route.isWaiting && route.node == node) {
                suspect(route);
            }
        }
    }

    private Route route(int group) {
        loop.requireOwner();
        Route route = routes.get(group);
        if (route == null) {
            Seat seat = self.charter().seat(group);
            route = new Route(
                    group, seat == null ? ClusterMap.NOBODY : seat.replicas().getFirst());
            routes.put(group, route);
        }
        return route;
    }

    private void startWaiting(Route route) {
        route.isWaiting = true;
        route.reassurances = 0;
        route.askedMillis.clear();
        restartClock(route);
        waiting.add(route);
        scheduleSweep();
    }

    private void reassure(Route route) {
        restartClock(route);
        route.isWaiting &= ++route.reassurances < MAX_REASSURANCES;
    }

    private void restartClock(Route route) {
        route.silentSinceMillis = loop.steadyMillis();
        route.askAtMillis = route.silentSinceMillis + ASK_LEADER_AFTER_MILLIS;
    }

    /** There is no need to wait for silence: the route is known to have failed. */
    private void suspect(Route route) {
        route.mayHaveLostPackets = true;
        if (silentMillis(route) < ASK_ALL_AFTER_MILLIS) {
            route.askAtMillis = loop.steadyMillis();
            route.silentSinceMillis = route.askAtMillis - ASK_ALL_AFTER_MILLIS;
        }
    }

    private void resendIf(boolean hasMoved, Route route) {
        if (hasMoved || route.mayHaveLostPackets) {
            route.mayHaveLostPackets = false;
            changed.accept(route.group);
        }
    }

    private long silentMillis(Route route) {
        return loop.steadyMillis() - route.silentSinceMillis;
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !waiting.isEmpty()) {
            isSweepScheduled = true;
            loop.schedule(SWEEP_MILLIS * 1_000_000, this::sweep);
        }
    }

    private void sweep() {
        isSweepScheduled = false;
        waiting.removeIf(route -> !route.isWaiting);
        for (Route route : List.copyOf(waiting)) {
            if (loop.steadyMillis() >= route.askAtMillis) {
                ask(route);
            }
        }
        scheduleSweep();
    }

    private void ask(Route route) {
        long silentMillis = silentMillis(route);
        route.mayHaveLostPackets |= funnels.bypass(route.group);
        Seat seat = self.charter().seat(route.group);
        List<Integer> asked;
        if (silentMillis < ASK_ALL_AFTER_MILLIS) {
            asked = List.of(route.node);
            route.askAtMillis = route.silentSinceMillis + ASK_ALL_AFTER_MILLIS;
        } else {
            asked = seat == null ? List.of() : seat.holders();
            // Every node talks to the keepers, and no call waits for them.
            boolean isUrgent = silentMillis < HURRY_MILLIS && route.group != Charter.KEEPERS;
            route.askAtMillis = loop.steadyMillis() + (isUrgent ? 0 : SLOW_ASK_MILLIS);
        }
        asked.forEach(node -> ask(route, node));
    }

    /** A node that has not answered the last question is gone or overloaded, and hundreds of others are asking too. */
    private void ask(Route route, int node) {
        Long askedMillis = route.askedMillis.get(node);
        if ((askedMillis == null || loop.steadyMillis() - askedMillis >= SLOW_ASK_MILLIS)
                && channels.send(node, Lane.LINKS, new PeerMessage.WhoLeads(route.group), true)) {
            route.askedMillis.put(node, loop.steadyMillis());
        }
    }
}
