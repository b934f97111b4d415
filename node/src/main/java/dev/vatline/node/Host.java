package dev.vatline.node;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.LostHistoryException;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.kernel.store.Restored;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.log.store.DamageException;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.backup.Capture;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Keeper;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.telemetry.Recorder;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.FromNode;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica on this node, and while it leads, the kernel or the keeper that runs on it. */
final class Host implements Replica.Listener, KernelDriver.Outlet {
    private static final Logger LOG = LoggerFactory.getLogger(Host.class);

    /** Longer than a leader that has been replaced takes to find that out. */
    private static final long REOPEN_AFTER_NANOS = 2_000_000_000L;

    private static final String AWAITS_TIME = "it waits for another node's clock to agree with this one's";

    final int group;
    final Capture capture;

    private final Node node;
    private final Shard shard;
    private final int self;
    private final Replica replica;
    private final Set<ClientPort> waitingClients = new LinkedHashSet<>();

    /** When each member was first excused, if nothing has come from it since. */
    private final Map<Integer, Long> excusedMillis = new HashMap<>();

    private @Nullable Leadership leadership;
    private @Nullable KernelDriver driver;
    private @Nullable Keeper keeper;
    private int term;
    private long resignedTerm = -1;
    private String problem = "";
    private boolean isClosed;

    Host(Node node, Shard shard, int group, long seed) {
        this.node = node;
        this.shard = shard;
        this.group = group;
        capture = new Capture(shard.loop);
        self = node.self.id();
        replica = Replica.open(
                new Replica.Identity(group, self, node.self.charter().firstMembers(group), seed),
                shard.loop,
                node.machine.storage(),
                new Transport(),
                this,
                node.machine.logTuning());
    }

    @Nullable
    KernelDriver driver() {
        return driver;
    }

    @Nullable
    Keeper keeper() {
        return keeper;
    }

    /** It names itself only once it can take packets, so that whoever is told to send them again may do so at once. */
    PeerMessage.Leader leader() {
        int leader = replica.leader();
        boolean isReady = leader == self ? isServing() : replica.term() != resignedTerm;
        return new PeerMessage.Leader(group, isReady ? leader : ClusterMap.NOBODY, replica.term());
    }

    void follow(long mapVersion, Seat seat, Set<Integer> removed, boolean mayFound) {
        replica.setMapVersion(mapVersion);
        replica.setMembers(seat.replicas());
        replica.setLeaving(seat.leaving());
        replica.setRemoved(removed);
        replica.setPreferredLeader(seat.replicas().getFirst());
        replica.setMayFound(mayFound);
    }

    void receive(int member, byte[] packet) {
        excusedMillis.remove(member);
        replica.receive(member, packet);
    }

    void excuse(int member) {
        long nowMillis = shard.loop.steadyMillis();
        if (nowMillis - excusedMillis.computeIfAbsent(member, _ -> nowMillis) < PeerPolicy.EXCUSED_MILLIS) {
            replica.excuse(member);
        }
    }

    void connectionLost(int member) {
        replica.connectionLost(member);
    }

    void leaderResigned(int leader, long ofTerm) {
        if (replica.leader() == leader && replica.term() == ofTerm) {
            resignedTerm = ofTerm;
            replica.connectionLost(leader);
        }
    }

    boolean overrideGate() {
        boolean wasWaiting = replica.overrideGate();
        if (wasWaiting) {
            LOG.warn("An operator let {} go on without the replicas that do not answer", Charter.show(group));
        }
        return wasWaiting;
    }

    /** Joins a client to the kernel or sends it to the leader, now or as soon as an election has ended. */
    void attach(ClientPort client) {
        int leader = leader().node();
        if (driver != null) {
            client.serve(driver);
        } else if (!problem.isEmpty() && replica.leader() == self) {
            client.refuse(FromNode.Cause.UNAVAILABLE, Charter.show(group) + " is not serving: " + problem);
        } else if (leader != ClusterMap.NOBODY || isClosed || replica.status().role() == ReplicaStatus.Role.FAILED) {
            client.redirect(leader);
        } else {
            waitingClients.add(client);
        }
    }

    void forget(ClientPort client) {
        waitingClients.remove(client);
    }

    /** Tells the keepers when a move is complete, for as long as the map still shows it under way. */
    void tick() {
        capture.tick();
        Charter charter = node.self.charter();
        Seat seat = charter.seat(group);
        if (seat == null || seat.leaving().isEmpty() || leadership == null) {
            return;
        }
        if (Set.copyOf(replica.status().voters()).equals(Set.copyOf(seat.replicas()))) {
            Runnable report =
                    () -> node.shards.getFirst().loop.execute(() -> node.steward.settled(seat, charter.version()));
            if (driver == null) {
                report.run();
            } else {
                // One more commit puts it on a majority's disks that the change committed. Until then, a gate may need
                // the old member. The keepers get theirs by recording the report.
                driver.confirm(report);
            }
        }
    }

    ReplicaReport report() {
        ReplicaStatus status = replica.status();
        return new ReplicaReport(
                group,
                status.role(),
                isServing(),
                status.leader() != Replica.NOBODY,
                status.term(),
                problem.isEmpty() ? status.problem() : problem,
                status.awaited(),
                status.followers().stream()
                        .filter(follower -> !follower.isCaughtUp())
                        .map(ReplicaStatus.Follower::member)
                        .toList(),
                status.commitIndex(),
                status.logBytes(),
                status.commits(),
                status.syncs(),
                driver == null ? null : driver.kernel().census());
    }

