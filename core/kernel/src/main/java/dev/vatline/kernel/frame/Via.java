package dev.vatline.kernel.frame;

import dev.vatline.base.Names;
import java.util.Arrays;

/**
 * Lists of the promises that a frame has come through, in order. They are never changed in place. After each promise stands the
 * system vat of its home, except in lists from format 2 and before.
 */
public final class Via {
    public static final long[] NONE = {};

    /** Stands in a list that has lost some promises, because nobody held them any more. */
    public static final long PRUNED = Names.host(0);

    private Via() {}

    public static long[] of(long promise, int home) {
        return new long[] {promise, Names.systemVat(home)};
    }

    /** Whether the name at an index is a promise, and the next one says where its home is. */
    public static boolean hasHome(long[] via, int index) {
        return Names.isPromise(via[index]) && index + 1 < via.length && Names.isSystemVat(via[index + 1]);
    }

    /** How many promises a list has. */
    public static int count(long[] via) {
        int promises = 0;
        for (long name : via) {
            promises += Names.isPromise(name) ? 1 : 0;
        }
        return promises;
    }

    public static long[] promises(long[] via) {
        return via.length == 0
                ? via
                : Arrays.stream(via).filter(Names::isPromise).toArray();
    }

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
