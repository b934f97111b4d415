package dev.vatline.node.map;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.log.Storage;
import dev.vatline.node.Tuning;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.ClusterVersion;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.migration.Migrations;
import dev.vatline.node.peer.Channels;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerHandshake;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.node.peer.Progress;
import dev.vatline.node.peer.Routes;
import dev.vatline.node.peer.Sender;
import dev.vatline.node.peer.Testimony;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of the metadata fresh and on disk. The leading keeper announces each version to the nodes that
 * check in with it. A node that missed one hears of it at its next check-in, or from any peer's hello or request. One
 * that the keepers do not answer asks other nodes.
 */
public final class MapSync implements MapLeader.Outlet, PeerHandshake.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(MapSync.class);
    private static final long REPEAT_AFTER_MILLIS = 250;
    private static final long CONFIRMED_FOR_MILLIS = 750;
    private static final long ALONE_AFTER_MILLIS = 60_000;
    private static final int CUT_OFF_AFTER_ROUNDS = 3;
    private static final long DISMISS_EVERY_MILLIS = 5_000;
    private static final int DISMISSED_AT_ONCE = 16;

    /** The first check-ins of a large cluster are spread out by this much for each node. */
    private static final long STAGGER_MILLIS = 5;

    /** The node's loops. */
    public interface Listener {
        /** The metadata has changed, or what may be founded from it. */
        void metadataChanged();

        /** This node has got its number. */
        void joined();

        /** A group has files here. If the metadata places it elsewhere, they may be deleted. */
        void discard(int group);

        /** Has each loop ask a connected node for its version. Counting {@code round} up asks each of them. */
        void pingPeers(int round);

        /** Null unless this node leads the map. */
        @Nullable
        MapLeader mapLeader();

        /** What this node's own replica of the map says, if it has one. */
        PeerMessage.Leader leaderOfMap();

        /** Ends a period of measurement, and gives its report to {@code then} on this loop. */
        void measureLoad(Consumer<LoadReport> then);

        DiskReport disk();

        void shed(ShedOrder order);

        /** Asks for the cluster's version to be raised. */
        void raise(MetadataChange.Raise raise);

        /** The cluster has gone on without the version that added this node, which must end. */
        void forgotten(String reason);
    }

    private final Witnesses witnesses = new Witnesses();
    private final RecentVersions recent = new RecentVersions();
    private final Loop loop;
    private final Self self;
    private final Storage storage;
    private final Channels channels;
    private final Routes routes;
    private final Tuning tuning;
    private final Listener listener;
    private final KernelPasts pasts;
    private final OwnFolder folder;
    private final WitnessRegister register;
    private final LostRaise lostRaise;
    private final PeerRouter peers;
    private final Set<Integer> agreeingKeepers = new TreeSet<>();
    private final int nodesAtStart;
    private LoadReport load = LoadReport.NONE;
    private boolean isMeasuring;
    private boolean hasRoomyFile;
    private volatile boolean isMapSilent;
    private volatile boolean isCutOff;
    private int unansweredCheckIns;
    private int lastDismissed = -1;
    private long dismissAgainMillis = Long.MIN_VALUE;
    private long heardMillis;
    private long keepersTerm;
    private long sweptVersion;
    private long fetchedVersion;
    private long fetchAgainMillis = Long.MIN_VALUE;
    private long refreshAgainMillis = Long.MIN_VALUE;
    private long answeredMillis = Long.MIN_VALUE;
    private long confirmedMillis = Long.MIN_VALUE;
    private boolean isSaving;
    private boolean isStopped;
    private Runnable whenRemoved = () -> {};

    public MapSync(
            Loop loop,
            Self self,
            Storage storage,
            KernelPasts pasts,
            OwnFolder folder,
            PeerRouter peers,
            Tuning tuning,
            long random,
            Listener listener) {
        this.loop = loop;
        this.self = self;
        this.storage = storage;
        this.pasts = pasts;
        this.folder = folder;
        this.tuning = tuning;
        this.listener = listener;
        channels = peers.channels();
        routes = peers.routes();
        heardMillis = loop.steadyMillis();
        this.peers = peers;
        nodesAtStart = self.map().nodes().size();
        lostRaise = new LostRaise(loop, storage, self);
        register = new WitnessRegister(loop, storage, self, pasts.hasAnyBegun(), random);
        peers.testify(register.testify(pasts.echoes()));
        byte[] saved = storage.load(ClusterMetadata.FILE);
        hasRoomyFile = saved != null && storage.hasSpareRoom(ClusterMetadata.FILE, saved);
        self.setKnowsTokens(saved != null);
    }

    /** Whether a group whose members have no history may be founded. Any loop may ask. */
    public boolean mayFound(ClusterMetadata metadata, int group) {
        return witnesses.allowFounding(metadata, group) && (group == ClusterMetadata.KEEPERS || isAnsweredFor(group));
    }

    /** See {@link OwnFolder#id}. */
    public Optional<Long> folderId() {
        return folder.id();
    }

    /** Whether to open a replica. A kernel whose replicas all move could otherwise reach wrong folders while the map is away. */
    public boolean mayOpen(ReplicaSet seat) {
        return folder.mayTakeWholeMove(seat.kernel())
                || seat.kernel() == ClusterMetadata.KEEPERS
                || seat.leaving().size() < seat.replicas().size()
                || seat.leaving().contains(self.id());
    }

    private boolean isAnsweredFor(int kernel) {
        return witnesses.covers(kernel) || pasts.hasBegun(kernel);
    }

    private boolean holdsUnansweredKernel() {
        return self.map().kernels().stream()
                .anyMatch(
                        seat -> !isAnsweredFor(seat.kernel()) && seat.holders().contains(self.id()));
    }

    /** The saved metadata, or the first one if none is saved or its file is damaged. */
    public static ClusterMetadata load(Storage storage, ClusterMetadata founding) {
        byte[] saved = storage.load(ClusterMetadata.FILE);
        return saved == null ? founding : ClusterId.applied(founding.fingerprint(), Migrations.readOwnMetadata(saved));
    }

    public void start() {
        if (self.id() == ClusterMap.NOBODY && !self.wasRemoved()) {
            LOG.info("{} is not in the cluster's map yet. It waits for `vatline nodes add`", self.name());
        }
        trustAgreedTokens();
        loop.schedule(Math.max(0, self.id()) * STAGGER_MILLIS * 1_000_000, this::tick);
    }

    public void stop() {
        isStopped = true;
    }

    public void whenRemoved(Runnable task) {
        whenRemoved = task;
        if (self.wasRemoved()) {
            task.run();
        }
    }

    public void received(Sender sender, PeerMessage.OfMap message) {
        if (isAnswer(sender.node(), message)) {
            noteAnswer();
        } else if (isMapSilent && isUnansweredFor(1) && endsIsolation(sender.node())) {
            sender.reply(new PeerMessage.Echo(false));
        }
        MapLeader keeper = listener.mapLeader();
        switch (message) {
            case PeerMessage.Here(long version, boolean isSaved) -> {
                if (sender.node() != self.id()) {
                    peerHas(version);
                    countAgreement(sender.node(), version);
                    if (keeper != null) {
                        keeper.heardVersion(sender.node(), version, isSaved);
                    }
                }
                fetchIfNewer(sender, version);
            }
            case PeerMessage.Fetch(long version) -> {
                if (self.metadata().version() > version) {
                    sender.reply(new PeerMessage.CharterCopy(self.metadata().encode()));
                }
            }
            case PeerMessage.FetchSteps(long version) -> {
                if (self.metadata().version() > version) {
                    recent.since(version, self.metadata()).forEach(sender::reply);
                }
            }
            case PeerMessage.CharterCopy(byte[] metadata) -> offered(metadata);
            case PeerMessage.CharterStep step -> take(sender, step);
            case PeerMessage.CheckIn checkIn -> {
                if (keeper != null) {
                    keeper.remind(pasts.begun());
                    if (!hearWitnesses(sender.node(), checkIn, keeper)) {
                        return;
                    }
                    keeper.reported(sender.node(), checkIn);
                } else if (pasts.learn(checkIn.begun())) {
                    listener.metadataChanged();
                }
                Optional<Long> receipt = checkIn.testimony().flatMap(register::receiptFor);
                count(sender, keeper, receipt);
                if (keeper != null && checkIn.needsProof()) {
                    keeper.prove(sender.node(), () -> answer(sender, keeper, true, receipt));
                }
            }
            case PeerMessage.Settled(ReplicaSet seat, long version) -> {
                if (keeper != null) {
                    keeper.settled(seat, version);
                }
                count(sender, keeper, Optional.empty());
            }
            case PeerMessage.Shed(ShedOrder order) -> listener.shed(order);
            case PeerMessage.Moved(ListedMove move) -> {
                if (keeper != null) {
                    keeper.moved(move);
                }
            }
            case PeerMessage.Counted(
                    long version,
                    long term,
                    boolean isProven,
                    boolean hasAllKeepers,
                    byte[] begun,
                    List<Progress> held,
                    Optional<Boolean> isFolderAccepted,
                    Optional<Long> receipt,
                    Optional<List<Integer>> mayArrive,
                    Optional<Long> challenge) -> {
                boolean isNewDoubt = challenge.isPresent() && !challenge.equals(self.keepersChallenge());
                if (term != keepersTerm || isNewDoubt || unansweredCheckIns > 1) {
                    keepersTerm = term;
                    self.setKeepersEra(self.keepersEra() + 1);
                }
                self.setKeepersChallenge(challenge);
                self.setAllKeepersUp(hasAllKeepers);
                unansweredCheckIns = 0;
                isMapSilent = false;
                routes.heard(ClusterMetadata.KEEPERS, sender.node(), term);
                fetchIfNewer(sender, version);
                if (version <= self.metadata().version()) {
                    answeredMillis = loop.steadyMillis();
                    confirmedMillis = isProven ? answeredMillis : confirmedMillis;
                    self.setKnowsTokens(true);
                }
                // A newer metadata may place fewer kernels here, and the answer says nothing of the others.
                boolean isNews =
                        pasts.hear(isProven && version <= self.metadata().version(), begun, held);
                receipt.ifPresent(register::takeReceipt);
                peers.testify(register.testify(pasts.echoes()));
                isNews |= isFolderAccepted.map(folder::hear).orElse(false);
                isNews |= folder.allow(mayArrive.orElse(List.of()));
                if (isProven && version >= self.metadata().version()) {
                    isNews |= witnesses.keepersKnow(self.map().kernels().size());
                }
                if ((isProven && witnesses.keeperHas(version)) || isNews) {
                    listener.metadataChanged();
                }
                sweepIfCurrent(version);
            }
        }
    }

    /** Only an answer shows that this node is heard. A keeper also tells its version to a node that it does not hear. */
    private boolean isAnswer(int node, PeerMessage.OfMap message) {
        return message instanceof PeerMessage.Counted
                || (message instanceof PeerMessage.Here
                        && endsIsolation(node)
                        && !self.metadata().keepers().holders().contains(node));
    }

    public void echoed(int node) {
        if (endsIsolation(node)) {
            noteAnswer();
        }
    }

    private void noteAnswer() {
        heardMillis = loop.steadyMillis();
        isCutOff = false;
        self.setAlone(false);
    }

    private boolean isUnansweredFor(int rounds) {
        return loop.steadyMillis() - heardMillis > rounds * tuning.checkInMillis();
    }

    /** The map's leader counts too, wherever it is, since it has a majority. */
    private boolean endsIsolation(int node) {
        return node != self.id()
                && (self.id() == ClusterMap.NOBODY
                        || node >= self.map().nodes().size()
                        || !isInOwnRegion(self.map().node(node))
                        || !needsOtherRegions());
    }

    /** Whether every kernel needs another region to commit, so that a region loses nothing by refusing its clients while it is cut off. */
    private boolean needsOtherRegions() {
        return self.metadata().layout().spansRegions()
                && !self.map().members().stream().allMatch(this::isInOwnRegion);
    }

    private boolean isInOwnRegion(ClusterMap.Member node) {
        return node.region().equals(self.map().node(self.id()).region());
    }

    /** Whether several rounds of questions have had no answer that {@linkplain #endsIsolation counts}. Any thread may ask. */
    public boolean isCutOff() {
        return isCutOff;
    }

    /** Returns false if the check-in must go unanswered until what it shows has committed, since an answer replaces its echoes. */
    private boolean hearWitnesses(int node, PeerMessage.CheckIn checkIn, MapLeader keeper) {
        // Release 0.4.0 keeps no receipts. But if both the log and the map's file lacked the node, the folder is old.
        boolean hasNoReceipt =
                checkIn.testimony().filter(register::hasGivenReceipt).isEmpty();
        if (hasNoReceipt && node >= nodesAtStart && keeper.meetsStranger(node)) {
            List<Progress> echoes = checkIn.led().stream()
                    .filter(each -> each.kind() == Progress.Kind.ECHOED)
                    .toList();
            keeper.stopKernels(keeper.doubtedBy(echoes), this::checkIn);
        }
        List<Testimony> forgotten = Stream.concat(
                        checkIn.testimony().stream(), checkIn.hearsay().orElse(List.of()).stream())
                .filter(register::hasForgotten)
                .toList();
        for (Testimony said : forgotten) {
            keeper.stopKernels(keeper.doubtedBy(said), () -> {
                register.add(said);
                checkIn();
            });
        }
        if (forgotten.isEmpty()) {
            checkIn.testimony().ifPresent(register::add);
        }
        return forgotten.isEmpty();
    }

    @Override
    public void keep(Testimony testimony, Runnable then) {
        register.keepHearsay(testimony, then);
        refresh();
    }

    /** Another node has given the version of its metadata. */
    @Override
    public void peerHas(long version) {
        if (witnesses.peerHas(version)) {
            trustAgreedTokens();
            listener.metadataChanged();
        }
    }

    /** Takes a peer's copy of the metadata, if it is newer. One that shows that this release cannot serve ends the node. */
    @Override
    public void offered(byte[] bytes) {
        int clusterVersion = ClusterVersion.of(bytes);
        if (!Versions.OF_RELEASE.has(clusterVersion)) {
            // To a node that has a real metadata, an earlier version is only old news.
            if (clusterVersion > Versions.OF_RELEASE.newest() || !self.knowsTokens()) {
                self.cannotServe(ClusterVersion.explainLack(clusterVersion));
            }
            return;
        }
        ClusterMetadata metadata = ClusterMetadata.decode(bytes);
        if (!ClusterId.agree(self.fingerprint(), metadata.fingerprint())) {
            throw new MalformedException("a charter of another cluster");
        }
        if (ClusterId.mayBecome(self.fingerprint(), metadata.fingerprint())) {
            adopt(metadata);
        }
    }

    public void checkIn() {
        checkIn(pasts.needsProof() || holdsUnansweredKernel());
    }

    private void checkIn(boolean needsProof) {
        if (self.id() != ClusterMap.NOBODY && !isStopped) {
            var report = new PeerMessage.CheckIn(
                    pasts.reports(),
                    pasts.begun(),
                    pasts.filled(),
                    needsProof,
                    load,
                    listener.disk(),
                    tuning.kernels(),
                    folder.id(),
                    Optional.of(self.isPosting()),
                    register.testify(pasts.echoes()),
                    Optional.of(register.hearsay()));
            List<Integer> keepers = self.metadata().keepers().replicas();
            // A lone keeper that has lost its disk does not lead until a report shows that the cluster exists.
            if (!routes.send(ClusterMetadata.KEEPERS, report, true) && keepers.size() == 1) {
                channels.send(keepers.getFirst(), Lane.LINKS, report, true);
            }
        }
    }

    /** Whether the last check-in went unanswered. Any thread may ask. */
    public boolean isMapSilent() {
        return isMapSilent;
    }

    /** Checks in early, because something suggests that there is a newer metadata. */
    void refresh() {
        if (loop.steadyMillis() >= refreshAgainMillis) {
            refreshAgainMillis = loop.steadyMillis() + REPEAT_AFTER_MILLIS;
            checkIn(true);
        }
    }

    /** Whether a keeper that takes itself for the leader has just said that there is no newer metadata. */
    boolean isAnswered() {
        return answeredMillis > loop.steadyMillis() - CONFIRMED_FOR_MILLIS;
    }

    /** As {@link #isAnswered}, with a majority behind that keeper. */
    boolean isConfirmed() {
        return confirmedMillis > loop.steadyMillis() - CONFIRMED_FOR_MILLIS;
    }

    public void settled(ReplicaSet seat, long version) {
        routes.send(ClusterMetadata.KEEPERS, new PeerMessage.Settled(seat, version), true);
    }

    /** The list of moves lacks this one if the map has no leader now. */
    public void moved(ListedMove move) {
        LOG.info("Moved {}", Labels.printable(move.describe()));
        routes.send(ClusterMetadata.KEEPERS, new PeerMessage.Moved(move), true);
    }

    @Override
    public void order(int node, ShedOrder order) {
        channels.send(node, Lane.LINKS, new PeerMessage.Shed(order), true);
    }

    @Override
    public void publish(ClusterMetadata committed) {
        adopt(committed);
        channels.broadcast(new PeerMessage.Here(committed.version(), self.savedVersion() >= committed.version()));
    }

    @Override
    public void summon(int peer) {
        channels.send(peer, Lane.LINKS, channels.here(), true);
    }

    @Override
    public void askVersion(int peer) {
        summon(peer);
        channels.send(peer, Lane.LINKS, new PeerMessage.Ping(), true);
    }

    private void tick() {
        if (!isStopped) {
            loop.schedule(tuning.checkInMillis() * 1_000_000, () -> {
                tick();
                save();
            });
            if (unansweredCheckIns > 0) {
                isMapSilent = true;
                self.setAllKeepersUp(false);
                askPeers(unansweredCheckIns - 1);
                isCutOff = isUnansweredFor(CUT_OFF_AFTER_ROUNDS);
                if (isUnansweredFor(CUT_OFF_AFTER_ROUNDS - 1)
                        && self.id() != ClusterMap.NOBODY
                        && needsOtherRegions()) {
                    askDistantReplicas();
                }
                if (self.id() != ClusterMap.NOBODY
                        && !self.isAlone()
                        && loop.steadyMillis() - heardMillis > ALONE_AFTER_MILLIS) {
                    LOG.warn(
                            "Refusing clients: no other {} has answered for a minute",
                            needsOtherRegions() ? "region" : "node");
                    self.setAlone(true);
                    listener.metadataChanged();
                }
            }
            unansweredCheckIns++;
            folder.saveIfNew();
            lostRaise.askIfDue(loop.steadyMillis(), listener::raise);
            dismissNext();
            measureAndCheckIn();
        }
    }

    /** A removed node's old or empty folder may name no node to ask, so the map's leader calls on the removed nodes in turn. */
    private void dismissNext() {
        if (listener.mapLeader() == null || loop.steadyMillis() < dismissAgainMillis) {
            return;
        }
        dismissAgainMillis = loop.steadyMillis() + DISMISS_EVERY_MILLIS;
        var taken =
                self.map().members().stream().map(ClusterMap.Member::address).collect(Collectors.toSet());
        List<ClusterMap.Member> removed = self.map().nodes().stream()
                .filter(node -> node.standing() == ClusterMap.Standing.REMOVED && !taken.contains(node.address()))
                .toList();
        for (int i = 0; i < Math.min(DISMISSED_AT_ONCE, removed.size()); i++) {
            lastDismissed = (lastDismissed + 1) % removed.size();
            channels.dismiss(
                    removed.get(lastDismissed), register.testify(List.of()).map(Testimony::asDismissal));
        }
    }

    /** A loop that is held up must not make the whole node look dead, so the next check-in goes with the old report. */
    private void measureAndCheckIn() {
        if (isMeasuring) {
            checkIn();
            return;
        }
        isMeasuring = true;
        listener.measureLoad(report -> {
            isMeasuring = false;
            load = report;
            checkIn();
        });
    }

    /**
     * A revocation must spread by any path. Each round asks one node that each loop is already connected to, one of its own region, and one at a
     * distance of 1, 2, 4 and so on in the map, so that few connections are opened however long the keepers are away.
     */
    private void askPeers(int round) {
        int nodes = self.map().nodes().size();
        if (self.id() != ClusterMap.NOBODY && nodes > 1) {
            int distances = Integer.SIZE - Integer.numberOfLeadingZeros(nodes - 1);
            int peer = (self.id() + (1 << (round % distances))) % nodes;
            channels.send(peer, Lane.LINKS, new PeerMessage.Ping(), true);
            listener.pingPeers(round);
            String region = self.map().node(self.id()).region();
            List<ClusterMap.Member> near = self.map().members().stream()
                    .filter(node -> node.region().equals(region) && node.id() != self.id())
                    .toList();
            if (!near.isEmpty()) {
                channels.send(
                        near.get((self.id() + round) % near.size()).id(), Lane.LINKS, new PeerMessage.Ping(), true);
            }
        }
    }

    /** Those rounds can go to its own region, or to one that is down, for longer than a sound node may seem cut off. */
    private void askDistantReplicas() {
        self.map().kernels().stream()
                .filter(seat -> seat.replicas().contains(self.id()))
                .limit(1)
                .flatMap(seat -> seat.replicas().stream())
                .filter(this::endsIsolation)
                .forEach(node -> channels.send(node, Lane.LINKS, new PeerMessage.Echo(false), true));
    }

    private void countAgreement(int node, long version) {
        if (!self.knowsTokens()
                && version == self.metadata().version()
                && self.metadata().keepers().replicas().contains(node)) {
            agreeingKeepers.add(node);
            trustAgreedTokens();
        }
    }

    /** A cluster whose map has never had a leader must let a node's key in, to found it. A lone keeper first hears a peer. */
    private void trustAgreedTokens() {
        List<Integer> keepers = self.metadata().keepers().replicas();
        int agreeing = agreeingKeepers.size() + (keepers.contains(self.id()) ? 1 : 0);
        if (2 * agreeing > keepers.size() && mayFound(self.metadata(), ClusterMetadata.KEEPERS)) {
            self.setKnowsTokens(true);
        }
    }

    private void count(Sender sender, @Nullable MapLeader keeper, Optional<Long> receipt) {
        if (keeper == null) {
            sender.reply(listener.leaderOfMap());
            sender.reply(channels.here());
        } else {
            keeper.checkedIn(sender.node());
            answer(sender, keeper, false, receipt);
        }
    }

    private void answer(Sender sender, MapLeader keeper, boolean isProven, Optional<Long> receipt) {
        sender.reply(keeper.answer(sender.node(), listener.leaderOfMap().term(), isProven, receipt));
    }

    /** Many peers may tell of one version at once, and one copy is enough. */
    private void fetchIfNewer(Sender sender, long version) {
        long own = self.metadata().version();
        if (version > own && (version > fetchedVersion || loop.steadyMillis() >= fetchAgainMillis)) {
            fetchedVersion = version;
            fetchAgainMillis = loop.steadyMillis() + REPEAT_AFTER_MILLIS;
            sender.reply(new PeerMessage.FetchSteps(own));
        }
    }

    private void take(Sender sender, PeerMessage.CharterStep step) {
        ClusterMetadata own = self.metadata();
        if (step.from() == own.version()) {
            step.difference()
                    .applyTo(own.encode())
                    .ifPresentOrElse(this::offered, () -> sender.reply(new PeerMessage.Fetch(own.version())));
        } else {
            fetchIfNewer(sender, step.to());
        }
    }

    private void adopt(ClusterMetadata metadata) {
        if (metadata.version() <= self.metadata().version() || isStopped || !self.agreesWith(metadata)) {
            return;
        }
        boolean wasMember = self.id() != ClusterMap.NOBODY;
        if (wasMember && !metadata.lists(self.id(), self.name())) {
            // If the keeper dialled first, it has had no hello with this node's testimony.
            checkIn();
            listener.forgotten(
                    ("the map has lost the change that added %s, so this node stops. Keep its data folder, which has"
                                    + " what is left of its kernels. To use the machine again, start it on an empty folder and add it")
                            .formatted(self.name()));
            return;
        }
        if (metadata.clusterVersion() < self.clusterVersion()) {
            lostRaise.remember(this::save);
        }
        recent.add(self.metadata(), metadata);
        self.adopt(metadata);
        self.setKnowsTokens(true);
        LOG.info("Now at version {} of the cluster's map", metadata.version());
        save();
        if (!wasMember && self.id() != ClusterMap.NOBODY) {
            listener.joined();
        }
        listener.metadataChanged();
        if (self.wasRemoved()) {
            whenRemoved.run();
        } else if (!wasMember || pasts.needsProof() || holdsUnansweredKernel()) {
            checkIn();
        }
    }

    private void save() {
        ClusterMetadata metadata = self.metadata();
        if (isSaving
                || lostRaise.isSaving()
                || !self.knowsTokens()
                || (hasRoomyFile && metadata.version() == self.savedVersion())) {
            return;
        }
        isSaving = true;
        loop.offload(() -> storage.saveEvenIfFull(ClusterMetadata.FILE, metadata.encode()), failure -> {
            isSaving = false;
            warnIfFailed("save the cluster's map", failure);
            if (failure == null) {
                hasRoomyFile = true;
                self.saved(metadata.version());
                save();
            }
        });
    }

    /**
     * Deletes replicas that have moved away. It waits until the keepers confirm that this metadata is the latest, and it is
     * on disk: an older one might lack a replica that is needed, or bring a deleted one back empty.
     */
    private void sweepIfCurrent(long latestVersion) {
        if (latestVersion != self.metadata().version()
                || latestVersion != self.savedVersion()
                || latestVersion == sweptVersion) {
            return;
        }
        sweptVersion = latestVersion;
        List<Integer> groups = new ArrayList<>();
        loop.offload(() -> groups.addAll(storage.groups()), failure -> {
            warnIfFailed("list the replicas", failure);
            groups.forEach(listener::discard);
        });
    }

    private static void warnIfFailed(String action, @Nullable RuntimeException failure) {
        if (failure != null) {
            LOG.warn("Cannot {}: {}", action, failure.getMessage());
        }
    }
}
