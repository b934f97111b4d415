package dev.vatline.node.map;

import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.auditlog.AuditedRequests;
import dev.vatline.node.auditlog.KeeperCopies;
import dev.vatline.node.auditlog.KeeperEntries;
import dev.vatline.node.balance.Decision;
import dev.vatline.node.balance.Measurements;
import dev.vatline.node.balance.Rests;
import dev.vatline.node.balance.Shift;
import dev.vatline.node.balance.VatBalancer;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.migration.Migrations;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.Progress;
import dev.vatline.node.peer.Testimony;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.Heir;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader of the keepers' group, and so the only author of new charters. None is published before it commits. */
public final class MapLeader {
    private static final Logger LOG = LoggerFactory.getLogger(MapLeader.class);
    private static final long PLAN_NANOS = 500_000_000;

    private static final int SUMMONS_PER_PLAN = 8;

    /** What a keeper does to the cluster. */
    public interface Outlet {
        void publish(ClusterMetadata committed);

        /** Calls on a node that has not checked in. It may be new, or know only keepers that have since left. */
        void summon(int node);

        /** Tells a node of this one's version, and asks for its own. */
        void askVersion(int node);

        void order(int node, ShedOrder order);
    }

    private final Leadership leadership;
    private final Loop loop;
    private final Self self;
    private final Outlet outlet;
    private final CheckIns roll;
    private final boolean widensMap;
    private final FolderDoubts folders;
    private final List<ReplicaSet> settled = new ArrayList<>();
    private final Measurements measurements = new Measurements();
    private final SavedRests savedRests;
    private final Rests rests;
    private final PlanningPace pace = new PlanningPace();
    private final VatBalancer vats = new VatBalancer(measurements);
    private final List<ListedMove> vatMoves = new ArrayList<>();
    private final MoveLog moveLog;
    private final KernelRecords records;
    private final Map<Integer, Runnable> unproven = new TreeMap<>();
    private final KeeperEntries auditLog;
    private final ListedChanges changes;
    private final SecondRegion secondRegion;
    private final LostVersions lost;
    private final DoubtedKernels doubts;
    private final FolderIds folderIds;
    private final Expulsions expulsions;
    private final Set<Integer> reporters = new HashSet<>();
    private final Set<Integer> strangers = new HashSet<>();
    private boolean mayBeOld = true;

    private ClusterMetadata latest;
    private int lastSummoned;
    private Loop.Timer timer;

    public MapLeader(
            Leadership leadership,
            Loop loop,
            Self self,
            long checkInMillis,
            long deadAfterMillis,
            boolean widensMap,
            Outlet outlet) {
        this.leadership = leadership;
        this.loop = loop;
        this.self = self;
        this.outlet = outlet;
        folderIds = new FolderIds(leadership);
        moveLog = new MoveLog(leadership.rows());
        savedRests = new SavedRests(leadership.rows(), loop);
        rests = savedRests.read();
        records = new KernelRecords(leadership);
        lost = new LostVersions(leadership.rows());
        auditLog = new KeeperEntries(leadership.rows());
        changes = new ListedChanges(leadership, self.id(), new KeeperCopies(leadership, self));
        byte[] saved = leadership.rows().get(ClusterMetadata.rowKey());
        ClusterMetadata committed = saved == null ? self.metadata() : Migrations.readCharter(saved);
        latest = committed;
        if (saved == null) {
            // With the first commit, so that the cluster keeps the metadata that it was founded with.
            leadership.rows().put(ClusterMetadata.rowKey(), committed.encode());
            committed.changes().forEach(auditLog::add);
        } else {
            changes.committed(committed);
        }
        folders = new FolderDoubts(committed.map(), records::hasBegun);
        roll = new CheckIns(loop.steadyMillis(), checkInMillis, deadAfterMillis, folders);
        doubts = new DoubtedKernels(
                leadership, loop, () -> latest.map(), kernel -> roll.setUndecided(kernel, loop.steadyMillis()));
        this.widensMap = widensMap;
        expulsions = new Expulsions(leadership.rows(), roll);
        secondRegion = new SecondRegion(leadership, roll, outlet);
        timer = loop.schedule(PLAN_NANOS, this::plan);
        // The last leader may have died between committing the metadata and telling anyone.
        loop.execute(() -> outlet.publish(committed));
    }

