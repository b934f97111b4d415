package dev.vatline.node;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Workload;
import dev.vatline.log.LogTuning;
import dev.vatline.log.Replica;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.NodeReport.StalledLink;
import dev.vatline.node.admin.VersionReport;
import dev.vatline.node.ahead.RunAhead;
import dev.vatline.node.client.LoopClients;
import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.Activity;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.ControlPath;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.LogTransport;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.node.peer.Sender;
import dev.vatline.node.replica.Leaders;
import dev.vatline.node.replica.ReplicaHost;
import dev.vatline.node.replica.Replicas;
import dev.vatline.node.telemetry.Complaints;
import dev.vatline.node.telemetry.Meters;
import dev.vatline.node.telemetry.Recorder;
import dev.vatline.node.telemetry.Tracer;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;

/** One loop's share of a node: its peers, replicas and clients. It takes each message to the replica that it is for. */
final class NodeLoop implements PeerRouter.Listener {
    private static final long TICK_NANOS = 1_000_000_000;
    private static final int REPORTED_BACKLOGS = 5;
    private static final int REPORTED_VATS = 5;

    /** How much other loops may queue for this one. Past it their packets are dropped, and sent again later. */
    private static final long MAX_HANDED_BYTES = 64 << 20;

    /** What concerns the whole node, or another of its loops. */
    interface Outlet {
        NodeLoop ownerOf(int group);

        /** On the first loop. */
        void received(Sender sender, PeerMessage.ForNode message);

        /** On the first loop: its connection to a node has closed. */
        void lost(int node);

        /** A connection for logs has ended, on any loop. */
        void lostReplication(int node);

        /** A node has asked for a vote, on any loop. */
        void heardCandidate(int node);

        /** A node has answered an echo, on any loop. */
        void echoed(int node);

        /** What was sent to the map's leader may have been lost. */
        void mapRouteChanged();

        void moved(ListedMove move);

        /** Once a second, on each loop. */
        void ticked(NodeLoop loop);

        /** Runs {@code then} on the first loop, whatever the answer. */
        void amend(MetadataChange amendment, Runnable then);

        /** Whether the cluster may have an archive, and the disk has room to keep logs for it. On any loop. */
        boolean expectsArchiver();

        boolean mayFound(ClusterMetadata metadata, int group);

        boolean mayOpen(ClusterMap.ReplicaSet seat);
    }

    final Loop loop;
    final PeerRouter peers;
    final Replicas replicas;
    final LoopClients clients;
    final Complaints complaints;
    final Tracer tracer;

    private final boolean isFirst;
    private final Self self;
    private final Outlet outlet;
    private final Meters meters;
    private final KernelRetirer retirer;
    private final AtomicLong handedBytes = new AtomicLong();
    private final Map<KernelDriver, VatShedder> shedders = new LinkedHashMap<>();
    private boolean isStopped;

    NodeLoop(
            int number,
            GroupLoops groups,
            Self self,
            NodeEnvironment machine,
            PeerRouter.Options options,
            ControlPath control,
            Leaders leaders,
            SplittableRandom seeds,
            Outlet outlet) {
        this.self = self;
        this.outlet = outlet;
        isFirst = number == 0;
        loop = machine.loops().get(number);
        complaints = new Complaints(loop);
        meters = new Meters(loop);
        tracer = new Tracer(loop, Long.reverse(machine.seed()) + number);
        peers = new PeerRouter(
                loop, number, self, control.incarnations(), machine.dialer(), options, seeds.split(), this);
        IntPredicate hasGroup = group -> groups.fix(group) == number;
        control.watch(peers.channels(), hasGroup);
        replicas = new Replicas(loop, self, peers, hasGroup, outlet::mayFound, outlet::mayOpen, (group, reopen) -> {
            LogTransport transport = peers.transportFor(group, control);
            Replica.Identity identity =
                    new Replica.Identity(group, self.id(), self.metadata().firstMembers(group), seeds.nextLong());
            LogTuning logTuning =
                    machine.logTuning().apply(self.metadata().layout().replicas());
            return new ReplicaHost(
                    group,
                    loop,
                    self,
                    host -> {
                        Replica replica = Replica.open(
                                identity,
                                loop,
                                machine.storage(),
                                transport,
                                host,
                                logTuning,
                                () -> group != ClusterMetadata.KEEPERS && outlet.expectsArchiver());
                        replica.wishes()
                                .setTakesAttendance(
                                        () -> group == ClusterMetadata.KEEPERS && self.clusterVersion() >= Versions.V7);
                        replica.wishes().setSyncGapNanos(options.syncGapMillis() * 1_000_000);
                        return replica;
                    },
                    transport,
                    peers,
                    new RunAhead(group, loop, self, peers, logTuning),
                    leaders,
                    () -> new Recorder(identity.self(), group, loop, meters, tracer),
                    reopen);
        });
        clients = new LoopClients(loop, replicas, complaints);
        retirer = new KernelRetirer(loop, self, replicas, outlet::amend);
    }

    void start() {
        replicas.followMetadata();
        tick();
    }

    void metadataChanged() {
        replicas.followMetadata();
        retirer.followMetadata();
        peers.channels().metadataChanged();
        clients.metadataChanged();
    }

    @Override
    public void received(Sender sender, PeerMessage message) {
        if (message instanceof PeerMessage.Replication log && Packets.isVoteRequest(log.packet())) {
            outlet.heardCandidate(sender.node());
        }
        NodeLoop owner =
                outlet.ownerOf(message instanceof PeerMessage.ForGroup named ? named.group() : ClusterMetadata.KEEPERS);
        if (equals(owner)) {
            take(sender, message);
        } else {
            owner.hand(sender, message);
        }
    }

