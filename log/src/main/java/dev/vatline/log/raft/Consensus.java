package dev.vatline.log.raft;

import dev.vatline.log.Replica;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Election;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * MicroRaft, behind all that the log needs of Raft: elections, matching a follower's log, the commit rule and changes
 * of members. Each call has had all its effects when it returns.
 *
 * <p>MicroRaft never waits for a disk here, and takes whatever it has appended to be durable. The caller makes that
 * true before it matters: it holds votes and acknowledgments until they are synced, and treats nothing as committed
 * until this replica has synced it. The caller also decides what each follower is sent, so the appends and snapshots
 * that MicroRaft would send are dropped.
 */
public final class Consensus {
    /** The most entries that a leader may have uncommitted. */
    public static final int PENDING_ENTRIES = 512;

    /**
     * MicroRaft keeps a tenth of this many entries before each snapshot, and trips over them if it was restored after
     * them. Below twenty it keeps one, which it always has.
     */
    private static final int ENTRIES_BETWEEN_SNAPSHOTS = 16;

    /** MicroRaft refuses entries once its ring is full, and a follower hears of commits late. */
    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(Timing.SILENT_TICKS)
            .setLeaderElectionTimeoutMillis(Timing.ELECTION_MILLIS)
            .setMaxPendingLogEntryCount(8 * PENDING_ENTRIES)
            .setCommitCountToTakeSnapshot(ENTRIES_BETWEEN_SNAPSHOTS)
            .setAppendEntriesRequestBatchSize(1)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(RaftClock.NEVER)
            .build();

    private final LogWriter writer;
    private final Candidacy candidacy;
    private final Models models;
    private final RaftClock clock;
    private final RaftNode node;
    private long commitIndex;
    private long matchedIndex;
    private boolean isPolling;

    public Consensus(
            Replica.Identity identity, Scope scope, LogWriter writer, RandomGenerator random, Candidacy candidacy) {
        this.writer = writer;
        this.candidacy = candidacy;
        this.models = new Models(identity.group());
        // An election waits for two syncs in turn, and would never end if it timed out before them.
        this.clock = new RaftClock(
                scope::nowNanos, () -> 3 * writer.writeNanos() + random.nextLong(Timing.ELECTION_MILLIS * 600_000L));
        this.commitIndex = writer.commitIndex();
        this.node = RaftNode.newBuilder()
                .setGroupId(identity.group())
                .setRestoredState(Models.restored(identity.self(), writer, candidacy.mayStand()))
                .setConfig(CONFIG)
                .setExecutor(clock)
                .setClock(clock)
                .setRandom(Random.from(random))
                .setModelFactory(Models.FACTORY)
                .setStore(new Appender())
                .setStateMachine(new Counter())
                .setTransport(new Sender())
                .build();
    }

    public void start() {
        require(node.start());
    }

    public void tick() {
        if (!candidacy.mustNotElectItself()) {
            clock.tick();
        }
    }

    /** Acts as though the leader had been silent for as long as it may be. */
    public void suspectLeader() {
        clock.skipTicks(Timing.SILENT_TICKS);
    }

    public int term() {
        return node.getTerm().getTerm();
    }

    public int leader() {
        return Endpoint.memberOf(node.getTerm().getLeaderEndpoint());
    }

    /** What a majority has, counting this replica's unsynced entries. */
    public long commitIndex() {
        return commitIndex;
    }

    public void receive(int member, Election message) {
        // MicroRaft ignores the term in the answer to a poll, so the only log that could win might never learn it.
        // A request that it is bound to refuse makes it take the term.
        if (message instanceof Message.Ballot ballot && ballot.isPoll() && ballot.term() > term() + 1) {
            handle(models.toRaft(
                    member, new Message.Canvass(ballot.term(), Message.Round.HANDOVER, new Position(0, 0))));
        }
        if (candidacy.admits(member, message, leader() != Replica.NOBODY)) {
            handle(models.toRaft(member, message));
        }
        // A follower that polls has given up on the leader too, so a poll that it refused a moment ago would now win.
        if (message instanceof Message.Canvass canvass
                && canvass.last().isBehind(writer.log().last())
                && isPolling
                && leader() == Replica.NOBODY
                && candidacy.mayStand()) {
            clock.runTimers();
        }
    }

    /** Returns the index up to which this log is now known to be the sender's, or zero if it refuses. */
    public long append(int member, Append append) {
        matchedIndex = 0;
        handle(models.toRaft(member, append));
        return matchedIndex;
    }

    public void acknowledged(int member, int term, long syncedIndex) {
        handle(models.success(member, term, syncedIndex));
    }

    public void refused(int member, int term) {
        handle(models.failure(member, term));
    }

    /** Appends an entry. Only for a leader that is within {@link #PENDING_ENTRIES} and is not handing over. */
    public void propose(Entry.Kind kind, byte[] payload) {
        require(node.replicate(nextEntry(kind, payload)));
    }

    public void addLearner(int member) {
        changeMembers(member, MembershipChangeMode.ADD_LEARNER);
    }

    public void promote(int member) {
        changeMembers(member, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    }

    public void remove(int member) {
        changeMembers(member, MembershipChangeMode.REMOVE_MEMBER);
    }

    /** Asks a voter to take over. Nothing may be proposed until the result says that the attempt is over. */
    public BooleanSupplier transferTo(int member) {
        return node.transferLeadership(new Endpoint(member))::isDone;
    }

    private void changeMembers(int member, MembershipChangeMode mode) {
        require(node.changeMembership(
                new Endpoint(member), mode, node.getCommittedMembers().getLogIndex()));
    }

    private Entry nextEntry(Entry.Kind kind, byte[] payload) {
        return new Entry(writer.log().lastIndex() + 1, term(), kind, payload);
    }

    private void handle(RaftMessage message) {
        node.handle(message);
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            throw new IllegalStateException("MicroRaft has stopped, and has logged why");
        }
    }

    private static void require(CompletableFuture<?> request) {
        if (request.isCompletedExceptionally()) {
            throw new IllegalStateException("MicroRaft refused a request", request.exceptionNow());
        }
    }

    /** With this as its store's class, MicroRaft has the leader wait for no flush. */
    private final class Appender extends NopRaftStore {
        @Override
        public void persistAndFlushTerm(RaftTermPersistentState state) {
            int vote = Endpoint.memberOf(state.getVotedFor());
            writer.setPledge(new Pledge(state.getTerm(), vote, writer.pledge().isImpaired()));
        }

        @Override
        public void persistLogEntries(List<LogEntry> entries) {
            entries.forEach(entry -> writer.append(Models.fromRaft(entry)));
        }
    }

    /** Notes how far the log has committed. Its snapshots are empty, and only let MicroRaft forget entries. */
    private final class Counter implements StateMachine, InternalCommitAware {
        @Override
        public Object runOperation(long index, Object operation) {
            commitIndex = index;
            return operation;
        }

        @Override
        public void onInternalCommit(long index) {
            commitIndex = index;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {}

        @Override
        public void installSnapshot(long index, List<Object> chunks) {}

        @Override
        public Object getNewTermOperation() {
            return nextEntry(Entry.Kind.TERM, new byte[0]);
        }
    }

    private final class Sender implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (message instanceof AppendEntriesSuccessResponse success) {
                matchedIndex = success.getLastLogIndex();
                return;
            }
            Election election = Models.fromRaft(message);
            if (election instanceof Message.Canvass canvass) {
                isPolling = canvass.round() == Message.Round.POLL;
            }
            if (election != null) {
                candidacy.send(Endpoint.memberOf(target), election);
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
