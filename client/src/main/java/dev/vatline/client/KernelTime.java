package dev.vatline.client;

import dev.vatline.base.Versions;
import dev.vatline.platform.Loop;

/**
 * Dates requests by the time of the session's kernel, so that an {@code end} that is held up on its way there spares a later vat. An
 * answer is old when it is heard, so a date errs toward too early. That is safe for an end, but a creation that is dated too early
 * is not spared, so a slow answer is followed by another question. The loop owns it.
 */
final class KernelTime {
    private static final long ASK_EVERY_MILLIS = 10_000;

    private static final long SLOW_MILLIS = 500;

    /** Of slow answers in a row, only so many are followed by a question, since some links are always slow. */
    private static final int MOST_REPEATS = 10;

    /** Two clocks drift apart by less than one part in this many. */
    private static final long DRIFT_PARTS = 1000;

    private final Loop loop;
    private boolean canAsk;
    private boolean isKnown;
    private boolean owesRepeat;
    private int repeats;
    private long askedMillis;
    private long heardMillis;
    private long offsetMillis;

    KernelTime(Loop loop) {
        this.loop = loop;
    }

    /** Returns whether to ask on this connection. The answer comes before any request can be sent. */
    boolean connectionOpened(int version) {
        canAsk = version >= Versions.V7;
        isKnown = false;
        owesRepeat = false;
        repeats = 0;
        askedMillis = loop.elapsedMillis();
        return canAsk;
    }

    /** Whether a question should go along with the next packet. */
    boolean takeQuestion() {
        if (!canAsk || loop.elapsedMillis() - askedMillis < ASK_EVERY_MILLIS) {
            return false;
        }
        askedMillis = loop.elapsedMillis();
        return true;
    }

    /** Whether a question should go now, with no request beside it. */
    boolean takeRepeat() {
        if (!owesRepeat) {
            return false;
        }
        owesRepeat = false;
        repeats++;
        askedMillis = loop.elapsedMillis();
        return true;
    }

    /** An answer that was slow does not undo what a quicker one has shown, but the kernel's time was no later at the question. */
    void heard(long kernelMillis) {
        long nowMillis = loop.elapsedMillis();
        long leastMillis = isKnown ? offsetMillis - (nowMillis - heardMillis) / DRIFT_PARTS : Long.MIN_VALUE;
        offsetMillis = Math.min(Math.max(kernelMillis - nowMillis, leastMillis), kernelMillis - askedMillis);
        heardMillis = nowMillis;
        isKnown = true;
        boolean isSlow = nowMillis - askedMillis > SLOW_MILLIS;
        repeats = isSlow ? repeats : 0;
        owesRepeat = isSlow && repeats < MOST_REPEATS;
    }

    /** The kernel's time at a reading of {@link Loop#elapsedMillis}, or zero if it has not said. */
    long at(long elapsedMillis) {
        return isKnown ? Math.max(1, elapsedMillis + offsetMillis) : 0;
    }
}
