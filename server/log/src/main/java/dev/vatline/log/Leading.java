package dev.vatline.log;

import dev.vatline.base.Encoder;
import dev.vatline.base.RowFetcher;
import dev.vatline.base.Rows;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.feed.FollowerFeed;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.FollowerProgress;
import dev.vatline.log.raft.LeaderState;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.release.ReleaseSender;
import dev.vatline.log.store.BatchWriter;
import dev.vatline.log.store.CutMark;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.FinalBatches;
import dev.vatline.log.store.InheritedBatches;
import dev.vatline.log.store.ReplacedRows;
import dev.vatline.log.store.ReplicaRows;
import dev.vatline.log.store.View;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's leadership. Writes go straight into the store and into the next batch, and the store is rolled back when
 * the leadership ends.
 */
final class Leading implements Leadership, TentativeBatches, Rows {
    private static final int BACKLOG_PARTS = 32;

    /** Deleting a row that never exists makes a batch that changes nothing. */
    private static final byte[] UNUSED_KEY = {(byte) ReplicaRows.OWN_SPACE};

    private record Waiter(long index, int bytes, Runnable then) {}

    private record Part(LogEntry.Kind kind, byte[] payload) {}

    /** A member that was asked to take over, when the log ended at the index. It may do so until it has a later entry. */
    private record Successor(int member, long index) {}

    private final DiskScope scope;
    private final LeaderState leader;
    private final LogWriter writer;
    private final ReplicaRows store;
    private final ReleaseSender releases;
    private final AttendanceBook attendance;
    private final IntPredicate isElsewhere;
    private final long backlogBytes;
    private final Runnable onProposed;
    private final BatchWriter batch;
    private final InheritedBatches inherited;
    private final FinalMarks marks = new FinalMarks();
    private final ArrayDeque<Part> unproposed = new ArrayDeque<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final ArrayDeque<Waiter> markWaiters = new ArrayDeque<>();
    private final List<Successor> successors = new ArrayList<>(0);
    private @Nullable Waiter membersWaiter;

    /** Kept from the first tentative batch on, since other leaders seldom have to go on at once after they stop. */
    private @Nullable ReplacedRows replaced;

    private byte @Nullable [] cutMark;
    private long waitingBytes;
    private long commits;
    private boolean isHeld;
    private boolean hasEnded;

    Leading(
            FollowerFeed.Source source,
            LeaderState leader,
            InheritedBatches inherited,
            ReleaseSender releases,
            AttendanceBook attendance,
            IntPredicate isElsewhere,
            Runnable onProposed) {
        this.isElsewhere = isElsewhere;
        this.inherited = inherited;
        this.releases = releases;
        this.attendance = attendance;
        this.scope = source.scope();
        this.leader = leader;
        this.writer = source.writer();
        this.store = source.store();
        this.backlogBytes = (long) BACKLOG_PARTS * source.tuning().partBytes();
        this.onProposed = onProposed;
        this.batch = new BatchWriter(store, source.tuning().partBytes());
    }

    @Override
    public Rows rows() {
        return this;
    }

    @Override
    public RowFetcher fetcher() {
        return store;
    }

    @Override
    public void commit(Runnable then) {
        requirePlain();
        append(null, 0, then);
    }

    @Override
    public TentativeBatches tentative() {
        return this;
    }

    @Override
    public List<byte[]> inherited() {
        return inherited.notes();
    }

    @Override
    public void keep(int count) {
        requireLeading();
        if (!inherited.isDecided()) {
            decide(read(() -> {
                var _ = batch.store();
                return inherited.keep(count);
            }));
        }
    }

    @Override
    public long writtenBytes() {
        return hasEnded ? 0 : batch.bytes();
    }

    @Override
    public void commit(byte[] note, int finals, Runnable then) {
        if (!inherited.isDecided()) {
            throw new IllegalStateException("a tentative batch cannot follow those of an earlier leader");
        }
        append(note, finals, then);
    }

