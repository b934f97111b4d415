package dev.vatline.kernel.flow;

import dev.vatline.base.Limits;

/** What work counts as, and how much of it one flow may do before others have a turn. */
public final class Costs {
    /** What a frame counts as on a link, beside its bytes: small ones take their receiver longer than their size suggests. */
    public static final int FRAME_BYTES = 192;

    /** A larger frame is cut up, so that other flows' frames can go between its parts. Half of this is a quantum on a link. */
    public static final int CHUNK_BYTES = Limits.PART_BYTES;

    /** A flow's quantum of the processor. */
    public static final long QUANTUM_NANOS = 500_000;

    /** A byte that is sent or saved takes time later, in the seal and the log. So 64 KiB are about one quantum. */
    public static final long NANOS_PER_BYTE = 8;

    /** A slice of one vat or one draining queue ends after this many turns or frames, or after a quantum. */
    public static final int SLICE_STEPS = 16;

    /** Even the briefest slice counts as one step of a full one. */
    static final long LEAST_SLICE_NANOS = QUANTUM_NANOS / SLICE_STEPS;

    private Costs() {}

    public static long nanos(long elapsedNanos, long handledBytes) {
        return Math.max(elapsedNanos, handledBytes * NANOS_PER_BYTE);
    }

    /** How heavy a slice is. It reaches a quantum if the slice handled a quantum's bytes, or ran for a whole {@link Portion}. */
    static long weight(long elapsedNanos, long handledBytes) {
        return nanos(elapsedNanos / (Portion.NANOS / QUANTUM_NANOS), handledBytes);
    }
}
