package dev.vatline.node;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Restored;
import dev.vatline.log.Leadership;
import dev.vatline.log.raft.Fitness;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.archive.ArchiveNote;
import dev.vatline.node.auditlog.AuditCopier;
import dev.vatline.node.auditlog.AuditedRequests;
import dev.vatline.node.auditlog.DecisionCopier;
import dev.vatline.node.auditlog.KeeperCopies;
import dev.vatline.node.auditlog.OverrideEntries;
import dev.vatline.node.client.ClientAcceptor;
import dev.vatline.node.client.FirstWord;
import dev.vatline.node.clock.ClockComparison;
import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.drive.HeapBudget;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.Backlogs;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.map.Denials;
import dev.vatline.node.map.KernelPasts;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.map.MapSync;
import dev.vatline.node.map.OwnFolder;
import dev.vatline.node.map.TokenCheck;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.ControlPath;
import dev.vatline.node.peer.Incarnations;
import dev.vatline.node.peer.PeerHandshake;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.node.peer.RestoreMarks;
import dev.vatline.node.peer.Sender;
import dev.vatline.node.replica.KernelOpener;
import dev.vatline.node.replica.Leaders;
import dev.vatline.node.replica.ReplicaHost;
import dev.vatline.node.telemetry.Recorder;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.node.warm.Warmer;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster. It does no I/O of its own and starts no thread: all of that is in its {@link NodeEnvironment}, so the
 * same code runs in production and in the simulator.
 *
 * <p>Each loop has a {@link NodeLoop}, with its own replicas, clients and routes. The first loop also has what there is only
 * one of: the {@link MapSync}, the comparison of clocks, and the {@link AdminRouter} and {@link AdminHandler}.
 */
public final class Node implements Acceptor {
    private final HeapBudget heap = new HeapBudget();
    private final Self self;
    private final NodeEnvironment machine;
    private final Loop firstLoop;
    private final ControlPath control;
    private final Shards shards;
    private final LoadMonitor load;
    private final KernelPasts pasts;
    private final MapSync map;
    private final TokenCheck tokens;
    private final AdminRouter adminRouter;
    private final OverrideEntries overrides;
    private final AuditCopier auditCopier;
    private final ArchiveNote archived;
    private final AdminHandler adminHandler;
    private final ClientAcceptor clients;
    private final ClusterTime time;
    private final ClockComparison clocks;
    private final Backlogs backlogs;

    /** Set by the {@link CycleCollector}. */
    volatile Optional<String> skippedSearch = Optional.empty();

    private volatile boolean isStopping;

