package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * A group's members, and the index of the entry that made them so. The founders' index is zero.
 *
 * @param replaced the voter whose place the last voter is taking, or {@link Raft#NOBODY}. Those two share one vote, which
 *     needs both. So a majority is one of the old voters and also of the new, and the others can do without the two.
 * @param isFixed whether there are six votes, and will be until an entry without this mark has committed. Any two majorities then
 *     share two voters, so one of those may have forgotten. See journal/design/six-replicas.md.
 * @param isGrowing whether three voters have just become five. A majority must then be one of the first three as well. One at a time
 *     they would pass through four votes, which cannot outlive a region that has two.
 */
public record Members(
        long index, List<Integer> voters, List<Integer> learners, int replaced, boolean isFixed, boolean isGrowing) {
    /** How many votes a fixed group has. */
    public static final int FIXED_VOTES = 6;

    /** How many votes a growing group had, and how many it gains. */
    public static final int VOTES_BEFORE_GROWTH = 3;

    public static final int GROWTH = 2;

    public Members {
        if (isGrowing && !hasGrown(voters, replaced)) {
            throw new IllegalArgumentException("a growing group has five votes, and not " + voters);
        }
        if (isFixed && !keepsFixedVotes(voters, replaced)) {
            throw new IllegalArgumentException("a fixed group has %d votes, and not %s".formatted(FIXED_VOTES, voters));
        }
    }

    public Members(long index, List<Integer> voters, List<Integer> learners, int replaced, boolean isFixed) {
        this(index, voters, learners, replaced, isFixed, false);
    }

    public Members(long index, List<Integer> voters, List<Integer> learners) {
        this(index, voters, learners, Raft.NOBODY, false);
    }

    public static Members founders(List<Integer> founders) {
        return new Members(0, List.copyOf(founders), List.of(), Raft.NOBODY, founders.size() == FIXED_VOTES);
    }

    /**
     * The members after an override. All must have this entry before anything commits, or one that lacked it could help an absent
     * member to win under the old voters. Two are a majority only together. More are marked so that any leader {@link #needsAll}.
     */
    static Members survivors(long index, int leader, List<Integer> survivors) {
        if (survivors.size() < 3) {
            return new Members(index, survivors, List.of());
        }
        List<Integer> others = except(survivors, leader);
        return new Members(
                index, plus(others.subList(0, 2), leader), others.subList(2, others.size()), others.getFirst(), false);
    }

    public static Members decode(Decoder in) {
        long index = LogPosition.decodeIndex(in);
        List<Integer> voters = in.list(Decoder::count);
        int marks = 0;
        for (; voters.isEmpty() && marks < 2; marks++) {
            voters = in.list(Decoder::count);
        }
        boolean isFixed = marks == 1;
        boolean isGrowing = marks == 2;
        List<Integer> others = in.list(Decoder::count);
        if (voters.isEmpty()) {
            throw new MalformedException("a group needs a voter");
        }
        int replaced = others.stream().filter(voters::contains).findFirst().orElse(Raft.NOBODY);
        if (isFixed && !keepsFixedVotes(voters, replaced)) {
            throw new MalformedException("a fixed group needs " + FIXED_VOTES + " votes");
        }
        if (isGrowing && !hasGrown(voters, replaced)) {
            throw new MalformedException("a growing group needs five votes");
        }
        return new Members(index, voters, except(others, replaced), replaced, isFixed, isGrowing);
    }

    /** A voter that is being replaced is listed again, after the learners. A fixed group begins with an empty list and a growing one with two, which 0.5.0 refuses. */
    public Encoder encode(Encoder out) {
        out.number(index);
        if (isFixed) {
            out.number(0);
        } else if (isGrowing) {
            out.number(0).number(0);
        }
        return out.list(voters, (member, to) -> to.number(member))
                .list(isReplacing() ? plus(learners, replaced) : learners, (member, to) -> to.number(member));
    }

    public List<Integer> all() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public boolean isReplacing() {
        return replaced != Raft.NOBODY;
    }

    /** Whether a commit needs every voter and learner. That is what a vote shared among three voters means: no move shares one among so few. */
    public boolean needsAll() {
        return isReplacing() && voters.size() == 3;
    }

    /** How many voters are a majority, whichever they are. */
    public int majority() {
        return voters.size() / 2 + (isGrowing ? 2 : 1);
    }

    /** Whether the voters that pass a test have most of the votes. */
    public boolean isMajority(IntPredicate test) {
        return majorityIndex(voter -> test.test(voter) ? 1 : 0) == 1;
    }

    /** The highest index that most votes have reached. It allocates nothing, since each commit calls it. */
    long majorityIndex(IntToLongFunction reached) {
        long index = majorityIndexOfFirst(voters.size() - (isReplacing() ? 1 : 0), reached);
        return needsOldMajority() ? Math.min(index, majorityIndexOfFirst(VOTES_BEFORE_GROWTH, reached)) : index;
    }

    private boolean needsOldMajority() {
        return isGrowing;
    }

    private long majorityIndexOfFirst(int votes, IntToLongFunction reached) {
        long best = 0;
        for (int i = 0; i < votes; i++) {
            long candidate = reachedByVote(i, reached);
            int holders = 0;
            for (int j = 0; j < votes; j++) {
                holders += reachedByVote(j, reached) >= candidate ? 1 : 0;
            }
            best = holders > votes / 2 ? Math.max(best, candidate) : best;
        }
        return best;
    }

    public Members without(long newIndex, int member) {
        return new Members(
                newIndex,
                except(voters, member),
                except(learners, member),
                voters.contains(member) ? Raft.NOBODY : replaced,
                isFixed);
    }

    Members withLearner(long newIndex, int member) {
        return new Members(newIndex, voters, plus(learners, member), replaced, isFixed);
    }

    /** @param inPlaceOf a voter, or {@link Raft#NOBODY} */
    Members withVoter(long newIndex, int member, int inPlaceOf) {
        return new Members(newIndex, plus(voters, member), except(learners, member), inPlaceOf, isFixed);
    }

    Members grownBy(long newIndex, List<Integer> newcomers) {
        return new Members(
                newIndex,
                Stream.concat(voters.stream(), newcomers.stream()).toList(),
                learners.stream()
                        .filter(learner -> !newcomers.contains(learner))
                        .toList(),
                replaced,
                isFixed,
                true);
    }

    /** Whether a member's gaining or losing a vote would leave two that share one. */
    boolean isBesideSharedVote(int member) {
        return isReplacing() && member != replaced && member != voters.getLast();
    }

    Members withSeparateVotes(long newIndex) {
        return new Members(newIndex, voters, learners, Raft.NOBODY, isFixed);
    }

    Members withFixedVotes(long newIndex, boolean fixed) {
        return new Members(newIndex, voters, learners, replaced, fixed);
    }

    private static boolean keepsFixedVotes(List<Integer> voters, int replaced) {
        return voters.size() - (replaced == Raft.NOBODY ? 0 : 1) == FIXED_VOTES;
    }

    private static boolean hasGrown(List<Integer> voters, int replaced) {
        return voters.size() == VOTES_BEFORE_GROWTH + GROWTH && replaced == Raft.NOBODY;
    }

    private long reachedByVote(int vote, IntToLongFunction reached) {
        int voter = voters.get(vote);
        long index = reached.applyAsLong(voter);
        return voter == replaced ? Math.min(index, reached.applyAsLong(voters.getLast())) : index;
    }

    private static List<Integer> plus(List<Integer> members, int member) {
        return Stream.concat(members.stream(), Stream.of(member)).toList();
    }

    private static List<Integer> except(List<Integer> members, int member) {
        return members.stream().filter(other -> other != member).toList();
    }
}
