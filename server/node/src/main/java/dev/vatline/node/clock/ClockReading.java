package dev.vatline.node.clock;

/** The range in which a clock's {@linkplain ClusterTime#wallOffsetMillis offset} lies. */
record ClockReading(long leastMillis, long mostMillis) {
    /** The reading of a clock that was read at some moment between a question and its answer. */
    static ClockReading of(long readMillis, long askedMillis, long answeredMillis) {
        return new ClockReading(readMillis - answeredMillis, readMillis - askedMillis);
    }

    /** This machine's own offset if it fits, since that is exact. Otherwise the earliest, so that nothing happens early. */
    long choose(long ownMillis) {
        return contains(ownMillis) ? ownMillis : leastMillis;
    }

    boolean contains(long offsetMillis) {
        return leastMillis <= offsetMillis && offsetMillis <= mostMillis;
    }
}