    private Node(Self self, Tuning tuning, NodeEnvironment machine, KernelOpener opener, Consumer<Throwable> bugs) {
        this.self = self;
        this.machine = machine;
        firstLoop = machine.loops().getFirst();
        SplittableRandom seeds = new SplittableRandom(machine.seed());
        time = new ClusterTime(firstLoop, tuning.otherRegionsConfirmTime());
        self.setClock(() -> time.nowMillis(firstLoop));
        var incarnations = new Incarnations(
                self, firstLoop.wallMillis(), machine.seed(), new RestoreMarks(firstLoop, machine.storage()));
        control = new ControlPath(
                machine.control(),
                self,
                incarnations,
                machine.dialer(),
                seeds.split(),
                opener.culprits(),
                this::takeFromControl);
        pasts = new KernelPasts(
                firstLoop, machine.storage(), self.map().kernels().size());
        backlogs = new Backlogs(firstLoop, machine.cpu());
        Leaders leaders = new LocalLeaders(tuning, opener, bugs);

        var groups = new GroupLoops(self::map, self::id, machine.loops().size(), machine.loopSets());
        shards = new Shards(
                IntStream.range(0, machine.loops().size())
                        .mapToObj(number -> new NodeLoop(
                                number,
                                groups,
                                self,
                                machine,
                                tuning.peers(),
                                control,
                                leaders,
                                seeds.split(),
                                new FromShards()))
                        .toList(),
                groups);

        load = new LoadMonitor(machine, shards, backlogs, tuning.balances());
        self.setCallersRequest(change -> administer(new AdminRequest.Amend(change), _ -> {}));
        self.setDefaultQuota(kernel -> load.defaultQuotaBytes(self.map().kernel(kernel)));
        PeerRouter peers = shards.first().peers;
        var folder = new OwnFolder(firstLoop, machine.storage(), machine.seed());
        map = new MapSync(
                firstLoop, self, machine.storage(), pasts, folder, peers, tuning, machine.seed(), new FromMap());
        tokens = new TokenCheck(firstLoop, self, map);
        adminRouter = new AdminRouter(firstLoop, self, peers.channels(), seeds.nextLong());
        overrides = new OverrideEntries(firstLoop, machine.storage(), adminRouter);
        auditCopier = new AuditCopier(
                firstLoop,
                self,
                adminRouter,
                action -> shards.tell(shard -> shard.replicas.drivers().forEach(action)),
                this::keeperCopies);
        var denials = new Denials(
                firstLoop, machine.storage(), self, adminRouter, () -> shards.tell(NodeLoop::metadataChanged));
        var decisions = new DecisionCopier(
                firstLoop, self, adminRouter, kernel -> shards.of(kernel).loop, () -> time.nowMillis(firstLoop));
        archived = new ArchiveNote(firstLoop, machine.storage(), () -> time.nowMillis(firstLoop));
        adminHandler = new AdminHandler(
                self,
                shards,
                adminRouter,
                overrides,
                decisions,
                denials,
                archived,
                load,
                opener.vatLog(),
                this::report);
        clocks = new ClockComparison(firstLoop, self, peers.channels(), time, hasPast(), this::timeBecameKnown);
        clients = new ClientAcceptor(
                self,
                shards.all().stream().map(shard -> shard.clients).toList(),
                groups,
                new ClientAcceptor.Capacity(
                        tuning.maxClients(), tuning.kernel().caps().packetBytes()),
                tokens,
                new AuditedRequests(firstLoop, adminRouter, overrides, adminHandler::takeFromClient)::take);
    }

    /**
     * Reads a few small files, and leaves the rest to the loops.
     *
     * @param founding the cluster's first metadata, which is used until this node has saved a later one
     * @param bugs hears what a kernel threw that it never should. The node goes on without its uncommitted work.
     */
    public static Node start(
            String name,
            ClusterMetadata founding,
            Tuning tuning,
            NodeEnvironment machine,
            Function<Topology, KernelOpener> opener,
            Consumer<Throwable> bugs) {
        Self self = new Self(name, MapSync.load(machine.storage(), founding));
        Node node = new Node(self, tuning, machine, opener.apply(self), bugs);
        node.shards.tell(NodeLoop::start);
        node.firstLoop.execute(node.map::start);
        node.firstLoop.execute(() -> {
            node.clocks.start();
            node.overrides.start();
            node.auditCopier.start();
        });
        node.control.start();
        node.load.start();
        return node;
    }

    /** Whether a packet is one that may be lost, duplicated or overtaken even while its connection lasts. */
    public static boolean isDatagram(byte[] packet) {
        return PeerMessage.isDatagram(packet);
    }

    @Override
    public Connection.Listener accepted(Accepted connection) {
        return switch (connection.peer()) {
            case Peer.Node(String name) ->
                new FirstWord(
                        new PeerHandshake(
                                connection,
                                name,
                                self,
                                shards.all().stream()
                                        .map(shard -> shard.peers.channels())
                                        .toList(),
                                control.channels(),
                                map,
                                shards.first().complaints::log),
                        clients.accepted(connection));
            case Peer.Client _ -> clients.accepted(connection);
        };
    }

    /** The number by which other nodes tell this process from any other of its name. */
    public long incarnation() {
        return control.incarnations().own();
    }

    /** The cluster's time, as this node has it. */
    public long nowMillis(Loop loop) {
        return time.nowMillis(loop);
    }

    /** The kernels, as its hosts see them. */
    public Topology topology() {
        return self;
    }

    /** The newest metadata that this node has. */
    public ClusterMetadata metadata() {
        return self.metadata();
    }

