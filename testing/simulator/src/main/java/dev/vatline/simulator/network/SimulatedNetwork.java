package dev.vatline.simulator.network;

import dev.vatline.platform.Peer;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.machine.Processor;
import dev.vatline.simulator.machine.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The routes between hosts, and all that can go wrong with them. */
public final class SimulatedNetwork {
    private static final long RETRANSMIT_NANOS = Duration.ofMillis(200).toNanos();
    private static final long STRAGGLE_NANOS = Duration.ofMillis(150).toNanos();

    /** A fault that can be ended by itself. */
    public interface Cut {
        void mend();
    }

    /** Sees every packet as it is sent. */
    public interface Tap {
        void sent(Host from, Host to, byte[] packet);
    }

    private record Route(Host from, Host to) {}

    private final Timeline timeline;
    private final RandomGenerator random;
    private final Delays delays;
    private final Predicate<byte[]> isExpendable;
    private final Map<String, Host> readdressed = new HashMap<>();
    private final Map<String, Host> hosts = new HashMap<>();
    private final Map<Route, Long> routeDelayNanos = new HashMap<>();
    private final List<Barrier> barriers = new ArrayList<>();
    private final Set<Stream> stalled = new LinkedHashSet<>();
    private final List<Route> dropping = new ArrayList<>();
    private final List<Bottleneck> bottlenecks = new ArrayList<>();
    private final List<Tap> taps = new ArrayList<>();
    private Weather weather = Weather.CALM;

    /** @param isExpendable whether a packet's receiver copes with its loss, duplication and reordering */
    public SimulatedNetwork(Timeline timeline, RandomGenerator random, Delays delays, Predicate<byte[]> isExpendable) {
        this.timeline = timeline;
        this.random = random;
        this.delays = delays;
        this.isExpendable = isExpendable;
    }

    /** Adds a host, whose certificate proves {@code identity} to those that it dials. */
    public Host addHost(String name, String region, Peer identity) {
        return addHost(name, region, identity, Costs.FREE);
    }

    /** The same for a host whose packets and handshakes take time. */
    public Host addHost(String name, String region, Peer identity, Costs costs) {
        Host host = new Host(this, name, region, identity, new Processor(timeline, costs));
        if (hosts.putIfAbsent(name, host) != null) {
            throw new IllegalArgumentException("there is already a host named " + name);
        }
        return host;
    }

    public Host host(String name) {
        Host host = hosts.get(name);
        if (host == null) {
            throw new IllegalArgumentException("there is no host named " + name);
        }
        return host;
    }

    /** Gives one host's address to another, as a change of a name in the DNS does. Open connections stay. */
    public void readdress(Host from, Host to) {
        readdressed.put(from.name(), to);
    }

    Host hostAt(String address) {
        return readdressed.getOrDefault(address, host(address));
    }

    public void tap(Tap tap) {
        taps.add(tap);
    }

    /** The delay from one host to another in calm weather. */
    public long delayNanos(Host from, Host to) {
        Duration usual = from.region().equals(to.region()) ? delays.withinRegion() : delays.betweenRegions();
        return routeDelayNanos.isEmpty()
                ? usual.toNanos()
                : routeDelayNanos.getOrDefault(new Route(from, to), usual.toNanos());
    }

    /** Sets the delay in one direction. This is part of the layout, so {@link #heal} keeps it. */
    public void setDelay(Host from, Host to, Duration delay) {
        routeDelayNanos.put(new Route(from, to), delay.toNanos());
    }

    public void setWeather(Weather newWeather) {
        weather = newWeather;
    }

    /** Stops packets both ways between two sides. Connections that have something to send give up after a while. */
    public Cut partition(Collection<Host> side, Collection<Host> otherSide) {
        Cut there = block(side, otherSide);
        Cut back = block(otherSide, side);
        return () -> {
            there.mend();
            back.mend();
        };
    }

    /** A {@linkplain #partition partition} in one direction. */
    public Cut block(Collection<Host> from, Collection<Host> to) {
        return new Barrier(from, to, Passage.BLOCKED).raise();
    }

    /** Holds packets in one direction for as long as it takes. No connection gives up, and nothing is lost. */
    public Cut freeze(Host from, Host to) {
        return new Barrier(List.of(from), List.of(to), Passage.FROZEN).raise();
    }

    /** Loses every packet in one direction that is between kernels or between replicas. Nobody is told. */
    public Cut drop(Host from, Host to) {
        Route route = new Route(from, to);
        dropping.add(route);
        return () -> dropping.remove(route);
    }

