package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** What a vat did lately, as a guess at what it will do next. */
final class Habits {
    static final int NO_KERNEL = -1;

    private static final long BURST_MEMORY_MILLIS = 60_000;

    /** One light slice says little: a new vat's first is its constructor. */
    private static final int TRUSTED_SLICES = 5;

    /** Since when it has been kept waiting for a link or the disk, or zero. */
    long waitingSinceMillis;

    /** In a row, and zero only after a heavy one. */
    private int lightSlices = 1;

    private boolean wasLeftIdle;
    private int burstKernel = NO_KERNEL;
    private long burstMillis;

    void ran(boolean isHeavy, boolean isIdle) {
        lightSlices = isHeavy ? 0 : Math.min(lightSlices + 1, TRUSTED_SLICES);
        wasLeftIdle = isIdle;
    }

    /** A burst is often followed by a light slice, which pays its debt or hears its answers. */
    boolean looksHeavy(long nowMillis) {
        return lightSlices == 0 || burstKernel(nowMillis) != NO_KERNEL;
    }

    /** Whether its last few slices each changed and sent little. */
    boolean isLight() {
        return lightSlices == TRUSTED_SLICES;
    }

    /** Whether its next slice is likely to be short, and to leave it nothing to do. */
    boolean isBrief() {
        return isLight() && wasLeftIdle;
    }

    void burst(int kernel, long nowMillis) {
        burstKernel = kernel;
        burstMillis = nowMillis;
    }

    /** Where it has lately sent much in one slice, or {@link #NO_KERNEL}. */
    int burstKernel(long nowMillis) {
        if (nowMillis - burstMillis >= BURST_MEMORY_MILLIS) {
            burst(NO_KERNEL, 0);
        }
        return burstKernel;
    }

    void write(Encoder out) {
        out.number(lightSlices).flag(wasLeftIdle).number(waitingSinceMillis);
        out.number(burstKernel + 1L).number(burstMillis);
    }

    static Habits read(Decoder in) {
        Habits habits = new Habits();
        habits.lightSlices = in.count();
        habits.wasLeftIdle = in.flag();
        habits.waitingSinceMillis = in.number();
        habits.burst(in.count() - 1, in.number());
        return habits;
    }
}
