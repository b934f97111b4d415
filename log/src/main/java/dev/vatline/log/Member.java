package dev.vatline.log;

import dev.vatline.log.feed.Feed;
import dev.vatline.log.feed.SnapshotReceiver;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Candidacy;
import dev.vatline.log.raft.Consensus;
import dev.vatline.log.raft.Following;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Ask;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.SnapshotPart;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.raft.Pledge;
import dev.vatline.log.raft.Position;
import dev.vatline.log.rejoin.RejoinCheck;
import dev.vatline.log.rejoin.VoteFloor;
import dev.vatline.log.store.Applier;
import dev.vatline.log.store.Mark;
import dev.vatline.log.store.Scrub;
import dev.vatline.log.store.Store;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A replica that has passed the gate and takes part in its group. Every event ends in {@link #advance}. */
final class Member {

    /** How many times the usual length of log is kept for a follower that is being brought up to date. */
    private static final int CATCH_UP_FACTOR = 64;

    private static final long STRAGGLER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Context context;
    private final Scope scope;

    private final VoteFloor floor;

    private final LogWriter writer;
    private final Log log;
    private final Store store;
    private final Applier applier;
    private final Scrub scrub;
    private final Consensus consensus;
    private final Following following;
    private final SnapshotReceiver snapshots;
    private final Candidacy candidacy;
    private @Nullable Term term;

    private long earlierCommits;
    private int knownLeader = Replica.NOBODY;
    private int knownTerm;
    private boolean isApplyScheduled;

    /**
     * Takes over files that have been adopted.
     *
     * @param installer restarts the replica on a snapshot
     */
    Member(Context context, Scope scope, Recovery recovery, VoteFloor floor, BiConsumer<Long, Mark> installer) {
        this.context = context;
        this.scope = scope;

        this.floor = floor;

        long generation = recovery.generation();

        writer = new LogWriter(scope, recovery.files(), context.tuning(), context.random(), this::advance);
        log = writer.log();
        store = new Store(
                scope,
                recovery.checkpoint(),
                recovery.mark(),
                () -> recovery.openCheckpoint(generation),
                context.tuning(),
                context.random(),
                this::advance);
        applier = new Applier(log, store);
        scrub = new Scrub(scope, store);
        candidacy = new Candidacy(context.self(), scope, writer, floor, context.peers(), context.wishes());
        consensus = new Consensus(context.identity(), scope, writer, context.random(), candidacy);
        following = new Following(consensus, writer, store, floor, context.peers(), this::canLead);
        snapshots = new SnapshotReceiver(scope, context.peers(), new Generations(recovery, consensus, installer));
    }

    void start() {
        // Before the first poll goes out, since that tells the other founders that this one has joined.
        noteIfRepaired();
        consensus.start();
        advance();
    }

    int leader() {
        return consensus.leader();
    }

    Pledge pledge() {
        return writer.pledge();
    }

    Position synced() {
        return log.position(writer.syncedIndex());
    }

    boolean isAlone() {
        return term != null
                && log.members().all().size() == 1
                && context.wishes().members().size() <= 1;
    }

    void receive(int member, Message message) {
        // A leader with no other member has no successor. It or the sender is an old copy, and the gate tells which.
        if (term != null && log.members().all().size() == 1 && !(message instanceof Ask)) {
            return;
        }
        switch (message) {
            case Append append -> following.receive(member, append);
            case Appended appended when term != null -> term.receive(member, appended);
            case Mismatch mismatch when term != null -> term.receive(member, mismatch);
            case SnapshotProgress progress when term != null -> term.receive(member, progress);
            case SnapshotPart part when part.term() == consensus.term() -> snapshots.receive(member, part);

            case Election election -> consensus.receive(member, election);
            case Ask ask -> {
                Answer answer = answer(ask.nonce());
                writer.afterSync(() -> context.peers().send(member, answer));
            }
            case Answer answer -> floor.receive(member, answer);
            case Appended _, Mismatch _, SnapshotProgress _, SnapshotPart _ -> {}
        }
        advance();
    }

    void tick() {
        consensus.tick();
        advance();
        if (scope.hasEnded()) {
            return;
        }
        following.tick();
        snapshots.tick(consensus.term());
        store.tick();
        scrub.tick();
        floor.tick(isStranded(), this::newGate, context.wishes());
        if (term != null) {
            term.tick();
        }
        trim();
        writer.sealIfIdle(TimeUnit.SECONDS.toNanos(1));
        advance();
    }

    /** Gives up on the leader, unless it is heard from once its last packets have had time to arrive. */
    void suspectLeader() {
        int suspect = leader();
        scope.schedule(STRAGGLER_NANOS, () -> {
            if (leader() == suspect) {
                consensus.suspectLeader();
            }
        });
    }

    /** Acts on a new wish at once, and returns whether that began a handover. */
    boolean steer() {
        scope.run(() -> {
            if (term != null) {
                term.steer();
                advance();
            }
        });
        return term != null && term.isHandingOver();
    }

    /** Ends any leadership. The scope has ended already. */
    void stop() {
        boolean wasLeading = term != null && term.isLeading();
        endTerm();
        if (wasLeading) {
            context.listener().deposed();
        }
        announce(Replica.NOBODY);
    }

    ReplicaStatus status() {
        if (awaitsFounders()) {
            List<Integer> absent = candidacy.absentFounders();
            String problem = "the group is new, and its first election waits for members " + absent
                    + ". Overriding the gate starts it without them.";
            return ReplicaStatus.waiting(problem, absent, 0);
        }
        Members members = log.membersAt(writer.commitIndex());
        boolean isWhole = !floor.isFarAbove(log.lastIndex())
                && !floor.isAbove(synced())
                && members.voters().contains(context.self());
        ReplicaStatus.Role follower = isWhole && !pledge().isImpaired() && writer.isPledgeSynced()
                ? ReplicaStatus.Role.FOLLOWER
                : ReplicaStatus.Role.CATCHING_UP;
        return new ReplicaStatus(
                term != null && term.isLeading() ? ReplicaStatus.Role.LEADER : follower,
                isStranded() ? "its peers had entries that it lacks, and no leader is supplying them" : "",
                List.of(),
                consensus.term(),
                consensus.leader(),
                log.lastIndex(),
                writer.commitIndex(),
                store.checkpointIndex(),
                members.voters(),
                members.learners(),
                term == null ? List.of() : term.followers(),
                writer.bytes(),
                earlierCommits + (term == null ? 0 : term.commits()),
                writer.syncs());
    }

    /** Whether it is waiting for entries that only an absent peer has. */
    boolean isStranded() {
        return floor.isAbove(synced()) && consensus.leader() == Replica.NOBODY;
    }

    boolean awaitsFounders() {
        return consensus.leader() == Replica.NOBODY
                && !candidacy.absentFounders().isEmpty();
    }

    private void advance() {
        if (scope.hasEnded()) {
            return;
        }
        changeTerm();
        writer.committed(consensus.commitIndex());
        noteIfRepaired();
        if (term == null) {
            // The sync is what the leader waits for, so it runs while earlier entries are applied.
            writer.flush();
        }
        if (term == null || !term.isLeading()) {
            apply();
        }
        store.committed(writer.commitIndex());
        if (term != null) {
            term.advance();
        } else {
            following.answer();
            writer.evictThrough(applier.appliedIndex());
        }
    }

    private void noteIfRepaired() {
        if (pledge().isImpaired() && !floor.isAbove(synced())) {
            writer.setPledge(pledge().impaired(false));
        }
    }

    private void changeTerm() {
        boolean isElected = consensus.leader() == context.self();
        if (term != null && (!isElected || term.number() != consensus.term())) {
            boolean wasLeading = term.isLeading();
            endTerm();
            if (wasLeading) {
                applier.rollBack();
                context.listener().deposed();
            }
        }
        if (term == null && isElected) {
            Feed.Source source =
                    new Feed.Source(scope, writer, store, context.peers(), context.tuning(), consensus.term());
            term = new Term(context.self(), context.wishes(), source, consensus);
        }
        announce(consensus.leader());
    }

    private void endTerm() {
        if (term != null) {
            earlierCommits += term.commits();
            term.end();
            term = null;
        }
    }

    private void announce(int leader) {
        if (leader != knownLeader || (leader != Replica.NOBODY && consensus.term() != knownTerm)) {
            knownLeader = leader;
            knownTerm = consensus.term();
            context.listener().leaderChanged(leader, knownTerm);
        }
    }

    /** Every event applies a slice, so that entries are applied at least as fast as they arrive. */
    private void apply() {
        boolean hasMore = applier.apply(writer.commitIndex());
        if (hasMore && !isApplyScheduled) {
            isApplyScheduled = true;
            scope.execute(() -> {
                isApplyScheduled = false;
                advance();
            });
        } else if (!hasMore && term != null && applier.seenIndex() >= term.firstIndex() && !store.isFull()) {
            context.listener().lead(term.lead());
        }
    }

    private void trim() {
        long checkpointIndex = store.checkpointIndex();
        long retainedBytes = context.tuning().retainedBytes();
        long neededAfter = Math.min(checkpointIndex, term == null ? following.neededAfter() : term.neededAfter());
        boolean isAnyBehind = term == null ? log.members().all().size() > 1 : !term.areAllSteady();
        writer.trim(neededAfter, !isAnyBehind ? 0 : term == null ? retainedBytes / 4 : retainedBytes);
        writer.trim(checkpointIndex, retainedBytes * CATCH_UP_FACTOR);
    }

    private RejoinCheck newGate() {
        return new RejoinCheck(context.self(), answer(context.random().nextLong()), context.peers());
    }

    private Answer answer(long nonce) {
        return new Answer(
                nonce,
                consensus.term(),
                log.last(),
                log.position(writer.commitIndex()),
                term != null && term.isLeading(),
                pledge().isImpaired(),
                false,
                log.members(),
                log.membersAt(writer.commitIndex()).voters());
    }

    private boolean canLead() {
        return candidacy.mayStand() && !isApplyScheduled && !store.isFull();
    }
}