    /** The first row of a restored cluster's keepers. The old holders' sessions and keys come back, so their rights must too. */
    public static Rows.Row restoredRow(ClusterMetadata founding, ClusterMetadata old) {
        MetadataDraft draft = new MetadataDraft(founding);
        draft.callers = old.callers();
        draft.paused.addAll(old.paused());
        draft.historyDays = old.historyDays();
        draft.unclearNames.addAll(old.unclearNames());
        draft.clusterVersion = Math.max(founding.clusterVersion(), old.clusterVersion());
        draft.pastRights = old.holders().rights(draft.clusterVersion);
        return new Rows.Row(ClusterMetadata.rowKey(), draft.finish().encode());
    }

    public void checkedIn(int node) {
        roll.heard(node, loop.steadyMillis());
        if (mayBeAhead(node)) {
            outlet.askVersion(node);
        }
    }

    public void heardVersion(int node, long version, boolean isSaved) {
        lost.heard(node, version);
        secondRegion.heard(latest, node, version, isSaved, loop.steadyMillis());
    }

    /** Takes the kernels that its own node knows to have begun, which it must have before it answers any other. */
    void remind(byte[] begun) {
        if (records.lacksAny(begun)) {
            lost.suspect();
            doubts.doubtAll();
            records.presumeBegun(latest.map().kernels().size());
            records.add(List.of(), begun);
            if (records.isNew()) {
                latest.keepers().replicas().forEach(folderIds::lose);
            }
        }
    }

    /**
     * Takes this leader's term.
     *
     * @param isFirst whether this process has known no earlier leader, so that every keeper may have started on an old folder
     */
    public void elected(int term, boolean isFirst) {
        doubts.elected(term, records.isNew());
        mayBeOld = isFirst;
        lost.elected(term, isFirst && !records.isNew());
        // A group that has been overridden at some time, and has no records, may have lost them.
        if (records.isNew() && Replica.isOverrideBetween(0, term)) {
            records.presumeBegun(latest.map().kernels().size());
        }
    }

    /** Whether the only keeper's log lacked the change that added a node. It is true once for each such node. */
    boolean meetsStranger(int node) {
        catchUp();
        return strangers.remove(node);
    }

    /** The kernels that a forgotten witness puts in doubt. One of 0.4.0 saves no echoes, and a former keeper has none. */
    List<Progress> doubtedBy(List<Progress> echoes) {
        return echoes.isEmpty() ? progressOf(seat -> seat.holders().contains(self.id())) : echoes;
    }

    /** A removed keeper's whole map is a false one. */
    List<Progress> doubtedBy(Testimony said) {
        return said.isDismissal() ? progressOf(_ -> true) : doubtedBy(said.echoes());
    }

    private List<Progress> progressOf(Predicate<ReplicaSet> isWanted) {
        return latest.map().liveKernels().stream()
                .filter(isWanted)
                .map(seat -> Objects.requireNonNullElse(
                        records.progress(seat.kernel()), new Progress(seat.kernel(), Progress.Kind.ECHOED, 0, 0)))
                .toList();
    }

    /** Stops the kernels of which a witness saw commits that this folder has lost, wherever they are now. Runs {@code then} once that has committed. */
    void stopKernels(List<Progress> echoes, Runnable then) {
        catchUp();
        records.add(
                echoes.stream()
                        .filter(echo -> latest.seat(echo.kernel()) != null)
                        .map(Progress::outOfReach)
                        .toList(),
                new byte[0]);
        leadership.commit(then);
    }

    void reported(int node, PeerMessage.CheckIn checkIn) {
        measurements.add(node, checkIn.load());
        measurements.add(node, checkIn.disk());
        roll.hasRoom(node, checkIn.roomForKernels());
        catchUp();
        remind(checkIn.begun());
        records.add(checkIn.led(), checkIn.begun());
        checkIn.led().forEach(report -> roll.led(report, loop.steadyMillis()));
        folders.compare(node, latest.map(), checkIn.led(), BitSet.valueOf(checkIn.filled()));
        reporters.add(node);
        folderIds.show(node, checkIn.folder());
        roll.setPosting(node, checkIn.isPosting().orElse(false));
        roll.setNewFolder(node, folderIds.isNew(node));
    }

    /** See {@link FolderIds}. */
    public List<Integer> nodesOnNewFolders() {
        return latest.map().members().stream()
                .map(Member::id)
                .filter(roll::hasNewFolder)
                .toList();
    }