    @Override
    public void markAllFinal() {
        if (!hasEnded && marks.unmarked() > 0) {
            decide(marks.mark(marks.unmarked(), lastIndex() + 1));
        }
    }

    @Override
    public void mark(byte[] note, int finals) {
        if (!hasEnded) {
            addTentative(note, finals, new byte[0]);
            proposeSoon();
        }
    }

    /** This replica's disk is enough, since a restart of the group elects the best log. */
    @Override
    public void whenMarked(Runnable then) {
        if (markWaiters.isEmpty() && isOnDisk(marks.lastMarkIndex())) {
            then.run();
        } else if (!hasEnded) {
            markWaiters.add(new Waiter(marks.lastMarkIndex(), 0, then));
        }
    }

    private boolean isOnDisk(long index) {
        return index <= Math.max(writer.syncedIndex(), leader.commitIndex());
    }

    private void addTentative(byte[] note, int finals, byte[] lastPart) {
        long finalIndex = marks.mark(finals, lastIndex() + 1);
        add(LogEntry.Kind.TENTATIVE, FinalBatches.tentative(finalIndex, note, lastPart));
        marks.add(lastIndex());
    }

    private void decide(long finalIndex) {
        add(LogEntry.Kind.DECISION, FinalBatches.decision(finalIndex));
        proposeSoon();
    }

    /** A batch that follows at once then shares the last entry's sync. */
    private void proposeSoon() {
        commits++;
        scope.execute(() -> {
            if (!hasEnded) {
                onProposed.run();
            }
        });
    }

    /** Its rows would outlive the tentative batches that they were made from. */
    private void requirePlain() {
        if (marks.unmarked() > 0 && writtenBytes() > 0) {
            throw new IllegalStateException("a plain batch cannot follow tentative ones that are undecided");
        }
    }

    private void add(LogEntry.Kind kind, byte[] payload) {
        unproposed.add(new Part(kind, payload));
        store.logged(payload.length);
    }

    /** @param note null for a plain batch */
    private void append(byte @Nullable [] note, int finals, Runnable then) {
        if (hasEnded || scope.hasEnded()) {
            return;
        }
        int bytes = Math.toIntExact(batch.bytes());
        List<byte[]> written = batch.finish();
        List<byte[]> parts = written.isEmpty() && note != null ? List.of(new byte[0]) : written;
        for (int i = 0; i < parts.size() - 1; i++) {
            add(LogEntry.Kind.PART, parts.get(i));
        }
        if (note != null) {
            addTentative(note, finals, parts.getLast());
        } else if (!parts.isEmpty()) {
            add(LogEntry.Kind.BATCH, parts.getLast());
        }
        waiters.add(new Waiter(lastIndex(), bytes, then));
        waitingBytes += bytes;
        if (replaced != null) {
            replaced.seal(lastIndex(), decidedIndex());
        } else if (note != null) {
            replaced = batch.noteReplacedAfter(lastIndex());
        }
        if (!parts.isEmpty()) {
            commits++;
            freezeIfDue();
        } else if (lastIndex() <= releasedIndex()) {
            scope.execute(this::release);
        }
        if (releases.endBatch(lastIndex()) || !parts.isEmpty()) {
            scope.run(onProposed);
        }
        if (cutMark != null && !hasEnded) {
            add(LogEntry.Kind.BATCH, cutMark);
            cutMark = null;
            scope.run(onProposed);
        }
    }

    @Override
    public void markCut(long cut) {
        cutMark = CutMark.encode(cut);
    }

    @Override
    public boolean isSpread() {
        return releases.isSpread();
    }

    @Override
    public boolean hasCopyElsewhere() {
        return writer.syncedIndex() >= leader.commitIndex()
                && leader.followers().stream()
                        .filter(follower -> isElsewhere.test(follower.member()) && !follower.isSilent())
                        .anyMatch(follower -> follower.syncedIndex() >= leader.commitIndex());
    }

