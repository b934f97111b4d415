package dev.vatline.kernel.flow;

import dev.vatline.kernel.Output;
import java.util.List;

/**
 * Says how far apart a kernel's batches should be when its packets have far to go. The more turns it runs, the more of
 * them can share a commit and a packet. The wait is kept to a small part of the round trip that their senders face anyway.
 */
public final class Cadence {
    /** The rate and the round trip are averaged over about this long. */
    private static final double MEMORY_NANOS = 100_000_000;

    /** At 10,000 turns a second, batches are 2.5 ms apart. */
    private static final double NANOS_PER_TURN_A_SECOND = Integer.getInteger("trial.cadence", 250);

    private static final int EXCESS_GAIN = Integer.getInteger("trial.excess", 0);
    private static final int ROUND_TRIP_PARTS = Integer.getInteger("trial.parts", 8);

    private long sealedNanos;
    private double turns;
    private double packets;
    private double roundTripsNanos;
    private double bestCommitNanos = 1e9;
    private double usualCommitNanos;

    public void sealed(long nowNanos, long batchTurns, List<Output> outputs) {
        double kept = MEMORY_NANOS / (MEMORY_NANOS + (double) Math.abs(nowNanos - sealedNanos));
        sealedNanos = nowNanos;
        turns = turns * kept + (double) batchTurns;
        packets = packets * kept + outputs.size();
        roundTripsNanos *= kept;
        for (Output output : outputs) {
            roundTripsNanos += output instanceof Output.ForKernel packet ? packet.roundTripMillis() * 1e6 : 0;
        }
    }

    /** Notes how long a batch with turns took to commit. */
    public void committed(long nanos) {
        bestCommitNanos = Math.min((double) nanos, bestCommitNanos * 1.002);
        usualCommitNanos += (Math.min((double) nanos, bestCommitNanos + 1e7) - usualCommitNanos) / 16;
    }

    /** The least time from one seal to the next. */
    public long nanos() {
        double wantedNanos = turns * 1e9 / MEMORY_NANOS * NANOS_PER_TURN_A_SECOND;
        wantedNanos += Math.clamp(EXCESS_GAIN * (usualCommitNanos - bestCommitNanos), 0, 4 * wantedNanos);
        return (long) Math.min(wantedNanos, roundTripsNanos / Math.max(1, packets) / ROUND_TRIP_PARTS);
    }
}