    /** Runs {@code then} once all that has been reported has committed, and nobody can know of a kernel that this leader does not. */
    void prove(int node, Runnable then) {
        unproven.put(node, then);
        proveIfPossible();
    }

    PeerMessage.Counted answer(int node, long term, boolean isProven, Optional<Long> register) {
        List<Progress> held = new ArrayList<>();
        boolean holdsDoubted = false;
        for (ReplicaSet seat : latest.map().kernels()) {
            boolean isHeld = seat.replicas().contains(node) || seat.leaving().contains(node);
            holdsDoubted |= isHeld && doubts.contains(seat.kernel());
            boolean needsWitness = isAlone() && seat.replicas().contains(self.id());
            Progress progress = isHeld || needsWitness ? records.progress(seat.kernel()) : null;
            if (progress != null) {
                held.add(isHeld ? progress.as(Progress.Kind.COMMITTED) : progress.echo());
            }
        }
        boolean hasAllKeepers = latest.keepers().replicas().stream().allMatch(roll::isPresent);
        return new PeerMessage.Counted(
                self.metadata().version(),
                term,
                isProven,
                hasAllKeepers,
                records.begun(),
                held,
                reporters.contains(node) ? Optional.of(!roll.hasNewFolder(node)) : Optional.empty(),
                register,
                roll.hasNewFolder(node) ? Optional.of(wholeMovesOpenTo(node)) : Optional.empty(),
                holdsDoubted ? Optional.of(doubts.challenge()) : Optional.empty());
    }

    /** Those whose other targets are mostly known to be on their own folders. One that this leader has not heard may not be. */
    private List<Integer> wholeMovesOpenTo(int node) {
        return latest.map().kernels().stream()
                .filter(seat -> seat.replicas().contains(node)
                        && seat.leaving().size() >= seat.replicas().size())
                .filter(seat -> 2
                                * seat.replicas().stream()
                                        .filter(each -> reporters.contains(each) && !roll.hasNewFolder(each))
                                        .count()
                        > seat.replicas().size())
                .map(ReplicaSet::kernel)
                .toList();
    }

    /** Lists vats that a kernel has given to another. */
    public void moved(ListedMove move) {
        if (vatMoves.size() < MoveLog.MOST_MOVES) {
            vatMoves.add(move);
        }
    }

    /** The latest, newest first. */
    public List<ListedMove> moves() {
        return moveLog.moves();
    }

    /**
     * A group's leader says that its members are now those of {@code seat}, so the ones that were leaving may go. Under an
     * older version it may mean an earlier move that looked the same. The leader repeats it under the new one.
     */
    public void settled(ReplicaSet seat, long version) {
        if (version == latest.version() && seat.equals(latest.seat(seat.kernel())) && !settled.contains(seat)) {
            settled.add(seat);
        }
    }

    /** Gives the newest metadata, once a majority has shown that no other keeper had a newer one. */
    public void confirm(Consumer<ClusterMetadata> then) {
        ClusterMetadata newest = latest;
        leadership.confirm(() -> then.accept(newest));
    }

    /** Whether it has led for long enough to judge an amendment. */
    public boolean canJudge(MetadataChange amendment) {
        refresh();
        if (awaitsCopies()) {
            return false;
        }
        return switch (amendment) {
            case MetadataChange.Drain _,
                    MetadataChange.Replace _,
                    MetadataChange.Abandon _,
                    MetadataChange.Place _,
                    MetadataChange.Replicate _,
                    MetadataChange.Retire _,
                    MetadataChange.Accept _ -> roll.isComplete(latest.map());
            case MetadataChange.Add _,
                    MetadataChange.Limit _,
                    MetadataChange.Callers _,
                    MetadataChange.Pause _,
                    MetadataChange.Retain _,
                    MetadataChange.Expel _,
                    MetadataChange.Raise _,
                    MetadataChange.Zone _,
                    MetadataChange.Found _,
                    MetadataChange.Rekey _,
                    MetadataChange.Issue _,
                    MetadataChange.Widen _,
                    MetadataChange.Rate _,
                    MetadataChange.Revoke _,
                    MetadataChange.Repaired _,
                    MetadataChange.Keep _,
                    MetadataChange.Emptied _ -> true;
        };
    }

