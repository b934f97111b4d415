package dev.vatline.platform.inject;

/** What all the rules come to, for one direction of one connection. */
record Route(long delayNanos, long jitterNanos, double lossShare, boolean cut) {
    static final Route CLEAR = new Route(0, 0, 0, false);

    Route with(Rule rule) {
        long nanos = Math.round(rule.amount() * 1e6);
        return switch (rule.kind()) {
            case DELAY -> new Route(nanos, jitterNanos, lossShare, cut);
            case JITTER -> new Route(delayNanos, nanos, lossShare, cut);
            case LOSS -> new Route(delayNanos, jitterNanos, rule.amount() / 100, cut);
            case CUT -> new Route(delayNanos, jitterNanos, lossShare, rule.amount() > 0);
        };
    }
}