    /** Whether its own records show that the cluster has run. Any thread may ask. */
    public boolean hasPast() {
        return pasts.hasAnyBegun() || self.metadata().version() > 1;
    }

    /** Does this node's part of {@code vatline init}, for a caller that has just made every founder's empty folder. */
    public void permitFounding() {
        firstLoop.execute(() -> adminHandler.answer(new AdminRequest.PermitFounding(), _ -> {}));
    }

    /** The token that a secret belongs to, as far as this node has heard. Any thread may ask. */
    public @Nullable Token token(String secret) {
        return isRetired(secret) ? null : self.token(Tokens.digest(secret));
    }

    private boolean isRetired(String secret) {
        return Tokens.isOld(secret) && !self.takesOldTokens();
    }

    /** Says whether its configuration has {@code development = true}. It comes before the node listens. */
    public void setDevelopment(boolean isDevelopment) {
        adminRouter.setDevelopment(isDevelopment);
    }

    /** Gives it the {@code admin_token_sha256} of its configuration, if that has one. */
    public void setOldDigest(@Nullable String digest) {
        self.setOldDigest(digest);
    }

    /** While it has posts under way, a drain does not remove it. */
    void setPosting(boolean isPosting) {
        self.setPosting(isPosting);
    }

    /** Returns its secret, which only this process knows. */
    String newOwnToken(Grant grant) {
        String secret = Tokens.generate(new SecureRandom());
        self.setOwnToken(new Token(grant.holder(), Tokens.digest(secret), grant));
        return secret;
    }

    /** As {@link #token}, but asks the cluster about a secret that is not known here. It answers on the first loop. */
    public void checkToken(String secret, TokenCheck.Asker asker) {
        if (isRetired(secret)) {
            firstLoop.execute(() -> asker.refused(FromNode.Cause.TOKEN, Tokens.OLD_REFUSED));
            return;
        }
        String digest = Tokens.digest(secret);
        firstLoop.execute(() -> tokens.find(digest, asker));
    }

    /** See {@link Self#isAlone}. Any thread may ask. */
    public boolean isAlone() {
        return self.isAlone();
    }

    /** Any thread may ask. */
    public boolean hasAllItsClients() {
        return clients.isFull();
    }

    /** Whether it would take a new client's calls, by a report that it has just made. Any thread may ask. */
    public boolean isReady(NodeReport report) {
        boolean takesClients = !isStopping
                && !self.isAlone()
                && !self.metadata().tokens().isEmpty()
                && self.knowsTokens()
                && !clients.isFull();
        return takesClients && Readiness.of(self.map(), report, map.isCutOff());
    }

    boolean isMapSilent() {
        return map.isMapSilent();
    }

    /** Gathers what every loop says of itself, and gives that to {@code then} on the first. Any thread may ask. */
    public void report(Consumer<NodeReport> then) {
        shards.<NodeReport>ask(
                (shard, done) ->
                        done.accept(shard.report(time, machine.usage().get(), hasPast(), load.disk(), skippedSearch)),
                parts -> then.accept(parts.stream()
                        .reduce(NodeReport::plus)
                        .orElseThrow()
                        .onFolder(map.folderId(), archived.report())));
    }

    /** Puts a request to the cluster for an operator whose token has been checked. Any thread may ask. */
    public void administer(AdminRequest request, Consumer<AdminReply> reply) {
        firstLoop.execute(() -> adminRouter.handle(request, reply));
    }

    /** The same as {@link #administer}. Nothing is asked twice. */
    public Administration administration() {
        return (request, _) -> {
            var reply = new CompletableFuture<AdminReply>();
            administer(request, reply::complete);
            return reply;
        };
    }

    /**
     * Sets up tracing.
     *
     * @param oneIn of the requests that come with no context, or zero for none
     * @param exporter gets each span on the loop that committed it, and must not block
     */
    public void trace(int oneIn, Consumer<TraceSpan> exporter) {
        shards.tell(shard -> shard.tracer.configure(oneIn, exporter));
    }

    /** Runs a task on the first loop once this node has been drained and removed from its cluster. */
    public void whenRemoved(Runnable task) {
        firstLoop.execute(() -> map.whenRemoved(task));
    }

