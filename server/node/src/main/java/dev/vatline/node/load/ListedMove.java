package dev.vatline.node.load;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * Something that the cluster moved, in words for an operator.
 *
 * @param atMillis since the epoch
 * @param subject a group, such as {@code kernel 3}, or vats, such as {@code bank and 2 more}
 * @param from a node's name, or for vats a kernel, as is {@code to}
 */
public record ListedMove(long atMillis, Kind kind, String subject, String from, String to, String reason) {
    /** What moved. Stored by position. */
    public enum Kind {
        LEADER,
        REPLICA,
        VATS
    }

    /** Such as {@code the leader of kernel 3}. */
    public String what() {
        return switch (kind) {
            case LEADER -> "the leader of " + subject;
            case REPLICA -> "a replica of " + subject;
            case VATS -> "vat " + subject;
        };
    }

    public String describe() {
        return what() + " from " + from + " to " + to + ": " + reason;
    }

    public void write(Encoder out) {
        out.number(atMillis).choice(kind).text(subject).text(from).text(to).text(reason);
    }

    public static ListedMove read(Decoder in) {
        return new ListedMove(in.number(), in.choice(Kind.values()), in.text(), in.text(), in.text(), in.text());
    }
}
