package dev.vatline.bench.calls;

import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Zipf;

/** What callers and their checker both work out. */
final class CallMath {
    private static final int LATENCY_BITS = 8;

    private CallMath() {}

    static int key(long seed, long call, int objects) {
        return Zipf.rank(objects, Mix.of(seed, call));
    }

    static long term(int key, long count) {
        return Mix.of(key, count);
    }

    /** A time rounded up by less than one percent. */
    static long bucket(long nanos) {
        long step = Math.max(1, Long.highestOneBit(Math.max(1, nanos)) >> (LATENCY_BITS - 1));
        return (Math.max(0, nanos) / step + 1) * step;
    }
}
