package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * What a process says of itself when it connects or is connected to.
 *
 * @param number drawn at its start
 * @param restoreMark drawn when its folder was restored from a backup, or {@link #UNKNOWN}
 * @param displaced processes that it knows to have lost their node's name to another
 */
public record Incarnation(long number, long restoreMark, List<Displaced> displaced) {
    public static final long UNKNOWN = 0;

    /** One process of a node. */
    public record Displaced(int node, long number) {}

    void write(Encoder out) {
        out.number(number).number(restoreMark);
        out.list(displaced, (each, to) -> to.number(each.node).number(each.number));
    }

    static Incarnation read(Decoder in) {
        return new Incarnation(in.number(), in.number(), in.list(each -> new Displaced(each.count(), each.number())));
    }
}
