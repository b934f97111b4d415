package dev.vatline.kernel.examine;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** An endless array of zeros, or a stack, whose pages need not be in the heap. */
public final class Longs {
    public static final int PAGE_LONGS = 1 << 12;

    /** Gives out pages of {@link #PAGE_LONGS} zeros. */
    public interface Pages {
        Pages IN_HEAP = () -> LongBuffer.allocate(PAGE_LONGS);

        LongBuffer next();
    }

    private final Pages source;
    private final List<LongBuffer> pages = new ArrayList<>();
    private long pushed;

    public Longs(Pages source) {
        this.source = source;
    }

    public long get(long index) {
        int page = Math.toIntExact(index / PAGE_LONGS);
        return page < pages.size() ? pages.get(page).get((int) (index % PAGE_LONGS)) : 0;
    }

    void set(long index, long value) {
        int page = Math.toIntExact(index / PAGE_LONGS);
        while (page >= pages.size()) {
            pages.add(source.next());
        }
        pages.get(page).put((int) (index % PAGE_LONGS), value);
    }

    /** Returns the sum. */
    long add(long index, long change) {
        long sum = get(index) + change;
        set(index, sum);
        return sum;
    }

    public void push(long value) {
        set(pushed++, value);
    }

    long pop() {
        return get(--pushed);
    }

    /** How many have been pushed and not popped. */
    public long size() {
        return pushed;
    }
}
