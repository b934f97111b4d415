package dev.vatline.node.load;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * How fast a machine runs a node.
 *
 * @param stalledPercent for how much of the time it does not run it at all
 * @param computeNanos what a standard piece of work takes, or zero if that is not known
 */
public record Speed(int stalledPercent, long computeNanos) {
    public static final Speed UNKNOWN = new Speed(0, 0);

    /** The better of each figure. */
    Speed best(Speed other) {
        return new Speed(Math.min(stalledPercent, other.stalledPercent), Math.min(computeNanos, other.computeNanos));
    }

    Speed worst(Speed other) {
        return new Speed(Math.max(stalledPercent, other.stalledPercent), Math.max(computeNanos, other.computeNanos));
    }

    void write(Encoder out) {
        out.number(stalledPercent).number(computeNanos);
    }

    static Speed read(Decoder in) {
        return new Speed(in.below(100), in.number());
    }
}
