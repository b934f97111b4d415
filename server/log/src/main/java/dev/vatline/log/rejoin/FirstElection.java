package dev.vatline.log.rejoin;

import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Round;
import dev.vatline.log.raft.Message.TakeOver;
import dev.vatline.log.raft.Message.VoteRequest;
import dev.vatline.log.raft.Message.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Who has taken part in a group's first election, which needs every founder in both rounds. Polls and votes are sent
 * only after a sync. So no term begins until every founder's disk shows that it has joined, and no entry is written
 * until every founder's disk has a term. The {@link RejoinCheck} relies on both.
 */
final class FirstElection {
    private final Set<Integer> joined = new HashSet<>();
    private final Set<Integer> inTerm = new HashSet<>();

    void heard(int member, Election message) {
        boolean hasTerm = switch (message) {
            case VoteRequest voteRequest -> voteRequest.round() != Round.POLL;
            case VoteResponse voteResponse -> !voteResponse.isPoll() && voteResponse.term() > 0;
            case TakeOver _ -> true;
        };
        joined.add(member);
        if (hasTerm) {
            inTerm.add(member);
        }
    }

    /** Those of the others that a replica in this term has yet to hear from. */
    List<Integer> absent(List<Integer> others, int term) {
        Set<Integer> present = term == 0 ? joined : inTerm;
        return others.stream().filter(member -> !present.contains(member)).toList();
    }
}
