package dev.vatline.node.load;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * Something that the cluster moved, in words for an operator.
 *
 * @param atMillis since the epoch, by the clock of the map's leader
 * @param subject a group, such as {@code kernel 3}
 * @param from a node's name, as is {@code to}
 */
public record Move(long atMillis, Kind kind, String subject, String from, String to, String reason) {
    /** What moved. Stored by position. */
    public enum Kind {
        LEADER,
        REPLICA
    }

    /** Such as {@code the leader of kernel 3}. */
    public String what() {
        return (kind == Kind.LEADER ? "the leader of " : "a replica of ") + subject;
    }

    public String describe() {
        return what() + " from " + from + " to " + to + ": " + reason;
    }

    public void write(Encoder out) {
        out.number(atMillis).choice(kind).text(subject).text(from).text(to).text(reason);
    }

    public static Move read(Decoder in) {
        return new Move(in.number(), in.choice(Kind.values()), in.text(), in.text(), in.text(), in.text());
    }
}
