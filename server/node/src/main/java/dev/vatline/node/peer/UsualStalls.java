package dev.vatline.node.peer;

/**
 * How long a live process may fail to answer, going by the stalls that this node has seen in itself and its peers. A crowded
 * machine or a large heap gives many short ones before a long one, so recent stalls count several times over.
 */
final class UsualStalls {
    private static final long LEAST_PATIENCE_MILLIS = 200;
    /** A longer silence was a failure, which says nothing of usual times. */
    static final long LONGEST_MILLIS = 1_000;

    /** The longest stall, fading with time. */
    private static final class Peak {
        private final double halfLifeMillis;
        private double millis;
        private long sinceMillis;

        Peak(double halfLifeMillis) {
            this.halfLifeMillis = halfLifeMillis;
        }

        double at(long nowMillis) {
            return millis == 0 ? 0 : millis * StrictMath.pow(0.5, (nowMillis - sinceMillis) / halfLifeMillis);
        }

        void add(long stallMillis, long nowMillis) {
            millis = Math.max(at(nowMillis), (double) stallMillis);
            sinceMillis = nowMillis;
        }
    }

    private final Peak recent = new Peak(15_000);
    private final Peak lasting = new Peak(600_000);

    void add(long stallMillis, long nowMillis) {
        if (stallMillis > 0 && stallMillis <= LONGEST_MILLIS) {
            recent.add(stallMillis, nowMillis);
            lasting.add(stallMillis, nowMillis);
        }
    }

    long patienceMillis(long nowMillis) {
        return Math.max(LEAST_PATIENCE_MILLIS, (long) Math.max(4 * recent.at(nowMillis), 1.5 * lasting.at(nowMillis)));
    }
}