    /** Gives an objection, or says that it is done once the amendment has committed and would outlive any one region. */
    public void amend(String who, MetadataChange amendment, List<Denial> denials, Consumer<AdminReply> then) {
        refresh();
        boolean keepsUnsureCalls = amendment instanceof MetadataChange.Abandon abandon
                && abandon.keepsUnsureCalls().orElse(false);
        if (keepsUnsureCalls) {
            roll.forgetUndecided();
        }
        try {
            ClusterMetadata next = Amender.amend(latest, amendment, roll, measurements);
            if (hasAdministrator(latest, denials) && !hasAdministrator(next, denials)) {
                throw new Amender.Objection("every other token that can administer and never expires was revoked"
                        + " without the map: create another first");
            }
            if (keepsUnsureCalls
                    || (amendment instanceof MetadataChange.Accept accept && roll.hasNewFolder(idOf(accept.name())))) {
                // Only its entry in the audit log is part of the metadata.
                next = next.withVersion(latest.version() + 1);
            }
            // An earlier attempt may have made the change, and its asker must not be told that it was held back.
            boolean isNew = next.version() > latest.version();
            if (isNew && secondRegion.holdsBack(latest, amendment, loop.steadyMillis())) {
                then.accept(new AdminReply.Unavailable(
                        "no node outside %s answers, and a change that only that region had could be lost with it. If the others are gone for good, see `vatline abandon --help`, or drain them if they hold no kernel"
                                .formatted(latest.mainRegion())));
                return;
            }
            if (isNew) {
                requireRoomInLog(who, amendment);
            }
            if (isNew && changes.holdsBack(latest, amendment)) {
                then.accept(new AdminReply.Unavailable(ListedChanges.FULL));
                return;
            }
            if (amendment instanceof MetadataChange.Accept accept && !acceptFolder(accept)) {
                then.accept(
                        new AdminReply.Unavailable(
                                accept.name()
                                        + " has not shown its data folder to the map. Start it, let it reach the map's leader, and repeat this"));
                return;
            }
            if (amendment instanceof MetadataChange.Expel(int group, List<String> names)) {
                names.forEach(name -> expulsions.add(idOf(name), group));
            }
            if (keepsUnsureCalls) {
                doubts.waive(next.map().heirs().stream().map(Heir::abandoned).toList());
            }
            ClusterMetadata listed = isNew ? revokeDenied(list(next, who, amendment), denials) : next;
            commit(listed, committed -> then.accept(confirmation(committed, amendment)));
        } catch (Amender.Objection objection) {
            then.accept(new AdminReply.Refused(String.valueOf(objection.getMessage())));
        }
    }

    /** A revocation needs none, and nor does a new administrator, who is the way out. A node's own changes are few. */
    private void requireRoomInLog(String who, MetadataChange amendment) throws Amender.Objection {
        AuditEntry entry = KeeperEntries.entryOf(loop.wallMillis(), who, amendment);
        boolean isExempt = switch (amendment) {
            case MetadataChange.Revoke _, MetadataChange.Emptied _ -> true;
            case MetadataChange.Issue(Token token) ->
                token.grant().administer()
                        && latest.holders().rightsOf(token.grant().holder()) == null;
            default -> false;
        };
        if (!isExempt && !auditLog.hasRoomFor(entry)) {
            throw new Amender.Objection(AuditRetention.fullness(entry.action()));
        }
    }

    private boolean hasAdministrator(ClusterMetadata metadata, List<Denial> denials) {
        List<String> senders = latest.tokens().stream().map(Token::digest).toList();
        return metadata.tokens().stream()
                .filter(Token::administersForEver)
                .anyMatch(token -> denials.stream()
                        .noneMatch(denial ->
                                denial.digest().equals(token.digest()) && senders.contains(denial.byDigest())));
    }

    /** Only a denial whose sender is still in the latest metadata is known to be older than that sender's revocation. */
    private ClusterMetadata revokeDenied(ClusterMetadata draft, List<Denial> denials) {
        Map<String, Token> tokens = new HashMap<>();
        latest.tokens().forEach(token -> tokens.put(token.digest(), token));
        ClusterMetadata next = draft;
        for (Denial denial : denials) {
            Token denied = tokens.get(denial.digest());
            Token sender = tokens.get(denial.byDigest());
            if (denied != null && sender != null && next.tokens().contains(denied)) {
                var revocation = new MetadataChange.Revoke(denied.name());
                try {
                    next = list(
                            Amender.amend(next, revocation, roll, measurements),
                            sender.grant().holder(),
                            revocation);
                } catch (Amender.Objection objection) {
                    LOG.warn("A revocation that was made without the map is void: {}", objection.getMessage());
                }
            }
        }
        return next;
    }

