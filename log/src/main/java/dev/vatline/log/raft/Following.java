package dev.vatline.log.raft;

import dev.vatline.log.Replica;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.rejoin.VoteFloor;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.Store;
import java.util.function.BooleanSupplier;

/** A follower's answers to its leader: one for each sync, and one for each heartbeat even while the disk is slow. */
public final class Following {
    private final Consensus consensus;
    private final LogWriter writer;
    private final Store store;
    private final VoteFloor floor;
    private final Peers peers;
    private final BooleanSupplier canLead;
    private int leader = Replica.NOBODY;
    private int term;
    private int epoch;
    private long matchedIndex;
    private long reportedIndex;

    private long neededAfter;
    private boolean isAnswerDue;
    private boolean hasHeard;

    public Following(
            Consensus consensus, LogWriter writer, Store store, VoteFloor floor, Peers peers, BooleanSupplier canLead) {
        this.consensus = consensus;
        this.writer = writer;
        this.store = store;
        this.floor = floor;
        this.peers = peers;
        this.canLead = canLead;
    }

    public void receive(int member, Append append) {
        if (append.term() >= consensus.term()) {
            requireSameHistory(append.previous());
        }
        long commitIndex = consensus.commitIndex();
        long matched = consensus.append(member, append);
        if (append.term() == consensus.term()) {
            floor.heardOfCommit(append.commitIndex());
            neededAfter = append.neededAfter();
        }
        // Sent something old, MicroRaft answers with its commit index unchecked. The leader must show that it has that.
        boolean isUnchecked =
                append.previous().index() < commitIndex && (append.term() != term || matchedIndex < commitIndex);
        if (matched == 0 || isUnchecked) {
            long index = append.previous().index();
            long lastIndex = writer.log().lastIndex();
            long suggested = lastIndex < index ? lastIndex : commitIndex;
            // The sender of an old append may lead again by now, and must not take this for news of the log.
            int echoed = append.term() == consensus.term() ? append.epoch() : 0;
            peers.send(member, new Mismatch(consensus.term(), echoed, index, suggested));
            return;
        }
        if (append.term() != term) {
            leader = member;
            term = append.term();
            matchedIndex = 0;
            reportedIndex = 0;
            epoch = 0;
        }
        epoch = Math.max(epoch, append.epoch());
        matchedIndex = Math.max(matchedIndex, matched);
        isAnswerDue |= append.entries().isEmpty();
        hasHeard = true;
    }

    /** The index after which the leader last said that some follower needs the log. */
    public long neededAfter() {
        return neededAfter;
    }

    public void tick() {
        isAnswerDue |= hasHeard;
    }

    /** While the store is full nothing more is acknowledged, which slows the leader to the speed of checkpoints. */
    public void answer() {
        if (term != consensus.term() || leader == Replica.NOBODY || !writer.isPledgeSynced()) {
            return;
        }
        long syncedIndex = store.isFull() ? reportedIndex : Math.min(matchedIndex, writer.syncedIndex());
        if (isAnswerDue || syncedIndex > reportedIndex) {
            reportedIndex = syncedIndex;
            isAnswerDue = false;
            hasHeard = false;
            peers.send(leader, new Appended(term, epoch, matchedIndex, syncedIndex, canLead.getAsBoolean()));
        }
    }

    /** Raft takes for granted that a leader has every commit. After an operator has overridden a gate, it may not. */
    private void requireSameHistory(Position previous) {
        Position committed = writer.log().position(consensus.commitIndex());
        boolean differs = previous.index() == committed.index()
                ? previous.term() != committed.term()
                : previous.index() < committed.index() && previous.term() > committed.term();
        if (differs) {
            throw new DamageException("the group went on without entries that this replica had as committed");
        }
    }
}
