package dev.vatline.log.raft;

import dev.vatline.log.Replica;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Message.Ballot;
import dev.vatline.log.raft.Message.Canvass;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Round;
import dev.vatline.log.raft.Message.TakeOver;
import dev.vatline.log.rejoin.DesiredMembers;
import dev.vatline.log.rejoin.FirstElection;
import dev.vatline.log.rejoin.VoteFloor;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Stands between MicroRaft and the network in elections, and drops what would be unsafe or would split the vote. */
public final class Candidacy {
    /** The replica that should lead has this long to itself after a start. */
    private static final long HEAD_START_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final int self;
    private final Scope scope;
    private final LogWriter writer;
    private final VoteFloor floor;
    private final Peers peers;
    private final DesiredMembers wishes;
    private final FirstElection rollCall = new FirstElection();
    private final long startNanos;

    private long yieldedNanos;

    public Candidacy(int self, Scope scope, LogWriter writer, VoteFloor floor, Peers peers, DesiredMembers wishes) {
        this.self = self;
        this.scope = scope;
        this.writer = writer;
        this.floor = floor;
        this.peers = peers;
        this.wishes = wishes;
        this.startNanos = scope.nowNanos();
        this.yieldedNanos = startNanos - Timing.SILENCE_NANOS;
    }

    public boolean mayStand() {
        return !isBelowFloor() && !wishes.isRetiring() && voters().contains(self);
    }

    /** The founders without whom this replica cannot win the group's first election. */
    public List<Integer> absentFounders() {
        if (writer.log().last().term() > 0 || isBelowFloor() || floor.wasRemoved() || !voters().contains(self)) {
            return List.of();
        }
        List<Integer> others =
                voters().stream().filter(member -> member != self).toList();
        return rollCall.absent(others, writer.pledge().term());
    }

    /** A lone voter sends nothing to be elected. A replica far behind can believe that it is one. */
    boolean mustNotElectItself() {
        return isBelowFloor() && voters().equals(List.of(self));
    }

    /** Whether MicroRaft should hear a message. */
    boolean admits(int member, Election message, boolean hasLeader) {
        rollCall.heard(member, message);
        return switch (message) {
            case Canvass canvass -> {
                if (!hasLeader) {
                    yieldIfOutranked(member, canvass);
                }
                // Once this log is up to the floor, MicroRaft refuses the others itself.
                yield !isBelowFloor() || !floor.isAbove(canvass.last());
            }
            case Ballot ballot -> !ballot.isGranted() || mayCount(ballot);
            case TakeOver _ -> mayStand();
        };
    }

    /** A handover promises nothing, and must get out even if the disk has stalled. */
    void send(int member, Election message) {
        if (message instanceof TakeOver) {
            peers.send(member, message);
        } else if (!(message instanceof Canvass canvass) || (mayStand() && !isGivingHeadStart(canvass))) {
            writer.afterSync(() -> peers.send(member, message));
        }
    }

    /**
     * Two followers that are far apart often poll at once, both win, and split the vote. So the lesser lets its poll
     * lapse. It does so only now and then, in case the other cannot hear the answers.
     */
    private void yieldIfOutranked(int member, Canvass canvass) {
        int order = canvass.last().compareTo(writer.log().last());
        boolean isOutranked = canvass.round() == Round.POLL && (order > 0 || (order == 0 && member < self));
        if (isOutranked && scope.nowNanos() - yieldedNanos >= Timing.SILENCE_NANOS) {
            yieldedNanos = scope.nowNanos();
        }
    }

    /** A term shows that every founder has joined, so from then on only the vote waits for them. */
    private boolean mayCount(Ballot ballot) {
        return ballot.isPoll()
                ? !isYielding()
                        && (writer.pledge().term() > 0 || absentFounders().isEmpty())
                : absentFounders().isEmpty();
    }

    private boolean isYielding() {
        return scope.nowNanos() - yieldedNanos < TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MILLIS);
    }

    private boolean isGivingHeadStart(Canvass canvass) {
        int first = wishes.preferredLeader() == Replica.NOBODY ? voters().getFirst() : wishes.preferredLeader();
        return canvass.round() == Round.POLL && first != self && scope.nowNanos() - startNanos < HEAD_START_NANOS;
    }

    private boolean isBelowFloor() {
        return floor.isAbove(writer.log().last());
    }

    private List<Integer> voters() {
        return writer.log().members().voters();
    }
}
