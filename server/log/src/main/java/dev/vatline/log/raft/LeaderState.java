package dev.vatline.log.raft;

import dev.vatline.base.Encoder;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.SharedAppend;
import dev.vatline.log.raft.Message.TakeOver;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica's lead of one term: it appends entries, decides what has committed, and changes the members.
 *
 * <p>Members change one at a time, so any majority before a change meets any majority after it. A change takes effect
 * when it is appended. It must wait until the last one has committed, and so has an entry of this term: otherwise it
 * could compete with a change that an earlier leader left on another replica.
 *
 * <p>Followers can commit an entry that the leader has yet to sync, with one exception. Fay syncs it, says so, and restarts on
 * an old disk. Gus answers her rejoin check, and only then syncs it. If the leader now lost it too, it and Fay could elect a
 * log without it. So once a follower has restarted or answered such a check, the entries until then need the leader's copy,
 * or else commit with a later one.
 */
public final class LeaderState {
    /** The most entries that a leader should have uncommitted. */
    public static final int PENDING_ENTRIES = 512;

    private final int self;
    private final int term;
    private final Persistence disk;
    private final Log log;
    private final Peers peers;
    private final long firstIndex;
    private List<FollowerProgress> followers = List.of();
    private List<Integer> guests = List.of();
    private BiPredicate<Integer, Integer> areApart = (_, _) -> false;
    private long commitIndex;

    /** A follower may have forgotten what it said of the entries up to here. */
    private long doubtedIndex;

    private long neededAfter;
    private long newestMapVersion;
    private int lastEpoch;
    private boolean hasEnded;

    /** @param survivors those who elected this replica in place of a majority, or none */
    LeaderState(int self, Persistence disk, Peers peers, long commitIndex, List<Integer> survivors) {
        this.self = self;
        this.term = disk.hardState().term();
        this.disk = disk;
        this.log = disk.log();
        this.peers = peers;
        this.commitIndex = commitIndex;
        this.firstIndex = log.lastIndex() + 1;
        append(LogEntry.Kind.TERM, new byte[0]);
        if (!survivors.isEmpty()) {
            append(Members.survivors(firstIndex + 1, self, survivors));
        }
        refreshFollowers();
    }

    public int term() {
        return term;
    }

    /** The index of the term's own first entry. */
    public long firstIndex() {
        return firstIndex;
    }

    /** The other members and the guests, in order of their numbers. The list is replaced when they change. */
    public List<FollowerProgress> followers() {
        return followers;
    }

    public @Nullable FollowerProgress follower(int member) {
        for (FollowerProgress follower : followers) {
            if (follower.member() == member) {
                return follower;
            }
        }
        return null;
    }

    /** Of the maps that followers have heard of in this term. Of any majority, one has heard of the map that the last move followed. */
    public long newestMapVersion() {
        for (FollowerProgress follower : followers) {
            newestMapVersion = Math.max(newestMapVersion, follower.readiness().mapVersion());
        }
        return newestMapVersion;
    }

    /** Names replicas that are sent the log even while they are not members. */
    public void setGuests(List<Integer> replicas) {
        guests = replicas;
        refreshFollowers();
    }

    /** Says which members are in different regions. While one votes elsewhere, nothing commits in one region alone. */
    public void setApart(BiPredicate<Integer, Integer> members) {
        areApart = members;
    }

    /** Sets the index after which followers are told to keep their logs, for the sake of others that are behind. */
    public void setNeededAfter(long index) {
        neededAfter = index;
    }

    /** Appends a batch, or a part of one. It is sent when the caller says: see {@link FollowerProgress#sendEntries}. */
    public void propose(LogEntry.Kind kind, byte[] payload) {
        require(kind != LogEntry.Kind.TERM && kind != LogEntry.Kind.MEMBERS, "only batches can be proposed");
        append(kind, payload);
    }

    public boolean mayChangeMembers() {
        return commitIndex >= Math.max(firstIndex, log.members().index());
    }

    public void addLearner(int member) {
        require(!log.members().all().contains(member), "a learner must be new");
        change(log.members().withLearner(log.lastIndex() + 1, member));
    }

