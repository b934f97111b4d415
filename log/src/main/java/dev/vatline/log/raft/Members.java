package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** A group's members, and the index of the entry that made them so. The founders' index is zero. */
public record Members(long index, List<Integer> voters, List<Integer> learners) {
    public static Members founders(List<Integer> founders) {
        return new Members(0, List.copyOf(founders), List.of());
    }

    public static Members decode(Decoder in) {
        Members members = new Members(Position.decodeIndex(in), in.list(Decoder::count), in.list(Decoder::count));
        if (members.voters.isEmpty()) {
            throw new MalformedException("a group needs a voter");
        }
        return members;
    }

    public Encoder encode(Encoder out) {
        return out.number(index)
                .list(voters, (member, to) -> to.number(member))
                .list(learners, (member, to) -> to.number(member));
    }

    public List<Integer> all() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    /** Whether most voters pass a test. */
    public boolean isMajority(IntPredicate test) {
        return voters.stream().filter(test::test).count() >= majority();
    }

    /** The highest index that most voters have reached. It allocates nothing, since each commit calls it. */
    long majorityIndex(IntToLongFunction reached) {
        long best = 0;
        for (int i = 0; i < voters.size(); i++) {
            long candidate = reached.applyAsLong(voters.get(i));
            int holders = 0;
            for (int j = 0; j < voters.size(); j++) {
                holders += reached.applyAsLong(voters.get(j)) >= candidate ? 1 : 0;
            }
            best = holders >= majority() ? Math.max(best, candidate) : best;
        }
        return best;
    }

    public Members without(long newIndex, int member) {
        return new Members(newIndex, except(voters, member), except(learners, member));
    }

    Members withLearner(long newIndex, int member) {
        return new Members(newIndex, voters, plus(learners, member));
    }

    Members withVoter(long newIndex, int member) {
        return new Members(newIndex, plus(voters, member), except(learners, member));
    }

    private static List<Integer> plus(List<Integer> members, int member) {
        return Stream.concat(members.stream(), Stream.of(member)).toList();
    }

    private static List<Integer> except(List<Integer> members, int member) {
        return members.stream().filter(other -> other != member).toList();
    }
}
