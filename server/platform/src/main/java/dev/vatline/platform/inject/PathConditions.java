package dev.vatline.platform.inject;

/** What all the rules come to, for one direction of one connection. */
record PathConditions(long delayNanos, long jitterNanos, double lossShare, boolean cut) {
    static final PathConditions CLEAR = new PathConditions(0, 0, 0, false);

    PathConditions with(Rule rule) {
        long nanos = Math.round(rule.amount() * 1e6);
        return switch (rule.kind()) {
            case DELAY -> new PathConditions(nanos, jitterNanos, lossShare, cut);
            case JITTER -> new PathConditions(delayNanos, nanos, lossShare, cut);
            case LOSS -> new PathConditions(delayNanos, jitterNanos, rule.amount() / 100, cut);
            case CUT -> new PathConditions(delayNanos, jitterNanos, lossShare, rule.amount() > 0);
            case SYNC -> this;
        };
    }
}