    @Override
    public boolean isCopiedTo(List<Integer> followers) {
        return writer.syncedIndex() >= leader.commitIndex()
                && followers.stream()
                        .map(leader::follower)
                        .allMatch(follower -> follower != null && follower.syncedIndex() >= leader.commitIndex());
    }

    @Override
    public int releaserFor(int destination) {
        return hasEnded || isHeld ? Replica.NOBODY : releases.releaserFor(destination);
    }

    @Override
    public void delegate(int releaser, byte[] packet, Runnable fallback) {
        releases.add(releaser, packet, fallback);
    }

    @Override
    public void whenHandedOn(Runnable then) {
        releases.whenHandedOn(then);
    }

    @Override
    public long syncLagMillis() {
        long slowest = TimeUnit.NANOSECONDS.toMillis(writer.latestWriteNanos());
        long quickest = slowest;
        for (FollowerProgress follower : leader.followers()) {
            slowest = Math.max(slowest, follower.readiness().syncMillis());
            quickest = Math.min(quickest, follower.readiness().syncMillis());
        }
        return slowest - quickest;
    }

    @Override
    public long latenessNanos() {
        return releases.latenessNanos();
    }

    @Override
    public boolean mayBeHandingOver() {
        if (!successors.isEmpty()) {
            successors.removeIf(this::hasDeclined);
        }
        return isHeld || !successors.isEmpty();
    }

    /** One that is absent counts too. Among three it has left by then, but among six it keeps its vote for as long as it is dead. */
    private boolean hasDeclined(Successor successor) {
        FollowerProgress follower = leader.follower(successor.member);
        return follower == null
                || follower.syncedIndex() > successor.index
                || follower.silentTicks() >= MembershipChanger.ABSENCE_TICKS;
    }

    @Override
    public void confirm(Runnable then) {
        requirePlain();
        batch.write(UNUSED_KEY, null, false);
        append(null, 0, then);
    }

    @Override
    public Optional<Attendance> attendance() {
        return attendance.take(leader, lastIndex());
    }

    /** Commits an empty batch. Every write to a log records its commit index, so a majority's disks then show the change. */
    @Override
    public void confirmMembers(List<Integer> voters, Runnable then) {
        Members members = writer.log().members();
        boolean areThese =
                members.learners().isEmpty() && Set.copyOf(members.voters()).equals(Set.copyOf(voters));
        if (areThese && leader.mayChangeMembers() && membersWaiter == null && !hasEnded) {
            membersWaiter = new Waiter(lastIndex() + 1, 0, then);
            proposeNothing();
        }
    }

    /** Has every replica sync an empty batch. */
    void proposeNothing() {
        unproposed.add(new Part(LogEntry.Kind.BATCH, new byte[0]));
        scope.run(onProposed);
    }

    @Override
    public View view() {
        requireLeading();
        var _ = batch.store();
        return read(inherited::view);
    }

    /** Whenever this is true because of earlier plain commits, a callback is still to come. */
    @Override
    public boolean isBacklogged() {
        return waitingBytes >= backlogBytes || waiters.size() >= LeaderState.PENDING_ENTRIES / 2 || store.isFull();
    }

    @Override
    public boolean isStrained() {
        return waitingBytes >= backlogBytes / 4 || store.isFilling();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        requireLeading();
        try {
            return batch.store().get(key);
        } catch (DamageException | UncheckedIOException e) {
            scope.fail(e);
            throw e;
        }
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        return scan(from, to, limit, descending, Long.MAX_VALUE);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        requireLeading();
        try {
            return batch.store().scan(from, to, limit, descending, valueBytes);
        } catch (DamageException | UncheckedIOException e) {
            scope.fail(e);
            throw e;
        }
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        write(key, value, true);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(key, value, false);
    }

    @Override
    public void delete(byte[] key) {
        write(key, null, false);
    }

