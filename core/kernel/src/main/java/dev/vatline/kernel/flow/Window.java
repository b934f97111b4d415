package dev.vatline.kernel.flow;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * How much one connection may have undelivered: the same for a vat and for a client. Past it the source goes at the
 * slowest pace, which is never zero, so the call that would release a flood always gets through.
 *
 * <p>It is the soft limit, until a credit says that its call had to queue for a busy vat. It then closes to what is under
 * way, and widens again with each credit that says no such thing. Calls that are held behind a promise never narrow it.
 */
public final class Window {
    /** What a call costs to hold, beside its messages. */
    public static final int CALL_BYTES = 128;

    /** A source is also past its window while its own queue feeds a link that has this much on its way or waiting. */
    public static final long LINK_BACKLOG_BYTES = (Grants.MOST_LINK_CHUNKS + 8L) * Costs.CHUNK_BYTES;

    /** A link that has been silent for this long is cut off, and not just failing over. What waits for it counts as held. */
    public static final long SILENT_LINK_MILLIS = 5_000;

    /** The most that a client may send before it hears that it is saved. */
    public static final long MOST_CLIENT_BYTES = 8 << 20;

    /** A client that is past its window is let go on for this long at a time. */
    public static final long CLIENT_PACE_MILLIS = 100;

    /** A source may be this far ahead of the slowest pace, so one that sends less than that never has to queue. */
    public static final long FREE_DEBT_MILLIS = 250;

    /** How often a source looks again, when it waits for something that is moving. */
    public static final int MOVING_POLL_MILLIS = 4;

    /** And when it waits for calls that are held. */
    public static final int HELD_POLL_MILLIS = 250;

    /** However small its cache, a kernel with no more mail than this is not busy. */
    public static final int LEAST_BUSY_MAIL = 512;

    /** The count's standard error at the soft limit is one part in the square root of this. */
    private static final int SAMPLES_IN_SOFT_LIMIT = 4096;

    /** A narrow window must lapse, since it also counts calls that are held and may never be delivered. */
    private static final int NARROW_MILLIS = 1_000;

    /** An opening window doubles this often. If it opened at once, a surge would pour in before any credit could close it. */
    private static final int DOUBLING_MILLIS = 125;

    /** A window opens to at least about as many calls as a kernel holds before it is busy. */
    private static final int LEAST_OPENED_BYTES = 256 << 10;

    /** A link that has acknowledged nothing for this long may be failing over, and then no credit can come. */
    private static final int STALLED_MILLIS = 250;

    /** A window widens by one part in this many of what is delivered. */
    private static final int GROWTH = 8;

    /** A vat is busy with more mail than this, in a kernel that has too much in all. */
    private static final int BUSY_VAT_MAIL = 32;

    /** With more than this in a kernel, each call costs more, since collections and checkpoints copy the queues. */
    private static final int BUSY_KERNEL_MAIL = 2048;

    /** Slowing a vat costs its kernel a second queue, so that waits for this many times as much. */
    private static final int VAT_PATIENCE = 4;

    /** From the soft limit to twice that, the pace halves this many times, down to the slowest. */
    private static final int HALVINGS = 12;

    /** Its fractional part, in 64 bits. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private long narrowUntilMillis;
    private long narrowBytes;

    /** When a narrow window was last widened by a credit, or zero. */
    private long creditedMillis;

    /** What a sampled call is charged at least. */
    public static long sampleBytes(long softBytes) {
        return Math.max(1, softBytes / SAMPLES_IN_SOFT_LIMIT);
    }

    /**
     * What so many bytes are charged. Less than a sample is charged a whole one, or nothing, in fair proportion. Multiples of the
     * golden ratio spread the samples evenly over a sequence. Random ones would leave long gaps, in which no credit can slow a surge.
     */
    public static long sample(long bytes, long softBytes, long sequence) {
        return sampleOf(bytes, sampleBytes(softBytes), sequence);
    }

    /** The same, for samples of a given size. */
    public static long sampleOf(long bytes, long quantum, long sequence) {
        return Math.unsignedMultiplyHigh(sequence * GOLDEN_RATIO, quantum) >= bytes ? 0 : Math.max(bytes, quantum);
    }