    private boolean acceptFolder(MetadataChange.Accept accept) {
        int node = idOf(accept.name());
        boolean isShown = roll.isPresent(node) && folderIds.hasShown(node, accept.folder());
        if (isShown) {
            if (folderIds.isNew(node)) {
                expulsions.pardon(node);
            }
            folderIds.accept(node);
            roll.setNewFolder(node, false);
        }
        return isShown;
    }

    private int idOf(String member) {
        return Objects.requireNonNull(latest.map().named(member)).id();
    }

    /** Adds to the audit log, and answers once that has committed. Only a collection that has yet to be made can be refused. */
    public void keep(AuditEntry entry, Consumer<AdminReply> then) {
        if (AuditedRequests.isAskedFirst(entry) && !auditLog.hasRoomFor(entry)) {
            then.accept(new AdminReply.Refused(AuditRetention.fullness(entry.action())));
            return;
        }
        auditLog.add(entry);
        leadership.commit(() -> then.accept(new AdminReply.Done()));
    }

    /** Gives a page of the audit log, once a majority has shown that this leader has all of it. */
    public void readEntries(AdminRequest.ReadEntries from, Consumer<AdminReply> then) {
        refresh();
        AdminReply page = auditLog.read(from);
        leadership.confirm(() -> then.accept(page));
    }

    public DoubtedKernels doubts() {
        return doubts;
    }

    public KeeperCopies copies() {
        return new KeeperCopies(leadership, self);
    }

    public void stop() {
        timer.cancel();
    }

    /** Adds a change to the audit log, and to the metadata that makes it. */
    private ClusterMetadata list(ClusterMetadata next, String who, MetadataChange amendment) {
        ClusterMetadata listed = changes.add(latest, next, who, amendment, loop.wallMillis());
        auditLog.add(listed.changes().getLast());
        return listed;
    }

    private AdminReply confirmation(ClusterMetadata committed, MetadataChange amendment) {
        return secondRegion.lacks(committed, amendment, loop.steadyMillis())
                ? new AdminReply.Unavailable(
                        "the change is in force in %s, but no node elsewhere has confirmed it. Until one has it, it could be lost with that region"
                                .formatted(committed.mainRegion()))
                : new AdminReply.Done();
    }

    /**
     * An earlier release's first map had the first token, and may be stored nowhere. The first map of this release has none, so a
     * cluster that never changed its map gets a second one with that token. Empty folders elect no leader that could do this.
     * That map would outrank one in which the token is revoked, so it waits for absent nodes too, unless nobody could connect meanwhile.
     */
    private void keepOldFirstToken() {
        String digest = self.oldDigest();
        if (digest == null || (latest.version() > 1 && !latest.tokens().isEmpty())) {
            return;
        }
        if (self.metadata().tokens().isEmpty()
                || latest.map().members().stream().noneMatch(node -> mayBeAhead(node.id()))) {
            MetadataDraft draft = new MetadataDraft(latest);
            if (draft.tokens.isEmpty()) {
                draft.tokens.add(Founding.firstToken(digest));
            }
            commit(draft.finish().withVersion(latest.version() + 1), _ -> {});
        }
    }

    private void plan() {
        timer = loop.schedule(PLAN_NANOS, this::plan);
        refresh();
        summonAbsent();
        records.commit();
        doubts.review();
        proveIfPossible();
        if (leadership.isBacklogged() || !roll.isComplete(latest.map()) || awaitsCopies()) {
            return;
        }
        keepOldFirstToken();
        if (!pace.takeTurn(latest.map(), loop.steadyMillis()) && settled.isEmpty() && vatMoves.isEmpty()) {
            return;
        }
        MetadataDraft draft = new MetadataDraft(latest);

        for (ReplicaSet seat : settled) {
            if (seat.equals(latest.seat(seat.kernel()))
                    && new Retreats(draft, roll).of(seat).isEmpty()) {
                draft.put(new ReplicaSet(seat.kernel(), seat.region(), seat.replicas(), List.of()));
            }
        }
        settled.clear();
        for (ShedOrder order : Planner.shed(draft, roll, measurements, rests, vats)) {
            outlet.order(latest.map().kernel(order.kernel()).replicas().getFirst(), order);
        }
        if (widensMap) {
            Planner.resizeKeepers(draft, roll);
        }
        List<ListedMove> moves = Planner.step(draft, roll, measurements, rests).stream()
                .map(this::describe)
                .toList();
        moves.forEach(move -> LOG.info("Moving {}", move.describe()));
        moveLog.add(vatMoves);
        moveLog.add(moves);
        if (!moves.isEmpty()) {
            savedRests.put(rests, latest.clusterVersion());
        }
        ClusterMetadata next = draft.finish();
        if (next.version() > latest.version()) {
            commit(next, _ -> {});
        } else if (!vatMoves.isEmpty()) {
            leadership.commit(() -> {});
        }
        vatMoves.clear();
    }

