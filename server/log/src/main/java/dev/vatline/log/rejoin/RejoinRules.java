package dev.vatline.log.rejoin;

import dev.vatline.log.raft.ElectionRules;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Persistence;
import java.util.List;

/** What forgetful disks add to the rules of elections: the {@link VoteFloor}, and the {@link FirstElection}. */
public final class RejoinRules implements ElectionRules {
    private final int self;
    private final Persistence disk;
    private final VoteFloor floor;
    private final RollCall rollCall;
    private final DesiredMembers desired;
    private final FirstElection firstElection = new FirstElection();

    public RejoinRules(int self, Persistence disk, VoteFloor floor, RollCall rollCall, DesiredMembers desired) {
        this.self = self;
        this.disk = disk;
        this.floor = floor;
        this.rollCall = rollCall;
        this.desired = desired;
    }

    @Override
    public void heard(int member, Election message) {
        firstElection.heard(member, message);
    }

    @Override
    public boolean mayStand() {
        return mayBack(disk.log().last()) && !desired.isRetiring();
    }

    @Override
    public boolean mayBack(LogPosition last) {
        return !floor.isAbove(last);
    }

    @Override
    public int rankOf(int member) {
        return desired.rankOf(member);
    }

    /** A term shows that every founder has joined, so from then on only the vote waits for them. */
    @Override
    public boolean mayWin(boolean isPoll) {
        return (isPoll && disk.hardState().term() > 0) || absentFounders().isEmpty();
    }

    @Override
    public List<Integer> survivors() {
        return floor.isOverridden() ? rollCall.survivors(disk.log().members()) : List.of();
    }

    /** The founders without whom this replica cannot win the group's first election. */
    public List<Integer> absentFounders() {
        LogPosition last = disk.log().last();
        if (last.term() > 0
                || floor.isAbove(last)
                || floor.wasOverridden()
                || desired.majorityMayFound()
                || !voters().contains(self)) {
            return List.of();
        }
        return firstElection.absent(otherVoters(), disk.hardState().term());
    }

    private List<Integer> otherVoters() {
        return voters().stream().filter(member -> member != self).toList();
    }

    private List<Integer> voters() {
        return disk.log().members().voters();
    }
}
