package dev.vatline.bench.chain;

import java.time.Duration;

/** The operations that make up a settlement network's peak, and what one node carries of it. */
enum PeakMix {
    /** Ten hops, from an account along random links. */
    CHAIN(0.525, Plan.HOPS),
    /** Reserves on an account, and hands the account to a third vat, which settles there. One call in ten hands over. */
    HAND_OVER(0.30, 3),
    OVERDRAFT(0.01, 1),
    DEPOSIT(0.066, 1);

    static final int CALLS_PER_NODE_SECOND = 420;
    static final int PROMISES_PER_NODE = 5000;

    /** Each unresolved promise is replaced after this long. Those calls are the rest of the load, 9.9% of it. */
    static final Duration PROMISE_LIFE = Duration.ofMinutes(2);

    /** How many operations start for each call of the whole load. */
    static final double OPERATIONS_PER_CALL = operationsPerCall();

    final int calls;
    private final double shareOfCalls;

    PeakMix(double shareOfCalls, int calls) {
        this.shareOfCalls = shareOfCalls;
        this.calls = calls;
    }

    /** @param unit from zero up to one */
    static PeakMix draw(double unit) {
        double left = unit * OPERATIONS_PER_CALL;
        for (PeakMix operation : values()) {
            left -= operation.shareOfCalls / operation.calls;
            if (left < 0) {
                return operation;
            }
        }
        return DEPOSIT;
    }

    private static double operationsPerCall() {
        double sum = 0;
        for (PeakMix operation : values()) {
            sum += operation.shareOfCalls / operation.calls;
        }
        return sum;
    }
}
