package dev.vatline.log.rejoin;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message.Answer;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the replicas of a group have told one of them since it began to ask, with its own answer, and what that proves. */
final class Answers {
    private final int self;

    /** The end of the asker's log before it met damage, if it has not restarted since, and had forgotten nothing until then. */
    private final @Nullable LogPosition held;

    private final NavigableMap<Integer, Answer> byMember = new TreeMap<>();

    Answers(int self, Answer own, @Nullable LogPosition held) {
        this.self = self;
        this.held = held;
        byMember.put(self, own);
    }

    void put(int member, Answer answer) {
        if (member != self) {
            byMember.put(member, answer);
        }
    }

    @Nullable
    Answer of(int member) {
        return byMember.get(member);
    }

    boolean has(int member) {
        return byMember.containsKey(member);
    }

    Stream<Answer> all() {
        return byMember.values().stream();
    }

    Stream<Answer> ofOthers() {
        return byMember.keySet().stream().filter(member -> member != self).map(byMember::get);
    }

    Answer best() {
        return all().max(Comparator.comparing(Answer::last).thenComparing(Answer::isLeader))
                .orElseThrow();
    }

    LogPosition committed() {
        return all().map(Answer::committed).reduce(LogPosition.ORIGIN, LogPosition::max);
    }

    /**
     * The best log of a replica that votes in that same log. Each copy that counts toward a commit is such a log, since new
     * members commit nothing before the entry that names them. Any other may have more, but cannot be elected.
     */
    LogPosition bestElectable() {
        return byMember.entrySet().stream()
                .filter(entry -> isElectable(entry.getKey(), LogPosition.ORIGIN))
                .map(entry -> entry.getValue().last())
                .reduce(committed(), LogPosition::max);
    }

    /** The voters that the best log had before its last change, unless that change is known to have committed. */
    List<Integer> formerVoters() {
        Answer best = best();
        return committed().index() < best.members().index() ? best.settledVoters() : List.of();
    }

    /**
     * A leader that has not been replaced. One that was frozen still says that it leads, so its word is not enough. Only a
     * replica that has passed the gate is sure of its term, and the rest must be too few to have elected another.
     */
    Optional<Answer> leader() {
        return all().filter(Answer::isLeader)
                .filter(leader -> !couldDecideAlone(leader.members(), leader.settledVoters(), member -> {
                    Answer answer = of(member);
                    return answer == null || answer.isAtGate() || answer.term() > leader.term();
                }))
                .findFirst();
    }

    /** Whether a member's disk may have lost something. The asker's has not, if another has all that it held. */
    boolean isImpaired(int member) {
        Answer answer = of(member);
        boolean isCovered = member == self
                && held != null
                && byMember.keySet().stream().anyMatch(other -> other != self && isElectable(other, held));
        return answer != null && answer.isImpaired() && !isCovered;
    }

    /** Whether the empty and damaged disks are enough to have held a commit alone. */
    boolean mayHaveLostCommits() {
        return mayHaveHistory()
                && leader().isEmpty()
                && couldDecideAlone(best().members(), formerVoters(), this::isImpaired);
    }

    boolean showNoEntries() {
        return all().allMatch(answer -> answer.last().term() == 0);
    }

    private boolean isElectable(int member, LogPosition atLeast) {
        Answer answer = of(member);
        return answer != null
                && answer.members().voters().contains(member)
                && !answer.last().isBehind(atLeast);
    }

    /** Every founder has a term before anything commits: see {@link FirstElection}. Damage may hide one. */
    private boolean mayHaveHistory() {
        boolean hasNotBegun = best().members().voters().stream()
                .map(this::of)
                .filter(Objects::nonNull)
                .anyMatch(answer -> !answer.isImpaired() && answer.term() == 0);
        return all().anyMatch(answer -> answer.term() > 0 || (answer.isDamaged() && !hasNotBegun));
    }

    /**
     * Whether some members could have made a majority that the others know nothing of: under these members, the former
     * voters, or a change that only they saw. With two voters, one may have promoted a learner and gone on with it.
     */
    static boolean couldDecideAlone(Members members, List<Integer> formerVoters, IntPredicate some) {
        int voters = members.voters().size();
        return count(voters == 2 ? members.all() : members.voters(), some) >= fewestToDecide(voters)
                || (formerVoters.size() > 1 && count(formerVoters, some) >= fewestToDecide(formerVoters.size()));
    }

    /** Four voters may have been three, or may be three by now. */
    private static int fewestToDecide(int voters) {
        return voters == 2 ? 2 : Math.ceilDiv(voters, 2);
    }

    private static long count(List<Integer> members, IntPredicate test) {
        return members.stream().filter(test::test).count();
    }
}
