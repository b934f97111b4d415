package dev.vatline.kernel.frame;

import java.util.Arrays;

/** Lists of the promises that a frame has come through, in order. They are never changed in place. */
public final class Via {
    public static final long[] NONE = {};

    private Via() {}

    public static boolean contains(long[] via, long promise) {
        for (long name : via) {
            if (name == promise) {
                return true;
            }
        }
        return false;
    }

    public static long[] join(long[] first, long[] second) {
        if (first.length == 0 || second.length == 0) {
            return first.length == 0 ? second : first;
        }
        long[] joined = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, joined, first.length, second.length);
        return joined;
    }
}
