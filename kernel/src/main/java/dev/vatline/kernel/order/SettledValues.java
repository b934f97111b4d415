package dev.vatline.kernel.order;

import dev.vatline.base.Names;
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
    private SettledValues() {}

    /**
     * Reads no value's bytes.
     *
     * @param outcomes what the sender knows of each promise
     * @param mostEach the most that one value's bytes count as
     */
    public static long sizeBytes(long[] references, LongFunction<@Nullable Outcome> outcomes, int mostEach) {
        if (!hasPromise(references)) {
            return 0;
        }
        long total = 0;
        Set<Long> seen = new HashSet<>();
        Deque<long[]> pending = new ArrayDeque<>();
        for (long[] names = references; names != null; names = pending.poll()) {
            for (long name : names) {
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