    /** Gives a learner a vote. It shares that of {@code inPlaceOf} until one of them leaves, unless that is nobody. */
    public void promote(int member, int inPlaceOf) {
        require(log.members().learners().contains(member), "only a learner can be promoted");
        require(inPlaceOf == Raft.NOBODY || log.members().voters().contains(inPlaceOf), "only a voter can be replaced");
        changeOrSeparate(member, log.members().withVoter(log.lastIndex() + 1, member, inPlaceOf));
    }

    /** Gives two learners their votes at once. The next change must be {@link #separateVotes}. */
    public void grow(List<Integer> learners) {
        require(log.members().learners().containsAll(learners), "only learners can be promoted");
        change(log.members().grownBy(log.lastIndex() + 1, learners));
    }

    public void separateVotes() {
        change(log.members().withSeparateVotes(log.lastIndex() + 1));
    }

    /** Marks the members as {@linkplain Members#isFixed fixed}, or lifts that mark. */
    public void fixVotes(boolean isFixed) {
        change(log.members().withFixedVotes(log.lastIndex() + 1, isFixed));
    }

    public void remove(int member) {
        require(member != self && log.members().all().contains(member), "only another member can be removed");
        changeOrSeparate(member, log.members().without(log.lastIndex() + 1, member));
    }

    /** Asks a voter to stand now, which it does if it has the whole log. This promises nothing, so it needs no sync. */
    public void handOverTo(int member) {
        peers.send(member, new TakeOver(term, log.last()));
    }

    /** What a majority has synced. This replica need not be among them. */
    public long commitIndex() {
        return commitIndex;
    }

    void tick() {
        followers.forEach(FollowerProgress::tick);
    }

    boolean hearsMajority(int silenceTicks) {
        return log.members().isMajority(member -> {
            FollowerProgress follower = follower(member);
            return follower == null || follower.silentTicks() < silenceTicks;
        });
    }

    void excuse(int member) {
        FollowerProgress follower = follower(member);
        if (follower != null) {
            follower.heard();
        }
    }

    void receive(int member, Appended appended) {
        FollowerProgress follower = follower(member);
        if (follower != null && appended.matchedIndex() <= log.lastIndex()) {
            if (appended.readiness().showsRestartSince(follower.readiness())) {
                doubtedIndex = log.lastIndex();
            }
            follower.receive(appended);
            advanceCommit();
        }
    }

    void receive(int member, Mismatch mismatch) {
        FollowerProgress follower = follower(member);
        if (follower != null) {
            follower.receive(mismatch);
        }
    }

    /**
     * Copies of an earlier term's entry prove nothing, so such entries commit only with one of this term. Likewise, new
     * members commit nothing before the entry that names them. A learner that has not heard of its vote cannot stand, so
     * its copies would be of no use if this replica's disk were lost.
     */
    void advanceCommit() {
        long index = Math.min(log.members().majorityIndex(this::syncedIndexOf), indexInTwoRegions());
        if (log.members().needsAll()) {
            for (int learner : log.members().learners()) {
                index = Math.min(index, syncedIndexOf(learner));
            }
        }
        index = index > doubtedIndex ? index : Math.min(index, disk.syncedIndex());
        if (index >= Math.max(firstIndex, log.members().index())) {
            commitIndex = Math.max(commitIndex, index);
        }
    }

    /** Nothing is appended or sent after this: the log may soon hold another leader's entries. */
    void end() {
        hasEnded = true;
    }

    /** Epochs are counted for the whole term, since a member can leave and return within it. */
    int nextEpoch() {
        return ++lastEpoch;
    }

    /** A lone voter leads before its term is synced, and must not show that term to others until it is. */
    void send(int member, int epoch, LogPosition previous, List<LogEntry> entries) {
        if (!hasEnded && disk.isHardStateSynced()) {
            peers.send(member, new Append(term, epoch, previous, commitIndex, neededAfter, entries));
        }
    }

    /** Sends entries to one follower, which passes them on to the other. */
    void sendShared(FollowerProgress carrier, int other, int otherEpoch, LogPosition previous, List<LogEntry> entries) {
        if (!hasEnded && disk.isHardStateSynced()) {
            Append append = new Append(term, carrier.epoch(), previous, commitIndex, neededAfter, entries);
            peers.send(carrier.member(), new SharedAppend(other, otherEpoch, append));
        }
    }

