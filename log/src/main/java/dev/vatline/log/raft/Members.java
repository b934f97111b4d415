package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.List;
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

    /** The fewest voters that can hold a commit. Among four, MicroRaft commits on two and elects with three. */
    public int commitQuorum() {
        return voters.size() == 2 ? 2 : (voters.size() + 1) / 2;
    }
}