    private void proveIfPossible() {
        if (unproven.isEmpty()) {
            return;
        }
        boolean isComplete = roll.isComplete(self.map());
        List<Integer> nodes = unproven.keySet().stream()
                .filter(node ->
                        (isAlone() && node == self.id() && mayBeOld) ? isReminded() : isComplete || !records.isNew())
                .toList();
        List<Runnable> waiting =
                nodes.stream().map(unproven::get).filter(Objects::nonNull).toList();
        nodes.forEach(unproven::remove);
        if (!waiting.isEmpty()) {
            leadership.confirm(() -> waiting.forEach(Runnable::run));
        }
    }

    /** Whether every other node has checked in from its own folder. Any one of them may be the only one that was up during the last commits. */
    private boolean isReminded() {
        return self.map().members().stream()
                .map(Member::id)
                .allMatch(node -> node == self.id() || (reporters.contains(node) && !folderIds.isUnknown(node)));
    }

    /** The only keeper's records go back in time together with its own node's kernels, so the other nodes must remind it. */
    private boolean isAlone() {
        return latest.keepers().replicas().size() == 1;
    }

    private ListedMove describe(Decision decision) {
        Shift shift = decision.shift();
        return new ListedMove(
                loop.wallMillis(),
                shift.kind(),
                ClusterMetadata.show(shift.seat().kernel()),
                latest.map().node(shift.from()).name(),
                latest.map().node(shift.to()).name(),
                decision.reason());
    }

    private void summonAbsent() {
        List<Member> nodes = self.map().nodes();
        int summoned = 0;
        for (int i = 0; i < nodes.size() && summoned < SUMMONS_PER_PLAN; i++) {
            lastSummoned = (lastSummoned + 1) % nodes.size();
            if (nodes.get(lastSummoned).standing() != Standing.REMOVED && !roll.isPresent(lastSummoned)) {
                outlet.summon(lastSummoned);
                summoned++;
            }
        }
    }

    private void catchUp() {
        // Only after an override, or a lone keeper's loss of its disk, is the log behind the copy that its node has
        // heard of.
        if (self.metadata().version() > latest.version()) {
            if (isAlone() && !records.isNew()) {
                IntStream.range(latest.map().nodes().size(), self.map().nodes().size())
                        .forEach(strangers::add);
            }
            latest = self.metadata();
            lost.suspect();
            doubts.doubtAll();
            latest.changes().forEach(auditLog::add);
            records.presumeBegun(latest.map().kernels().size());
        }
    }

    private void refresh() {
        catchUp();
        roll.heard(self.id(), loop.steadyMillis());
        roll.advance(latest.map(), loop.steadyMillis());
    }

    /** Whether a node that is up may have a lost version, which the next change would outrank. */
    private boolean awaitsCopies() {
        return lost.areSuspected()
                && (!roll.isComplete(latest.map())
                        || latest.map().members().stream()
                                .anyMatch(node -> roll.isPresent(node.id()) && mayBeAhead(node.id())));
    }

    private boolean mayBeAhead(int node) {
        return node != self.id() && lost.mayBeOn(node, latest);
    }

    private void commit(ClusterMetadata draft, Consumer<ClusterMetadata> then) {
        ClusterMetadata next = lost.outrank(draft, loop.wallMillis());
        latest = next;
        leadership.rows().put(ClusterMetadata.rowKey(), next.encode());
        leadership.commit(() -> {
            changes.committed(next);
            doubts.review();
            outlet.publish(next);
            then.accept(next);
        });
    }
}