    @Override
    public void writeLent(byte[] key, @Nullable Encoder value, boolean isInsert) {
        requireLeading();
        batch.writeLent(key, value, isInsert);
    }

    /** How far a checkpoint may be saved. */
    long decidedIndex() {
        return marks.decidedIndex(writer.commitIndex());
    }

    long commits() {
        return commits;
    }

    /** How far callbacks may run. They do not wait for this replica's disk, unless too much is in memory for it. */
    long releasedIndex() {
        return writer.unwrittenBytes() < backlogBytes ? leader.commitIndex() : writer.commitIndex();
    }

    /** Whether commits have run so far ahead of this replica's disk that they wait for it, or soon will. */
    boolean isOutrunningDisk() {
        long entries = leader.commitIndex() - writer.commitIndex();
        return entries > LeaderState.PENDING_ENTRIES / 2 || (entries > 0 && writer.unwrittenBytes() > backlogBytes / 2);
    }

    boolean isMarkAwaited() {
        return !markWaiters.isEmpty();
    }

    /** Whether every batch is in the log, so that an entry of another kind may come next. */
    boolean isProposed() {
        return unproposed.isEmpty();
    }

    /** Keeps further batches out of the log, or lets them in again. */
    void hold(boolean held) {
        isHeld = held;
    }

    /** Asks a member that has the whole log to take over. */
    void handOverTo(int member) {
        successors.removeIf(earlier -> earlier.member == member);
        successors.add(new Successor(member, writer.log().lastIndex()));
        leader.handOverTo(member);
    }

    void propose() {
        while (!isHeld
                && !unproposed.isEmpty()
                && writer.log().lastIndex() - writer.commitIndex() < LeaderState.PENDING_ENTRIES) {
            Part part = unproposed.remove();
            leader.propose(part.kind, part.payload);
        }
    }

    /**
     * Runs the callbacks of what has committed. The last waits for room in the store, to wake a caller who paused,
     * unless that room waits for the caller's mark.
     */
    void release() {
        while (!hasEnded
                && !scope.hasEnded()
                && !waiters.isEmpty()
                && waiters.getFirst().index <= releasedIndex()
                && (waiters.size() > 1 || !store.isFull() || marks.unmarked() > 0)) {
            Waiter waiter = waiters.remove();
            waitingBytes -= waiter.bytes;
            waiter.then.run();
        }
        while (!markWaiters.isEmpty() && !scope.hasEnded() && isOnDisk(markWaiters.getFirst().index)) {
            markWaiters.remove().then.run();
        }
        if (!hasEnded && membersWaiter != null && membersWaiter.index <= writer.commitIndex()) {
            Runnable then = membersWaiter.then;
            membersWaiter = null;
            then.run();
        }
    }

    void freezeIfDue() {
        if (store.shouldFreeze()
                && inherited.isDecided()
                && batch.bytes() == 0
                && lastIndex() > store.checkpointIndex()) {
            store.freeze(
                    new LogPosition(lastIndex(), leader.term()), writer.log().members());
            replacedRows().ifPresent(rows -> rows.beginAt(lastIndex()));
        }
    }

    Optional<ReplacedRows> replacedRows() {
        return Optional.ofNullable(replaced);
    }

    void end() {
        hasEnded = true;
        waiters.clear();
        markWaiters.clear();
        unproposed.clear();
    }

    /** The index that the last part of the last batch has, or will have. */
    private long lastIndex() {
        return writer.log().lastIndex() + unproposed.size();
    }

    private void write(byte[] key, byte @Nullable [] value, boolean isInsert) {
        requireLeading();
        batch.write(key, value, isInsert);
    }

    private <T> T read(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (DamageException | UncheckedIOException e) {
            scope.fail(e);
            throw e;
        }
    }

    private void requireLeading() {
        if (hasEnded) {
            throw new IllegalStateException("these rows belong to a leadership that has ended");
        }
    }
}
