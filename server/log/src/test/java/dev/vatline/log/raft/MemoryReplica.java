package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.Readiness;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One {@link Raft} on a disk in memory, driven as simply as it can be: every entry is sent as soon as it may be. */
final class MemoryReplica implements Persistence, ElectionRules {
    final int id;
    Raft raft;

    /** It is kept after its term has ended, as a late timer would keep it. */
    LeaderState latestLead;

    boolean isStalled;
    boolean hasRoom = true;
    boolean mayStand = true;
    boolean mayWin = true;
    LogPosition floor = LogPosition.ORIGIN;
    List<Integer> survivors = List.of();
    int packetBytes = Integer.MAX_VALUE;
    long writeNanos;
    int electionMessages;

    private final Peers peers;
    private final RandomGenerator random;
    private final Log log;
    private final List<Runnable> waiters = new ArrayList<>();
    private HardState hardState = new HardState(0, Raft.NOBODY, false);
    private HardState syncedHardState = hardState;
    private long syncedIndex = LogPosition.ORIGIN.index();
    private long recordedCommit = syncedIndex;

    MemoryReplica(int id, List<Integer> founders, Peers peers, RandomGenerator random) {
        this.id = id;
        this.peers = peers;
        this.random = random;
        this.log = new Log(LogPosition.ORIGIN, Members.founders(founders));
        restart();
    }

    /** Loses whatever is not synced. */
    void restart() {
        log.truncateAfter(syncedIndex);
        hardState = syncedHardState;
        waiters.clear();
        raft = new Raft(id, this, peers, this, random);
        raft.start(false);
    }

    /** Comes back with only the entries up to an index, as from an old disk. */
    void forgetAfter(long index) {
        syncedIndex = index;
        recordedCommit = Math.min(recordedCommit, index);
        restart();
    }

    void receive(int member, Message message) {
        switch (message) {
            case Append append -> raft.receive(member, append);
            case Appended appended -> raft.receive(member, appended);
            case Mismatch mismatch -> raft.receive(member, mismatch);
            case Election election -> raft.receive(member, election);
            default -> throw new AssertionError(message);
        }
    }

    /** Comes after every input. */
    void advance() {
        if (raft.leading() != null) {
            latestLead = raft.leading();
        }
        if (!isStalled) {
            sync();
        }
        raft.acknowledge(
                hasRoom, () -> new Readiness(raft.mayStand(), Fitness.USUAL, 0, 0, 0, 0, Readiness.NO_OPENING));
        for (FollowerProgress follower : followers()) {
            while (follower.hasEntriesToSend()) {
                follower.sendEntries(packetBytes);
            }
        }
    }

    void sync() {
        syncedHardState = hardState;
        syncedIndex = log.lastIndex();
        recordedCommit = raft.commitIndex();
        waiters.forEach(Runnable::run);
        waiters.clear();
        raft.synced();
    }

    List<FollowerProgress> followers() {
        return raft.leading() == null ? List.of() : raft.leading().followers();
    }

    @Override
    public Log log() {
        return log;
    }

    @Override
    public HardState hardState() {
        return hardState;
    }

    @Override
    public void setHardState(HardState next) {
        hardState = next;
    }

    @Override
    public void append(LogEntry entry) {
        if (entry.index() <= log.lastIndex()) {
            waiters.clear();
        }
        log.put(entry);
        syncedIndex = Math.min(syncedIndex, entry.index() - 1);
    }

    @Override
    public boolean isHardStateSynced() {
        return hardState.equals(syncedHardState);
    }

    @Override
    public long syncedIndex() {
        return syncedIndex;
    }

    @Override
    public long commitIndex() {
        return recordedCommit;
    }

    @Override
    public void afterSync(Runnable task) {
        waiters.add(task);
    }

    @Override
    public long writeNanos() {
        return writeNanos;
    }

    @Override
    public void heard(int member, Election message) {
        electionMessages++;
    }

    @Override
    public boolean mayStand() {
        return mayStand;
    }

    @Override
    public boolean mayBack(LogPosition last) {
        return !last.isBehind(floor);
    }

    @Override
    public int rankOf(int member) {
        return 0;
    }

    @Override
    public boolean mayWin(boolean isPoll) {
        return mayWin;
    }

    @Override
    public List<Integer> survivors() {
        return survivors;
    }
}