    /** Whether one queue is so long, in a kernel with so much in all such queues, that those who fill it should wait. */
    public static boolean isBusy(long queued, long queuedInKernel, long cachedRows, boolean isCheapToSlow) {
        long mostMail = Math.clamp(cachedRows / 16, LEAST_BUSY_MAIL, BUSY_KERNEL_MAIL);
        return queued > BUSY_VAT_MAIL && queuedInKernel > mostMail * (isCheapToSlow ? 1 : VAT_PATIENCE);
    }

    /** How fast a source may go that is past the soft limit, and is not ahead of anything that moves. */
    public static long heldPace(long undeliveredBytes, long softBytes, long slowestBytesPerSecond) {
        double halvingsLeft = HALVINGS * Math.max(0, 2 - (double) undeliveredBytes / (double) softBytes);
        return (long) ((double) slowestBytesPerSecond * StrictMath.pow(2, halvingsLeft));
    }

    /**
     * How long all of a vat's senders pause after a turn has sent past its window. Each object may go at the slowest pace, so many
     * together would race to the hard cap. From a third of that, the vat is slowed as an object is from the soft limit.
     */
    public static long pauseMillis(long sentBytes, long undeliveredBytes, long hardBytes, long slowestBytesPerSecond) {
        long fromBytes = nearCapBytes(hardBytes);
        return undeliveredBytes <= fromBytes
                ? 0
                : Math.min(
                        HELD_POLL_MILLIS,
                        sentBytes * 1000 / heldPace(undeliveredBytes, fromBytes, slowestBytesPerSecond));
    }

    public static long nearCapBytes(long hardBytes) {
        return Math.max(1, hardBytes / 3);
    }

    /** Whether a source with nothing under way may only be between two leaders, and about to go on. */
    public boolean isWorthKeeping(long nowMillis) {
        return narrowUntilMillis + SILENT_LINK_MILLIS > nowMillis && narrowUntilMillis != 0;
    }

    /** Whether it is too soon for it to open. While credits are coming, one must first show that the last doubling did no harm. */
    public boolean isNewlyNarrow(long nowMillis) {
        boolean awaitsCredit = creditedMillis < narrowUntilMillis && creditedMillis + NARROW_MILLIS > nowMillis;
        return narrowUntilMillis > nowMillis || awaitsCredit;
    }

    public long bytes(long softBytes) {
        return narrowUntilMillis == 0 ? softBytes : Math.min(narrowBytes, softBytes);
    }

    /** Follows a credit for a call that had to queue. */
    public void narrow(long undeliveredBytes, long softBytes, long nowMillis) {
        narrowBytes = Math.max(sampleBytes(softBytes), undeliveredBytes - 1);
        narrowUntilMillis = nowMillis + NARROW_MILLIS;
    }

    /**
     * Notes that the source is waiting. Only such time opens a window, so time with no leader or no connection does not.
     *
     * @param stalledMillis how long the link that the source last used has acknowledged nothing
     */
    public void waited(long stalledMillis, long nowMillis) {
        boolean isFailingOver = stalledMillis > STALLED_MILLIS && stalledMillis < SILENT_LINK_MILLIS;
        narrowBytes = isFailingOver ? narrowBytes : Math.max(2 * narrowBytes, LEAST_OPENED_BYTES);
        narrowUntilMillis = nowMillis + (isFailingOver ? NARROW_MILLIS : DOUBLING_MILLIS);
    }

    /** Follows any other credit. */
    public void widen(long creditedBytes, long nowMillis) {
        narrowBytes += creditedBytes / GROWTH;
        creditedMillis = narrowUntilMillis == 0 ? 0 : nowMillis;
    }

    public void write(Encoder out) {
        out.number(narrowUntilMillis).number(narrowBytes);
    }

    /** Ends a connection's row with what does not go with a vat that moves. */
    public void writeEnd(Encoder out) {
        out.number(creditedMillis);
    }

    public void readEnd(Decoder in) {
        creditedMillis = in.number();
    }

    public static Window read(Decoder in) {
        Window window = new Window();
        window.narrowUntilMillis = in.number();
        window.narrowBytes = in.number();
        return window;
    }
}
