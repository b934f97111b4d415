package dev.vatline.node.load;

/**
 * How fast a machine runs a node.
 *
 * @param stalledPercent for how much of the time it does not run it at all
 * @param computeNanos what a standard piece of work takes, or zero if that is not known
 */
public record Speed(int stalledPercent, long computeNanos) {
    public static final Speed UNKNOWN = new Speed(0, 0);

    public Speed {
        if (stalledPercent >= 100) {
            throw new IllegalArgumentException("a machine that is always stalled cannot say so");
        }
    }

    /** The better of each figure. */
    Speed best(Speed other) {
        return new Speed(Math.min(stalledPercent, other.stalledPercent), Math.min(computeNanos, other.computeNanos));
    }

    Speed worst(Speed other) {
        return new Speed(Math.max(stalledPercent, other.stalledPercent), Math.max(computeNanos, other.computeNanos));
    }
}
