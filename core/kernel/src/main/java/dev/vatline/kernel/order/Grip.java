package dev.vatline.kernel.order;

import java.util.Arrays;
import java.util.stream.LongStream;

/** What a {@link Survey} keeps of one holder's reference. */
record Grip(int kernel, long holder, long name, int home, boolean isStranded, long[] followed) {
    Grip(int kernel, long holder, Handle handle, boolean isStranded) {
        this(kernel, holder, handle.name, handle.home, isStranded, handle.followed());
    }

    long[] pack() {
        return LongStream.concat(LongStream.of(kernel, holder, name, home, isStranded ? 1 : 0), Arrays.stream(followed))
                .toArray();
    }

    static Grip unpack(long[] it) {
        return new Grip((int) it[0], it[1], it[2], (int) it[3], it[4] == 1, Arrays.copyOfRange(it, 5, it.length));
    }
}