    @Override
    public void lost(int peer, Lane lane) {
        if (lane == Lane.REPLICATION) {
            replicas.all().forEach(host -> host.connectionLost(peer));
            outlet.lostReplication(peer);
        } else if (lane == Lane.LINKS && isFirst) {
            outlet.lost(peer);
        }
    }

    @Override
    public void echoed(int peer) {
        outlet.echoed(peer);
    }

    @Override
    public void routeChanged(int group) {
        if (group == ClusterMetadata.KEEPERS) {
            outlet.mapRouteChanged();
            return;
        }
        for (KernelDriver driver : replicas.drivers()) {
            if (driver.id() != group) {
                driver.routeChanged(group);
            }
        }
    }

    NodeReport report(ClusterTime time, Usage usage, boolean hasPast, DiskReport disk, Optional<String> skippedSearch) {
        List<Backlog> backlogs = new ArrayList<>();
        List<KernelDriver> drivers = replicas.drivers();
        drivers.forEach(driver -> driver.look(kernel -> backlogs.addAll(kernel.backlogs(REPORTED_BACKLOGS))));
        List<StalledLink> stalled = new ArrayList<>();
        drivers.forEach(driver -> driver.look(kernel -> kernel.stalledPeers(StalledLink.SECONDS * 1000L)
                .forEach(peer -> stalled.add(new StalledLink(driver.id(), peer)))));
        drivers.forEach(driver -> driver.look(kernel ->
                kernel.peersAwaitedInVain().forEach(peer -> stalled.add(new StalledLink(peer, driver.id())))));
        List<Workload> workloads = new ArrayList<>();
        drivers.forEach(driver -> driver.look(kernel -> workloads.add(kernel.workload(REPORTED_VATS))));
        MapLeader keeper = replicas.mapLeader();
        int newest = Versions.OF_RELEASE.newest();
        return new NodeReport(
                self.id(),
                self.savedVersion(),
                hasPast,
                clients.attached(),
                peers.channels().connections(),
                peers.channels().packetsSent(),
                replicas.all().stream().map(ReplicaHost::report).toList(),
                backlogs,
                stalled,
                meters.read(tracer, peers.channels().bytesSent(), usage),
                disk,
                ClockReport.of(time, loop, replicas.drivers()),
                new Activity(workloads, keeper == null ? List.of() : keeper.moves()),
                new VersionReport(
                        newest,
                        replicas.all().stream()
                                .mapToInt(ReplicaHost::migratedVersion)
                                .reduce(newest, Math::min),
                        Optional.of(clients.tokensOfOlderClients())),
                skippedSearch,
                Optional.ofNullable(keeper).map(MapLeader::nodesOnNewFolders),
                Optional.empty(),
                Optional.empty());
    }

    /** An order for a kernel that no longer runs here is dropped, and the map's leader gives another. */
    void shed(ShedOrder order) {
        replicas.drivers().stream()
                .filter(driver -> driver.id() == order.kernel())
                .forEach(driver -> shedder(driver).take(order));
    }

    void stop(Runnable then) {
        isStopped = true;
        clients.stop();
        replicas.close(then);
        peers.channels().stop();
    }

    /** Takes a message on this loop. */
    void take(Sender sender, PeerMessage message) {
        if (isStopped) {
            return;
        }
        try {
            if (message instanceof PeerMessage.ForGroup forGroup) {
                takeForGroup(sender, forGroup);
            } else if (message instanceof PeerMessage.ForNode forNode) {
                outlet.received(sender, forNode);
            }
        } catch (MalformedException e) {
            complaints.log(self.nameOf(sender.node()) + " sent something malformed: " + e.getMessage());
            sender.reject(String.valueOf(e.getMessage()));
        }
    }

    /** From another loop. */
    private void hand(Sender sender, PeerMessage message) {
        long bytes = 64L
                + switch (message) {
                    case LinkPacket link -> link.packet().length;
                    case PeerMessage.Replication replication -> replication.packet().length;
                    case PeerMessage.ReplicationCopy copy ->
                        copy.packets().stream()
                                .mapToInt(packet -> packet.length)
                                .sum();
                    default -> 0;
                };
        if (handedBytes.get() < MAX_HANDED_BYTES) {
            handedBytes.addAndGet(bytes);
            Runnable taking = () -> {
                handedBytes.addAndGet(-bytes);
                take(sender, message);
            };
            loop.hand(taking, !(message instanceof LinkPacket));
        }
    }

    private void takeForGroup(Sender sender, PeerMessage.ForGroup message) {
        ReplicaHost host = replicas.get(message.group());
        boolean isTaken = host != null && host.take(sender, message);
        if (!isTaken && (message instanceof LinkPacket || message instanceof PeerMessage.WhoLeads)) {
            peers.answer(sender, replicas.leaderOf(message.group()));
        }
    }

    private void tick() {
        if (!isStopped) {
            loop.schedule(TICK_NANOS, this::tick);
            peers.tick();
            replicas.tick();
            clients.tick();
            retirer.followMetadata();
            shedders.keySet().retainAll(replicas.drivers());
            replicas.drivers().forEach(driver -> shedder(driver).tick());
            outlet.ticked(this);
        }
    }

    private VatShedder shedder(KernelDriver driver) {
        return shedders.computeIfAbsent(driver, _ -> new VatShedder(driver, loop, outlet::moved));
    }
}
