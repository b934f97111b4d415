package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Weighs what travels with a message beside its own bytes: the outcomes of the settled promises that it leads to. */
public final class SettledValues {
    /** Set aside for the fences and paths of a frame's references, which are known only as it is packed. */
    private static final int SPARE_BYTES = 1 << 20;

    private SettledValues() {}

    /** Whether a value's settled promises may make it more than one frame can hold. */
    public static boolean fillsFrame(Value value, LongFunction<@Nullable Outcome> outcomes) {
        long withCopies = sizeBytes(value.references(), outcomes, Integer.MAX_VALUE, Copy.FIXED_BYTES, Long.MAX_VALUE);
        return value.sizeBytes() + withCopies > Limits.FRAME_BYTES - SPARE_BYTES;
    }

    /** A message's size with its references' copies and its settled promises' values, or some size over the limit on that. */
    public static long messageBytes(Value message, LongFunction<@Nullable Outcome> outcomes) {
        long total = message.sizeBytes();
        long flatBytes = total + (long) Copy.FIXED_BYTES * message.references().length;
        if (flatBytes <= Limits.FRAME_BYTES && !hasPromise(message.references())) {
            return flatBytes;
        }
        Set<Long> seen = new HashSet<>();
        Deque<long[]> pending = new ArrayDeque<>(1);
        for (long[] names = message.references();
                names != null && total <= Limits.FRAME_BYTES;
                names = pending.poll()) {
            for (long name : names) {
                if (seen.add(name)) {
                    total += Copy.FIXED_BYTES;
                    Outcome outcome = Names.isPromise(name) ? outcomes.apply(name) : null;
                    if (outcome != null) {
                        total += outcome.sizeBytes();
                        pending.add(outcome.references());
                    }
                }
            }
        }
        return total;
    }

    /**
     * Reads no value's bytes.
     *
     * @param outcomes what the sender knows of each promise
     * @param mostEach the most that one value's bytes count as
     */
    public static long sizeBytes(long[] references, LongFunction<@Nullable Outcome> outcomes, int mostEach) {
        return sizeBytes(references, outcomes, mostEach, 0, Long.MAX_VALUE);
    }

    /** Their whole size, or some size over {@code mostBytes}. It stops there, since a failure's text is read with its row. */
    public static long sizeUpTo(long[] references, LongFunction<@Nullable Outcome> outcomes, long mostBytes) {
        return sizeBytes(references, outcomes, Integer.MAX_VALUE, 0, mostBytes);
    }

    private static long sizeBytes(
            long[] references,
            LongFunction<@Nullable Outcome> outcomes,
            int mostEach,
            int bytesPerName,
            long mostBytes) {
        if (!hasPromise(references)) {
            return 0;
        }
        long total = 0;
        Set<Long> seen = new HashSet<>();
        Deque<long[]> pending = new ArrayDeque<>();
        for (long[] names = references; names != null; names = pending.poll()) {
            total += (long) bytesPerName * names.length;
            for (long name : names) {
                if (total > mostBytes) {
                    return total;
                }
                Outcome outcome = Names.isPromise(name) && seen.add(name) ? outcomes.apply(name) : null;
                total += outcome == null ? 0 : outcome.sizeBytes();
                if (outcome instanceof Outcome.Data(Value value)) {
                    total -= Math.max(0, value.contentBytes() - mostEach);
                    pending.add(value.references());
                }
            }
        }
        return total;
    }

    private static boolean hasPromise(long[] names) {
        for (long name : names) {
            if (Names.isPromise(name)) {
                return true;
            }
        }
        return false;
    }
}