    /** Tells {@code stop} why, on any loop, once this process has lost its node's name or number. It must then end. */
    public void whenDisplaced(Consumer<String> stop) {
        control.incarnations().whenDisplaced(stop);
    }

    /** The kernels that run here now. This reads every loop's state, so it is only for loops that share one thread. */
    public List<KernelDriver> drivers() {
        return shards.all().stream()
                .flatMap(shard -> shard.replicas.drivers().stream())
                .toList();
    }

    /** What each replica here says of itself. Like {@link #drivers}, it is only for loops that share one thread. */
    public List<ReplicaReport> replicas() {
        return shards.all().stream()
                .flatMap(shard -> shard.replicas.all().stream())
                .map(ReplicaHost::report)
                .toList();
    }

    /** Hands over what this node leads, and seeks no lead again. It goes on following, and serves what nobody can take. */
    public void handOver(Runnable then) {
        isStopping = true;
        shards.<Boolean>ask((shard, done) -> shard.replicas.handOver(() -> done.accept(true)), _ -> then.run());
    }

    /** Hands over what this node leads, closes its connections and files, and then runs {@code then}. */
    public void stop(Runnable then) {
        firstLoop.execute(map::stop);
        control.stop();
        load.stop();
        firstLoop.execute(clocks::stop);
        firstLoop.execute(auditCopier::stop);
        handOver(() -> shards.<Boolean>ask((shard, done) -> shard.stop(() -> done.accept(true)), _ -> then.run()));
    }

    /** Tells {@code otherwise} why, now or later, if the map has this node in another region. */
    void requireRegion(String region, Consumer<String> otherwise) {
        self.requireRegion(region, otherwise);
    }

    private @Nullable KeeperCopies keeperCopies() {
        MapLeader leader = shards.first().replicas.mapLeader();
        return leader == null ? null : leader.copies();
    }

    private void timeBecameKnown() {
        shards.tell(shard -> shard.replicas.all().forEach(ReplicaHost::timeBecameKnown));
    }

    private void takeFromControl(Sender sender, PeerMessage.ForGroup message) {
        NodeLoop owner = shards.of(message.group());
        owner.loop.execute(() -> owner.take(sender, message));
    }

    private final class FromShards implements NodeLoop.Outlet {
        @Override
        public NodeLoop ownerOf(int group) {
            return shards.of(group);
        }

        @Override
        public void ticked(NodeLoop loop) {
            if (loop.equals(shards.first())) {
                load.shareRoom(self);
            }
        }

        @Override
        public void received(Sender sender, PeerMessage.ForNode message) {
            switch (message) {
                case PeerMessage.OfMap ofMap -> map.received(sender, ofMap);
                // They come only on the control path, which takes them itself.
                case PeerMessage.Accusation _, PeerMessage.Dismissal _ -> {}
                case PeerMessage.ShortOfRoom(long bytes) -> load.fellows.hear(sender.node(), bytes);
                case PeerMessage.OfClocks ofClocks -> clocks.received(sender, ofClocks);
                case PeerMessage.Ask(long id, byte[] request) -> {
                    sender.reply(shards.first().peers.channels().here());
                    adminHandler.answer(
                            AdminRequest.decode(request),
                            reply -> sender.reply(new PeerMessage.Answer(id, reply.encode())));
                }
                case PeerMessage.Answer(long id, byte[] reply) -> adminRouter.answered(id, AdminReply.decode(reply));
            }
        }

        @Override
        public void lost(int node) {
            adminRouter.lost(node);
        }

        @Override
        public void heardCandidate(int node) {
            firstLoop.execute(() -> clocks.heardCandidate(node));
        }

        @Override
        public void echoed(int node) {
            firstLoop.execute(() -> map.echoed(node));
        }

        @Override
        public void lostReplication(int node) {
            firstLoop.execute(() -> clocks.lost(node));
        }

        @Override
        public void mapRouteChanged() {
            firstLoop.execute(map::checkIn);
        }

        @Override
        public void moved(ListedMove move) {
            firstLoop.execute(() -> map.moved(move));
        }

        @Override
        public void amend(MetadataChange amendment, Runnable then) {
            administer(new AdminRequest.Amend(amendment), _ -> then.run());
        }

