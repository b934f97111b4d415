package dev.vatline.node;

import dev.vatline.base.MalformedException;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Output;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Self;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.peer.Channels;
import dev.vatline.node.peer.Copies;
import dev.vatline.node.peer.Crowding;
import dev.vatline.node.peer.Funnels;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.Routes;
import dev.vatline.node.peer.Sender;
import dev.vatline.node.telemetry.Meters;
import dev.vatline.node.telemetry.Tracer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's share of a node. It takes each message from another node to the replica, kernel or route that it is for. */
final class Shard implements Channels.Events {
    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
    private static final long TICK_NANOS = 1_000_000_000;
    private static final int COMPLAINTS_PER_TICK = 2;
    private static final int REPORTED_BACKLOGS = 5;

    /** How much other loops may queue for this one. Past it their packets are dropped, and sent again later. */
    private static final long MAX_HANDED_BYTES = 64 << 20;

    final Loop loop;
    final Channels channels;
    final Routes routes;
    final Hosts hosts;
    final Meters meters;
    final Tracer tracer;
    final Set<ClientPort> clients = new LinkedHashSet<>();

    private final Node node;
    private final Self self;
    private final Crowding crowding;
    private final Funnels funnels;
    private final Copies copies;
    private final AtomicLong handedBytes = new AtomicLong();
    private int complaints;
    private boolean isStopped;

    Shard(Node node, int number, SplittableRandom seeds) {
        this.node = node;
        self = node.self;
        loop = node.machine.loops().get(number);
        channels = new Channels(loop, number, self, node.machine.dialer(), seeds.split(), this);
        crowding = new Crowding(loop, self, channels, node.tuning.crowd());
        funnels = new Funnels(loop, self, channels, crowding);
        routes = new Routes(loop, self, channels, funnels, seeds.split(), this::routeChanged);
        copies = new Copies(loop, self, channels, funnels, node.tuning.secondCopies());
        hosts = new Hosts(node, this, seeds);
        meters = new Meters(loop);
        tracer = new Tracer(loop, Long.reverse(node.machine.seed()) + number);
    }

    void start() {
        hosts.followCharter();
        tick();
    }

    void charterChanged() {
        hosts.followCharter();
        channels.charterChanged();

        List.copyOf(clients).forEach(ClientPort::charterChanged);
    }

    /** Sends a kernel's packet, whose batch has committed, toward the leader of the kernel that it is for. */
    void send(int from, long term, long stamp, Output.ForKernel output) {
        int to = output.peer();
        if (to < 0 || to >= self.map().kernels().size()) {
            // A kernel can hear of a new one before its node does. The link sends again.
            return;
        }
        int leader = routes.leaderOf(to);
        long serial = output.awaited() ? copies.nextSerial(from, to, leader) : 0;
        LinkPacket packet = new LinkPacket(to, from, term, serial, false, stamp, output.packet());
        if (routes.send(to, packet, output.awaited())) {
            copies.offer(leader, packet);
        }
    }

    @Override
    public void received(Sender sender, PeerMessage message) {
        switch (message) {
            case PeerMessage.ForGroup forGroup -> node.shardOf(forGroup.group()).hand(this, sender, message);
            case PeerMessage.ForNode _ -> node.shards.getFirst().hand(this, sender, message);
            case PeerMessage.Leader leader -> routes.told(sender.node(), leader);
            case PeerMessage.Lossy _ -> copies.lossSeen();
            case PeerMessage.Relayed relayed -> funnels.received(sender, relayed, this::received);
            case PeerMessage.Funnel offer -> routes.offered(sender.node(), offer);
            case PeerMessage.Enlist request -> crowding.asked(sender, request);
            case PeerMessage.Enlisted _ -> crowding.agreed(sender.node());
            case PeerMessage.OfLine _ -> {}
        }
    }

    @Override
    public void lost(int peer, Lane lane) {
        switch (lane) {
            case REPLICATION -> hosts.all().forEach(host -> host.connectionLost(peer));
            case LINKS -> {
                routes.lost(peer);
                if (equals(node.shards.getFirst())) {
                    node.desk.lost(peer);
                }
            }
            case CONTROL, COPIES -> {}
        }
    }

    /** Saves this node's peers the wait for an old leader that has gone silent. */
    void announce(PeerMessage.Leader leader) {
        routes.told(leader.node(), leader);
        channels.broadcast(leader);
    }

    /** Logs what another party did wrong, but not so often that it could fill the disk. */
    void complain(String complaint) {
        if (++complaints <= COMPLAINTS_PER_TICK) {
            LOG.warn("{}", complaint);
        }
    }

    List<KernelDriver> drivers() {
        return hosts.all().stream().map(Host::driver).filter(Objects::nonNull).toList();
    }