    /** Sends a follower a heartbeat through another of its region, if one keeps up. Its loss delays nothing. */
    void sendThroughNeighbour(FollowerProgress follower, int epoch) {
        for (FollowerProgress carrier : followers) {
            if (!carrier.equals(follower)
                    && !areApart.test(follower.member(), carrier.member())
                    && carrier.steadyTicks() > 0
                    && follower.steadyTicks() > 0) {
                long index = Math.max(log.base().index(), Math.min(carrier.syncedIndex(), follower.syncedIndex()));
                sendShared(carrier, follower.member(), epoch, log.position(index), List.of());
                return;
            }
        }
    }

    /** Another follower in the same distant region that can share this one's next packet, so that it crosses once. Only in a fixed group. */
    @Nullable
    FollowerProgress companionOf(FollowerProgress follower) {
        if (log.members().isFixed() && areApart.test(self, follower.member())) {
            for (FollowerProgress other : followers) {
                if (!other.equals(follower)
                        && !areApart.test(follower.member(), other.member())
                        && follower.isInStepWith(other)) {
                    return other;
                }
            }
        }
        return null;
    }

    /** How far two regions have the log. During a move, two of three voters can be in one. */
    private long indexInTwoRegions() {
        long index = 0;
        boolean hasVoter = false;
        for (FollowerProgress follower : followers) {
            if (areApart.test(self, follower.member())) {
                index = Math.max(index, Math.min(follower.syncedIndex(), indexApartFrom(follower.member())));
                hasVoter |= log.members().voters().contains(follower.member());
            }
        }
        return hasVoter ? index : Long.MAX_VALUE;
    }

    private long indexApartFrom(int member) {
        long index = disk.syncedIndex();
        for (FollowerProgress other : followers) {
            if (other.syncedIndex() > index && areApart.test(member, other.member())) {
                index = other.syncedIndex();
            }
        }
        return index;
    }

    private long syncedIndexOf(int member) {
        FollowerProgress follower = follower(member);
        return follower == null ? disk.syncedIndex() : follower.syncedIndex();
    }

    /**
     * Two that share a vote must get one each before any other voter comes or goes, or the majorities before and after
     * might not meet. That is then the change, and the caller asks for its own again.
     */
    private void changeOrSeparate(int member, Members next) {
        Members members = log.members();
        boolean mustSeparate = members.isGrowing()
                || (members.isBesideSharedVote(member) && !next.voters().equals(members.voters()));
        change(mustSeparate ? members.withSeparateVotes(next.index()) : next);
    }

    private void change(Members members) {
        require(mayChangeMembers(), "the last change of members, or this term's first entry, has not committed");
        require(
                !log.members().isGrowing() || members.equals(log.members().withSeparateVotes(members.index())),
                "a growing group must first lift that mark");
        append(members);
        refreshFollowers();
    }

    private void append(Members members) {
        append(LogEntry.Kind.MEMBERS, members.encode(new Encoder()).finish());
    }

    private void append(LogEntry.Kind kind, byte[] payload) {
        require(!hasEnded, "this replica no longer leads");
        disk.append(new LogEntry(log.lastIndex() + 1, term, kind, payload));
    }

    /**
     * A voter is not sent its own removal before a majority has that. It could then have the best log and yet be unable to
     * stand. It need not wait for the commit, which may need its copy in another region.
     */
    private void refreshFollowers() {
        TreeSet<Integer> replicas = new TreeSet<>(guests);
        if (log.members().majorityIndex(this::syncedIndexOf)
                < Math.max(firstIndex, log.members().index())) {
            replicas.removeAll(log.membersAt(commitIndex).voters());
        }
        replicas.addAll(log.members().all());
        replicas.remove(self);
        List<FollowerProgress> next = new ArrayList<>();
        for (int member : replicas) {
            FollowerProgress known = follower(member);
            next.add(known != null ? known : new FollowerProgress(member, this, log));
        }
        if (!next.equals(followers)) {
            followers = List.copyOf(next);
        }
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new IllegalStateException(rule);
        }
    }
}