    /**
     * Has all that some hosts send to one share a bandwidth. Nothing is lost, and each connection's packets queue.
     *
     * @param hiddenBytes how much of a connection's queue its sender cannot see, as that in a socket's buffer
     */
    public Cut narrow(Collection<Host> from, Host to, long bytesPerSecond, long hiddenBytes) {
        Bottleneck bottleneck = new Bottleneck(timeline, Set.copyOf(from), to, bytesPerSecond, hiddenBytes);
        bottlenecks.add(bottleneck);
        return () -> bottlenecks.remove(bottleneck);
    }

    /** Adds a packet to the newest connection between two hosts, as if the first had sent it. */
    public void inject(Host from, Host to, byte[] packet) {
        socketsBetween(from, to).getLast().transmit(packet.clone(), delayNanos(from, to));
    }

    /** Ends every connection between two hosts, and loses what was in flight. */
    public void reset(Host one, Host another) {
        socketsBetween(one, another).forEach(Socket::reset);
    }

    /** Mends every cut and calms the weather. */
    public void heal() {
        weather = Weather.CALM;
        barriers.clear();
        dropping.clear();
        bottlenecks.clear();
        resumeStreams();
    }

    Timeline timeline() {
        return timeline;
    }

    long connectNanos(Host from, Host to) {
        return delayNanos(from, to) + delays.handshakeRoundTrips() * (delayNanos(from, to) + delayNanos(to, from));
    }

    public boolean isBlocked(Host from, Host to) {
        return passage(from, to) == Passage.BLOCKED;
    }

    Passage passage(Host from, Host to) {
        if (to.isDark()) {
            return Passage.BLOCKED;
        }
        Passage passage = Passage.OPEN;
        for (Barrier barrier : barriers) {
            if (passage != Passage.BLOCKED && barrier.from.contains(from) && barrier.to.contains(to)) {
                passage = barrier.passage;
            }
        }
        return passage;
    }

    @Nullable
    Bottleneck bottleneck(Host from, Host to) {
        for (Bottleneck bottleneck : bottlenecks) {
            if (bottleneck.to.equals(to) && bottleneck.from.contains(from)) {
                return bottleneck;
            }
        }
        return null;
    }

    void stalled(Stream stream) {
        stalled.add(stream);
    }

    void resumeStreams() {
        stalled.forEach(stream -> timeline.after(0, stream::flow));
        stalled.clear();
    }

    /** Sends a packet through the weather. */
    void carry(Socket socket, byte[] packet) {
        Host from = socket.host();
        Host to = socket.other().host();
        from.countSent(packet);
        for (Tap tap : taps) {
            tap.sent(from, to, packet);
        }
        if (!dropping.isEmpty() && dropping.contains(new Route(from, to)) && isExpendable.test(packet)) {
            return;
        }
        long delayNanos = delayNanos(from, to);
        if (weather.equals(Weather.CALM)) {
            socket.transmit(packet, delayNanos);
            return;
        }
        delayNanos += random.nextLong(weather.jitter().toNanos() + 1);
        if (!isExpendable.test(packet)) {
            socket.transmit(packet, delayNanos + (happens(weather.loss()) ? RETRANSMIT_NANOS : 0));
            return;
        }
        if (happens(weather.duplication())) {
            straggle(socket, packet.clone(), delayNanos);
        }
        if (happens(weather.reordering())) {
            straggle(socket, packet, delayNanos);
        } else if (!happens(weather.loss())) {
            socket.transmit(packet, delayNanos);
        }
    }

    private static List<Socket> socketsBetween(Host from, Host to) {
        return from.sockets().stream()
                .filter(socket -> socket.other().host().equals(to))
                .toList();
    }

    private void straggle(Socket socket, byte[] packet, long delayNanos) {
        timeline.after(random.nextLong(STRAGGLE_NANOS), () -> socket.transmit(packet, delayNanos));
    }

    private boolean happens(double chance) {
        return random.nextDouble() < chance;
    }

    private final class Barrier implements Cut {
        private final Set<Host> from;
        private final Set<Host> to;
        private final Passage passage;

        Barrier(Collection<Host> from, Collection<Host> to, Passage passage) {
            this.from = Set.copyOf(from);
            this.to = Set.copyOf(to);
            this.passage = passage;
        }

        Cut raise() {
            barriers.add(this);
            return this;
        }

        @Override
        public void mend() {
            barriers.remove(this);
            resumeStreams();
        }
    }
}