    NodeReport report() {
        List<Backlog> backlogs = new ArrayList<>();
        drivers().forEach(driver -> driver.tell(kernel -> backlogs.addAll(kernel.backlogs(REPORTED_BACKLOGS))));
        return new NodeReport(
                self.id(),
                self.charter().version(),
                (int) clients.stream().filter(ClientPort::isAttached).count(),
                channels.connections(),
                channels.packetsSent(),
                hosts.all().stream().map(Host::report).toList(),
                backlogs,
                meters.read(tracer, channels.bytesSent(), node.machine.usage().get()),
                ClockReport.of(node.time, loop, drivers()));
    }

    void handOver(Runnable then) {
        hosts.handOver(then);
    }

    void stop(Runnable then) {
        isStopped = true;
        hosts.close(then);
        List.copyOf(clients).forEach(client -> client.refuse(FromNode.Cause.UNAVAILABLE, "the node is stopping"));
        channels.stop();
    }

    private void hand(Shard from, Sender sender, PeerMessage message) {
        if (equals(from)) {
            take(sender, message);
            return;
        }
        long bytes = 64L
                + switch (message) {
                    case LinkPacket link -> link.packet().length;
                    case PeerMessage.Replication replication -> replication.packet().length;
                    default -> 0;
                };
        if (handedBytes.get() < MAX_HANDED_BYTES) {
            handedBytes.addAndGet(bytes);
            loop.execute(() -> {
                handedBytes.addAndGet(-bytes);
                take(sender, message);
            });
        }
    }

    /** On this loop. */
    void take(Sender sender, PeerMessage message) {
        if (isStopped) {
            return;
        }
        try {
            if (message instanceof PeerMessage.ForGroup forGroup) {
                takeForGroup(sender, forGroup);
            } else if (message instanceof PeerMessage.ForNode forNode) {
                node.steward.received(sender, forNode);
            }
        } catch (MalformedException e) {
            complain(self.nameOf(sender.node()) + " sent something malformed: " + e.getMessage());
            sender.reject(String.valueOf(e.getMessage()));
        }
    }

    private void takeForGroup(Sender sender, PeerMessage.ForGroup message) {
        Host host = hosts.get(message.group());
        KernelDriver driver = host == null ? null : host.driver();
        switch (message) {
            case PeerMessage.Replication replication -> {
                if (host != null) {
                    host.receive(sender.node(), replication.packet());
                }
            }
            case PeerMessage.Excuse _ -> {
                if (host != null) {
                    host.excuse(sender.node());
                }
            }
            case PeerMessage.Resigned resigned -> {
                if (host != null) {
                    host.leaderResigned(sender.node(), resigned.term());
                }
            }
            case LinkPacket link when host != null && driver != null -> deliver(sender, link, host, driver);
            case LinkPacket _, PeerMessage.WhoLeads _ -> {
                if (driver != null) {
                    crowding.offer(sender, message.group());
                }
                sender.reply(hosts.leaderOf(message.group()));
            }
        }
    }

    private void deliver(Sender sender, LinkPacket link, Host host, KernelDriver driver) {
        if (link.from() == link.group()) {
            throw new MalformedException("a packet from a kernel to itself");
        }
        if (!link.isCopy()) {
            funnels.heard(sender, link);
        }
        if (link.from() < self.map().kernels().size() && driver.hasRoom() && copies.take(sender, link)) {
            routes.heard(link.from(), sender.node(), link.term());
            host.capture.meet(link.stamp(), driver);
            driver.receive(link.from(), link.packet());
        }
    }

    private void routeChanged(int group) {
        if (group == Charter.KEEPERS) {
            // Any loop can hear who leads the keepers, but the steward belongs to the first.
            node.shards.getFirst().loop.execute(node.steward::checkIn);
            return;
        }
        for (KernelDriver driver : drivers()) {
            if (driver.id() != group) {
                driver.routeChanged(group);
            }
        }
    }

    private void tick() {
        if (isStopped) {
            return;
        }
        loop.schedule(TICK_NANOS, this::tick);
        complaints = 0;
        crowding.tick();
        hosts.all().forEach(Host::tick);
        List.copyOf(clients).forEach(ClientPort::tick);
        warm();
    }

    /** A connection's first packet waits two round trips for its handshakes. A small cluster can pay that up front. */
    private void warm() {
        List<ClusterMap.Member> nodes = self.map().nodes().stream()
                .filter(member -> member.standing() != ClusterMap.Standing.REMOVED)
                .limit(node.tuning.warmNodes() + 1L)
                .toList();
        if (nodes.size() <= node.tuning.warmNodes()) {
            for (ClusterMap.Member member : nodes) {
                channels.warm(member.id(), Lane.LINKS);
                copies.warm(member.id());
            }
        }
    }
}
