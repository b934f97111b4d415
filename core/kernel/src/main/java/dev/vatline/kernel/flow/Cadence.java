package dev.vatline.kernel.flow;

import dev.vatline.kernel.Output;
import java.util.List;

/**
 * Says how far apart a kernel's batches should be when its packets have far to go. The more turns it runs, the more of
 * them can share a commit and a packet. The wait is kept to a small part of the round trip that their senders face anyway.
 *
 * <p>Commits and their packets can take half of a loop's time, and on a loop with no slack every hop waits far longer than
 * for any batch. So batches move further apart until the loop has slack again. The kernel then also
 * asks its peers to write less often. Quicker machines would otherwise spend their own slack on packets that it has to read.
 */
final class Cadence {
    /** The rate and the round trip are averaged over about this long. */
    private static final double MEMORY_NANOS = 100_000_000;

    /** At 10,000 turns a second, batches are 4 ms apart. */
    private static final double NANOS_PER_TURN_A_SECOND = 400;

    /** A longer wait saves little more, and adds half of itself to each hop. */
    private static final long LONGEST_NANOS = 5_000_000;

    /** With fewer turns than this in about the last second, a kernel is quiet and never waits, even in a burst. */
    private static final int QUIET_TURNS = 400;

    private static final double SECOND_NANOS = 1e9;

    /** A client counts as near. Callers that are near and wait for each answer would lose far more than a longer batch saves. */
    private static final int ROUND_TRIP_PARTS = 8;

    /** A smaller share saves processor time, but lengthens every hop. See journal/design/stretched-batches.md. */
    private static final double MOST_BUSY_SHARE = 0.7;

    /** The loop's time is averaged over about this many batches, so that one burst delays no seal. */
    private static final int REMEMBERED_BATCHES = 8;

    /** What a loop with no slack can stretch a batch to, in time and as a part of the round trip. */
    private static final long LONGEST_STRETCH_NANOS = 20_000_000;

    private static final int STRETCHED_PARTS = 3;

    /** A packet costs about a sixth of this, so a longer batch would have little left to save. */
    private static final double STRETCH_NANOS_PER_PACKET = 800_000;

    /** A loop that is busier than this at that limit is about to fall behind, and its batches stretch up to twice as far. */
    private static final double STRAINED_SHARE = 0.85;

    private static final int STRAINED_STRETCH = 2;

    /** The gap that it asks for is a little under its own, since a peer's packets can leave only with that peer's batches. */
    private static final double GAP_SHARE = 0.75;

    private long sealedNanos;
    private double turns;
    private double turnsOfSecond;
    private double packets;
    private double roundTripsNanos;
    private long usualBusyNanos;
    private double usualPackets;

    /** @param busyNanos how long the kernel's loop has been busy since the last seal */
    void sealed(long nowNanos, long busyNanos, long batchTurns, List<Output> outputs) {
        usualBusyNanos += (Math.clamp(busyNanos, 0, STRAINED_STRETCH * LONGEST_STRETCH_NANOS) - usualBusyNanos)
                / REMEMBERED_BATCHES;
        usualPackets += (outputs.size() - usualPackets) / REMEMBERED_BATCHES;
        double gapNanos = (double) Math.abs(nowNanos - sealedNanos);
        turnsOfSecond = turnsOfSecond * Math.max(0, 1 - gapNanos / SECOND_NANOS) + (double) batchTurns;
        double kept = MEMORY_NANOS / (MEMORY_NANOS + gapNanos);
        sealedNanos = nowNanos;
        turns = turns * kept + (double) batchTurns;
        packets = packets * kept + outputs.size();
        roundTripsNanos *= kept;
        for (Output output : outputs) {
            roundTripsNanos += output instanceof Output.ForKernel packet ? packet.roundTripMillis() * 1e6 : 0;
        }
    }

    /**
     * As {@link #nanos()}, for a batch that only peers this far away are waiting for. A kernel that is neither quiet nor
     * busy thus commits at once for its neighbours and clients, and packets that have far to go ride on those commits.
     */
    long nanos(long roundTripMillis) {
        return isQuiet() ? 0 : Math.max(nanos(), (long) affordableNanos((double) roundTripMillis * 1e6));
    }

    /** The least time from one seal to the next. There is no wait in which no further turn is expected. */
    long nanos() {
        double turnsPerNano = turns / MEMORY_NANOS;
        double affordableNanos = affordableNanos(meanRoundTripNanos());
        double nanos = Math.min(turnsPerNano * SECOND_NANOS * NANOS_PER_TURN_A_SECOND, affordableNanos);
        return isQuiet() || nanos * turnsPerNano < 1 ? 0 : (long) Math.max(nanos, stretchedNanos());
    }

    /** As {@link #nanos()}, for a kernel that is behind. Work that is left at a seal becomes rows, which puts it further behind. */
    long longestNanos() {
        return nanos() == 0 ? 0 : (long) mostStretchedNanos();
    }

    /** How long each peer should leave between its packets. It is zero unless batches have stretched. */
    long packetGapNanos() {
        long nanos = nanos();
        return nanos > LONGEST_NANOS ? (long) (GAP_SHARE * (double) nanos) : 0;
    }

    private double stretchedNanos() {
        double mostNanos = mostStretchedNanos();
        double nanos = Math.min((double) usualBusyNanos / MOST_BUSY_SHARE, mostNanos);
        double strainedNanos = Math.min((double) usualBusyNanos / STRAINED_SHARE, STRAINED_STRETCH * mostNanos);
        // With only a few peers, or only near ones, longer batches would not help.
        return mostNanos > LONGEST_NANOS ? Math.max(nanos, strainedNanos) : nanos;
    }

    private double mostStretchedNanos() {
        double affordableNanos = Math.min(meanRoundTripNanos() / STRETCHED_PARTS, LONGEST_STRETCH_NANOS);
        return Math.min(affordableNanos, usualPackets * STRETCH_NANOS_PER_PACKET);
    }

    private double meanRoundTripNanos() {
        return roundTripsNanos / Math.max(1, packets);
    }

    private boolean isQuiet() {
        return turnsOfSecond < QUIET_TURNS;
    }

    private static double affordableNanos(double roundTripNanos) {
        return Math.min(roundTripNanos / ROUND_TRIP_PARTS, LONGEST_NANOS);
    }
}
