package dev.vatline.log.store;

import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * The arrays that one replica's {@linkplain Layer layers} lie in. Many rows get slabs, which fill a region of the collector each and are
 * used again after a checkpoint. So they are never copied in a pause, and leave no garbage in the old generation.
 */
final class SlabPool {
    /** An ordinary array, for rows that are too few for slabs. */
    static final int SMALL_BYTES = 64 << 10;

    /** One of a node's regions, less an array's header. */
    private static final int SLAB_BYTES = (4 << 20) - 64;

    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();

    /** An array for some of about this many bytes. It may hold anything. */
    byte[] take(long expectedBytes) {
        if (expectedBytes < 2L * SLAB_BYTES) {
            return new byte[SMALL_BYTES];
        }
        return spare.isEmpty() ? new byte[SLAB_BYTES] : spare.remove();
    }

    /** Replaces the spare arrays with these, which nothing may read any more. */
    void refill(Stream<byte[]> arrays) {
        spare.clear();
        arrays.filter(array -> array.length == SLAB_BYTES).distinct().forEach(spare::add);
    }
}
