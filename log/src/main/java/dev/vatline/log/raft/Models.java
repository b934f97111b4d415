package dev.vatline.log.raft;

import dev.vatline.base.Encoder;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Ballot;
import dev.vatline.log.raft.Message.Canvass;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Round;
import dev.vatline.log.raft.Message.TakeOver;
import io.microraft.MembershipChangeMode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Translates between this module's entries and messages and MicroRaft's. */
final class Models {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private final Integer group;

    Models(int group) {
        this.group = group;
    }

    /**
     * The state to start from. What is committed is given as a snapshot with no contents: rows and their transfer are
     * not MicroRaft's concern.
     */
    static RestoredRaftState restored(int self, LogWriter writer, boolean mayStand) {
        Log log = writer.log();
        Position committed = log.position(writer.commitIndex());
        Members members = log.membersAt(committed.index());
        boolean votes = members.voters().contains(self);
        // MicroRaft would never take a founder back, so it is told only of this one, which lets a lone voter lead at
        // once, or of none.
        Members founders = Members.founders(List.of(votes && mayStand ? self : Endpoint.NOBODY.member()));
        Pledge pledge = writer.pledge();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(self))
                        .setVoting(votes)
                        .build(),
                view(founders),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(pledge.term())
                        .setVotedFor(pledge.vote() < 0 ? null : new Endpoint(pledge.vote()))
                        .build(),
                FACTORY.createSnapshotEntryBuilder()
                        .setIndex(committed.index())
                        .setTerm(committed.term())
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(view(members))
                        .build(),
                LongStream.rangeClosed(committed.index() + 1, log.lastIndex())
                        .mapToObj(index -> toRaft(log.entry(index)))
                        .toList());
    }

    static Entry fromRaft(LogEntry entry) {
        if (!(entry.getOperation() instanceof UpdateRaftGroupMembersOp change)) {
            return (Entry) entry.getOperation();
        }
        List<Integer> voters =
                change.getVotingMembers().stream().map(Endpoint::memberOf).toList();
        List<Integer> learners = change.getMembers().stream()
                .map(Endpoint::memberOf)
                .filter(member -> !voters.contains(member))
                .toList();
        byte[] payload = new Members(entry.getIndex(), voters, learners)
                .encode(new Encoder())
                .finish();
        return new Entry(entry.getIndex(), entry.getTerm(), Entry.Kind.MEMBERS, payload);
    }

    /** Returns null for a message that is no part of an election. */
    static @Nullable Election fromRaft(RaftMessage message) {
        int term = message.getTerm();
        return switch (message) {
            case PreVoteRequest poll ->
                new Canvass(term, Round.POLL, new Position(poll.getLastLogIndex(), poll.getLastLogTerm()));
            case VoteRequest vote ->
                new Canvass(
                        term,
                        vote.isSticky() ? Round.VOTE : Round.HANDOVER,
                        new Position(vote.getLastLogIndex(), vote.getLastLogTerm()));
            case PreVoteResponse response -> new Ballot(term, true, response.isGranted());
            case VoteResponse response -> new Ballot(term, false, response.isGranted());
            case TriggerLeaderElectionRequest trigger ->
                new TakeOver(term, new Position(trigger.getLastLogIndex(), trigger.getLastLogTerm()));
            default -> null;
        };
    }

    RaftMessage toRaft(int member, Election message) {
        Endpoint sender = new Endpoint(member);
        return switch (message) {
            case Canvass(int term, Round round, Position last)
            when round == Round.POLL ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(last.index())
                        .setLastLogTerm(last.term())
                        .build();
            case Canvass(int term, Round round, Position last) ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(last.index())
                        .setLastLogTerm(last.term())
                        .setSticky(round == Round.VOTE)
                        .build();
            case Ballot(int term, boolean isPoll, boolean isGranted)
            when isPoll ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(isGranted)
                        .build();
            case Ballot ballot ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(ballot.term())
                        .setGranted(ballot.isGranted())
                        .build();
            case TakeOver(int term, Position last) ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(last.index())
                        .setLastLogTerm(last.term())
                        .build();
        };
    }

    RaftMessage toRaft(int member, Append append) {
        List<LogEntry> entries = new ArrayList<>(append.entries().size());
        append.entries().forEach(entry -> entries.add(toRaft(entry)));
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new Endpoint(member))
                .setTerm(append.term())
                .setPreviousLogIndex(append.previous().index())
                .setPreviousLogTerm(append.previous().term())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(entries)
                .build();
    }

    RaftMessage success(int member, int term, long syncedIndex) {
        return FACTORY.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(group)
                .setSender(new Endpoint(member))
                .setTerm(term)
                .setLastLogIndex(syncedIndex)
                .build();
    }

    /** It names no index, so MicroRaft learns only that the member is alive, and its term. */
    RaftMessage failure(int member, int term) {
        return FACTORY.createAppendEntriesFailureResponseBuilder()
                .setGroupId(group)
                .setSender(new Endpoint(member))
                .setTerm(term)
                .build();
    }

    /** A change of members names nobody, or a replica that replayed its own removal would stop for good. */
    private static LogEntry toRaft(Entry entry) {
        Object operation = entry;
        if (entry.kind() == Entry.Kind.MEMBERS) {
            Members members = entry.members();
            operation = FACTORY.createUpdateRaftGroupMembersOpBuilder()
                    .setMembers(Endpoint.all(members.all()))
                    .setVotingMembers(Endpoint.all(members.voters()))
                    .setEndpoint(Endpoint.NOBODY)
                    .setMode(MembershipChangeMode.REMOVE_MEMBER)
                    .build();
        }
        return FACTORY.createLogEntryBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOperation(operation)
                .build();
    }

    private static RaftGroupMembersView view(Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(members.index())
                .setMembers(Endpoint.all(members.all()))
                .setVotingMembers(Endpoint.all(members.voters()))
                .build();
    }
}
