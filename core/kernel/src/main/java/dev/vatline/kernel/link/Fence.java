package dev.vatline.kernel.link;

import dev.vatline.kernel.frame.Via;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Fences: sets of positions, on links into one home, that a frame must follow. They are never changed in place.
 *
 * <p>A fence cannot be reduced to the highest position of each sender, because frames pass out of order.
 */
public final class Fence {
    public static final long[] NONE = {};

    private Fence() {}

    public static long[] of(long position) {
        return with(NONE, position);
    }

    public static long[] with(long[] fence, long position) {
        if (position == Position.NONE || Via.contains(fence, position)) {
            return fence;
        }
        long[] wider = Arrays.copyOf(fence, fence.length + 1);
        wider[fence.length] = position;
        return wider;
    }

    public static long[] union(long[] fence, long[] other) {
        long[] union = fence;
        for (long position : other) {
            union = with(union, position);
        }
        return union;
    }

    public static long[] without(long[] fence, LongPredicate hasPassed) {
        long[] rest = NONE;
        int kept = 0;
        for (long position : fence) {
            if (!hasPassed.test(position)) {
                rest = kept == 0 ? new long[fence.length] : rest;
                rest[kept++] = position;
            }
        }
        return kept == rest.length ? rest : Arrays.copyOf(rest, kept);
    }
}
