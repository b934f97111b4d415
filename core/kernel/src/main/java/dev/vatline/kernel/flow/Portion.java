package dev.vatline.kernel.flow;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets heavy work into a kernel one portion for each commit. A small call needs several rounds of the loop and a sync in
 * each kernel that it passes, and would otherwise find megabytes, or a slow turn, ahead of it every time.
 *
 * <p>When a portion is spent, heavy flows rest for one step, and then until all that was sealed by the end of
 * that step has committed. Small rows make a commit little slower, so that wait lasts no longer than the portion's large values and slow turns cost.
 */
public final class Portion {
    /** A portion's size, in {@link Costs}. The pause after a portion includes its seal, and never lasts longer than the portion cost. */
    public static final long NANOS = 2_000_000;

    /** Heavy work is slowed to an eighth of its pace or less by a log or a link that is behind, and never stopped. */
    private static final long STRAINED_REST_NANOS = 100_000_000;

    private static final int STRAINED_SLOWDOWN = 8;

    /** A portion that cost this much could fill a link by itself. */
    private static final long OVERSIZED_NANOS = Costs.nanos(0, (long) Grants.MOST_LINK_CHUNKS * Costs.CHUNK_BYTES);

    private enum Phase {
        OPEN,
        SEALED,
        FIRST_STEP,
        COMMITTING
    }

    private final LongSupplier nanos;
    private Phase phase = Phase.OPEN;
    private long sizeNanos = NANOS;
    private long roundNanos;
    private long spentNanos;
    private long spentBulkNanos;
    private long sealedBulkNanos;
    private long workedNanos;
    private long sealedNanos;
    private long sealedCostNanos;
    private int committingBatches;
    private int awaitedBatches;

    /** @param nanos a steady clock */
    public Portion(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /**
     * Whether heavy work may go on.
     *
     * @param isStrained whether what the work feeds is falling behind
     * @param isLinkBehind that only spaces oversized portions out. Vats that waited for a link would leave their mail
     *     unread, and so hold up the links into their own kernel.
     */
    public boolean hasRoom(BooleanSupplier isStrained, BooleanSupplier isLinkBehind) {
        if (phase == Phase.COMMITTING) {
            boolean waits = awaitedBatches > 0
                    || (sealedCostNanos >= sizeNanos + OVERSIZED_NANOS && isLinkBehind.getAsBoolean());
            long restNanos = isStrained.getAsBoolean()
                    ? Math.max(STRAINED_REST_NANOS, STRAINED_SLOWDOWN * sealedCostNanos)
                    : waits ? sealedBulkNanos : 0;
            phase = nanos.getAsLong() - workedNanos >= restNanos ? Phase.OPEN : phase;
        }
        return phase == Phase.OPEN && !isSpent();
    }

    public void spend(long bulkNanos) {
        spend(bulkNanos, bulkNanos);
    }

    /** The same for work of which only {@code bulkNanos} is for large values or slow turns. */
    public void spend(long costNanos, long bulkNanos) {
        if (costNanos > 0) {
            spentNanos += costNanos;
            spentBulkNanos += bulkNanos;
            workedNanos = phase == Phase.OPEN ? nanos.getAsLong() : workedNanos;
        }
    }

    /** Whether heavy work is in the rest after a portion, as {@link #hasRoom} last found. */
    public boolean isResting() {
        return phase != Phase.OPEN;
    }

    /** Whether the open batch ends a portion, and so should be sealed. */
    public boolean isSpent() {
        return spentNanos >= sizeNanos;
    }

    public void sealed() {
        committingBatches++;
        if (isSpent()) {
            if (phase == Phase.OPEN) {
                sealedNanos = nanos.getAsLong();
                sealedCostNanos = spentNanos;
                sealedBulkNanos = spentBulkNanos;
                phase = Phase.SEALED;
            }
            spentNanos = 0;
            spentBulkNanos = 0;
        }
    }

    /** Returns whether it needs another step to go on. */
    public boolean stepEnded() {
        if (phase == Phase.FIRST_STEP) {
            resize(nanos.getAsLong() - sealedNanos);
            awaitedBatches = committingBatches;
            phase = Phase.COMMITTING;
        } else if (phase == Phase.SEALED) {
            phase = Phase.FIRST_STEP;
        }
        return phase == Phase.FIRST_STEP;
    }

    /** Each rest takes rounds of the loop. While those are long, a usual portion would leave heavy flows next to nothing. */
    private void resize(long lastRoundNanos) {
        long usualNanos = Math.min(roundNanos, lastRoundNanos);
        sizeNanos = Math.clamp(usualNanos - StepTimer.LONG_NANOS, NANOS, StepTimer.LONGEST_NANOS);
        roundNanos = lastRoundNanos;
    }

    /** Returns whether that was the last batch that it waited for. */
    public boolean committed() {
        committingBatches--;
        return awaitedBatches > 0 && --awaitedBatches == 0;
    }
}