    void timeBecameKnown() {
        if (leadership != null && problem.equals(AWAITS_TIME)) {
            lead(leadership);
        }
    }

    void handOver(Runnable then) {
        replica.handOver(then);
    }

    void close(Runnable then) {
        isClosed = true;
        deposed();
        replica.close(then);
    }

    void destroy(Runnable then) {
        LOG.info("Deleting the replica of {}, which has moved away", Charter.show(group));
        isClosed = true;
        replica.destroy(then);
    }

    @Override
    public void lead(Leadership granted) {
        if (isClosed) {
            return;
        }
        leadership = granted;
        term = replica.term();
        problem = node.steward.lostHistory(group);
        try {
            if (group < node.self.charter().restoredKernels() && Restored.isBlank(granted.rows())) {
                problem =
                        "its cluster is founded from a backup, and its replicas are empty. Stop their nodes, delete their data folders, and run `vatline restore` on each";
            }
            if (!problem.isEmpty()) {
                LOG.error("Refusing to serve {}: {}", Charter.show(group), problem);
            } else if (group == Charter.KEEPERS) {
                Tuning tuning = node.tuning;
                keeper = new Keeper(
                        granted, shard.loop, node.self, tuning.checkInMillis(), tuning.deadAfterMillis(), node.steward);
            } else if (!node.time.isGoodFor(node.self.charter().layout().replicas())) {
                problem = AWAITS_TIME;
            } else {
                Kernel kernel = node.opener.open(group, granted.rows(), node.tuning.kernel());
                driver = new KernelDriver(
                        group,
                        kernel,
                        granted,
                        shard.loop,
                        node.time,
                        this,
                        new Recorder(self, group, shard.loop, shard.meters, shard.tracer));
            }
        } catch (RuntimeException | AssertionError e) {
            failed(e);
        }
        if (isServing()) {
            LOG.info("Leading {} in term {}", Charter.show(group), term);
            warnIfAhead();
            PeerMessage.Leader news = leader();
            node.shards.forEach(each -> each.loop.execute(() -> each.announce(news)));
        }
        placeWaitingClients();
    }

    @Override
    public void deposed() {
        if (isServing()) {
            LOG.info("No longer leading {}", Charter.show(group));
        }
        if (leadership != null && replica.term() <= term) {
            tellResigned();
        }
        leadership = null;
        problem = "";
        stopServing();
        placeWaitingClients();
    }

    @Override
    public void leaderChanged(int leader, int newTerm) {
        if (leader != self && leader != Replica.NOBODY) {
            node.steward.forgetLostHistory(group);
        }
        placeWaitingClients();
    }

    @Override
    public void send(Output.ForKernel packet) {
        shard.send(group, term, capture.stamp(), packet);
    }

    @Override
    public void failed(Throwable cause) {
        stopServing();
        problem = String.valueOf(cause.getMessage());
        if (cause instanceof LostHistoryException && replica.status().voters().equals(List.of(self))) {
            problem = "its only replica has lost history, so its disk is old or empty (" + problem
                    + "). Stop the node and restore its latest data folder";
            LOG.error("Refusing to serve {}: {}", Charter.show(group), problem);
            node.steward.recordLostHistory(group, problem);
            return;
        }
        if (cause instanceof LostHistoryException
                || cause instanceof DamageException
                || cause instanceof UncheckedIOException) {
            LOG.warn("Stopped {}: {}", Charter.show(group), problem);
        } else {
            LOG.error("Stopped {}, and will start it again from its last commit", Charter.show(group), cause);
            node.bugs.accept(cause);
        }
        Leadership spoiled = leadership;
        shard.loop.schedule(REOPEN_AFTER_NANOS, () -> {
            if (spoiled != null && spoiled.equals(leadership)) {
                replica.handOver(() -> shard.hosts.reopen(this));
            }
        });
    }

    private void warnIfAhead() {
        ClockReport.KernelTime time = new ClockReport.KernelTime(group, driver == null ? 0 : driver.aheadMillis());
        if (time.isAhead()) {
            LOG.warn("{}", time.describe());
        }
    }

    private final class Transport implements Replica.Transport {
        @Override
        public void send(int member, byte[] packet) {
            shard.channels.send(member, Lane.REPLICATION, new PeerMessage.Replication(group, packet), true);
        }

        @Override
        public void sendUrgent(int member, byte[] packet) {
            if (shard.channels.isBackedUp(member, Lane.REPLICATION)) {
                node.control.send(member, new PeerMessage.Replication(group, packet));
            } else {
                send(member, packet);
            }
        }
    }

    private void tellResigned() {
        Seat seat = node.self.charter().seat(group);
        for (int holder : seat == null ? List.<Integer>of() : seat.holders()) {
            if (holder != self) {
                shard.channels.send(holder, Lane.REPLICATION, new PeerMessage.Resigned(group, term), false);
            }
        }
    }

    private boolean isServing() {
        return driver != null || keeper != null;
    }

    private void stopServing() {
        capture.end();
        KernelDriver stopped = driver;
        driver = null;
        if (stopped != null) {
            stopped.stop();
        }
        if (keeper != null) {
            keeper.stop();
            keeper = null;
        }
    }

    private void placeWaitingClients() {
        List<ClientPort> waiting = List.copyOf(waitingClients);
        waitingClients.clear();
        waiting.forEach(this::attach);
    }
}