        @Override
        public boolean mayFound(ClusterMetadata metadata, int group) {
            return map.mayFound(metadata, group);
        }

        @Override
        public boolean expectsArchiver() {
            return archived.mayBePresent() && !load.disk().isNearlyFull();
        }

        @Override
        public boolean mayOpen(ReplicaSet seat) {
            return map.mayOpen(seat);
        }
    }

    private final class FromMap implements MapSync.Listener {
        @Override
        public void metadataChanged() {
            shards.tell(NodeLoop::metadataChanged);
        }

        @Override
        public void joined() {
            archived.noteJoining();
        }

        @Override
        public void raise(MetadataChange.Raise raise) {
            administer(new AdminRequest.Amend(raise), _ -> {});
        }

        @Override
        public void forgotten(String reason) {
            control.incarnations().oust(reason);
        }

        @Override
        public void discard(int group) {
            NodeLoop owner = shards.all().get(shards.groups().fix(group));
            owner.loop.execute(() -> owner.replicas.discard(group));
        }

        @Override
        public void pingPeers(int round) {
            shards.tell(shard -> shard.peers.channels().ping(round));
        }

        @Override
        public @Nullable MapLeader mapLeader() {
            return shards.first().replicas.mapLeader();
        }

        @Override
        public PeerMessage.Leader leaderOfMap() {
            return shards.first().replicas.leaderOf(ClusterMetadata.KEEPERS);
        }

        @Override
        public void measureLoad(Consumer<LoadReport> then) {
            load.measure(then);
        }

        @Override
        public DiskReport disk() {
            return load.disk();
        }

        @Override
        public void shed(ShedOrder order) {
            NodeLoop owner = shards.of(order.kernel());
            owner.loop.execute(() -> owner.shed(order));
        }
    }

    private final class LocalLeaders implements Leaders {
        private final Tuning tuning;
        private final KernelOpener opener;
        private final Consumer<Throwable> bugs;

        LocalLeaders(Tuning tuning, KernelOpener opener, Consumer<Throwable> bugs) {
            this.tuning = tuning;
            this.opener = opener;
            this.bugs = bugs;
        }

        @Override
        public Settings settings() {
            return tuning.kernel();
        }

        @Override
        public Warmer warmer() {
            return opener.warmer();
        }

        @Override
        public Fitness fitness() {
            return load.fitness();
        }

        @Override
        public Backlogs backlogs() {
            return backlogs;
        }

        @Override
        public KernelPasts pasts() {
            return pasts;
        }

        @Override
        public void checkIn() {
            firstLoop.execute(map::checkIn);
        }

        @Override
        public boolean knowsTime() {
            return time.isAgreed();
        }

        @Override
        public KernelDriver startKernel(
                int id, Leadership leadership, Loop loop, KernelDriver.Outlet outlet, Recorder recorder) {
            // The old cluster, or a lost version of the map, may have had another kernel of this number.
            if ((self.isRestored() || self.metadata().hasSkipped()) && Restored.isBlank(leadership.rows())) {
                Rows.Row skip = Restored.rowForNewKernel(time.nowMillis(loop));
                leadership.rows().put(skip.key(), skip.value());
            }
            Kernel kernel = opener.open(id, leadership.rows(), tuning.kernel());
            return new KernelDriver(
                    id, kernel, leadership, loop, time, heap, outlet, recorder, opener.culprits()::stepEnded);
        }

        @Override
        public MapLeader startMap(Leadership leadership) {
            return new MapLeader(
                    leadership,
                    firstLoop,
                    self,
                    tuning.checkInMillis(),
                    tuning.deadAfterMillis(),
                    tuning.widensMap(),
                    map);
        }

        @Override
        public void started(PeerMessage.Leader leader) {
            shards.tell(shard -> shard.peers.announce(leader));
        }

        @Override
        public void settled(ReplicaSet seat, long metadataVersion) {
            firstLoop.execute(() -> map.settled(seat, metadataVersion));
        }

        @Override
        public void threw(Throwable bug) {
            bugs.accept(bug);
        }
    }
}
