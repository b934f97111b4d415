package dev.vatline.kernel.store;


/**
 * The keys of rows that will soon be needed, for {@link Table#prefetch}. A search waits for memory three times in a row. The
 * processor overlaps many searches' waits, but only in a loop of a few instructions that decides nothing by what it waits for.
 */
public final class Probes {
    public static final int MOST = 64;

    final long[] majors = new long[MOST];
    final long[] minors = new long[MOST];
    final int[] buckets = new int[MOST];
    int count;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    /** Does nothing if it is full. */
    public void add(long major, long minor) {
        if (count < MOST) {
            majors[count] = major;
            minors[count++] = minor;
        }
    }

    public int size() { return count; }

    public long major(int index) { return majors[index]; }

    public long minor(int index) { return minors[index]; }

public Probes clear() { count = 0; return this; }

    /** Takes something that was read only to have it in the processor's cache. */
    public void touched(long number) { sum += number; }
}
