package dev.vatline.log.store;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys of a checkpoint's spaces that have only a few rows. Where all other rows are resident, one large row would otherwise
 * send every search for a new key to RocksDB. Any thread may use it.
 */
final class FewKeys {
    /** For one space, with what each key takes besides its bytes. */
    private static final int MOST_BYTES = 64 << 10;

    private static final int KEY_OVERHEAD_BYTES = 112;

    private final Set<ByteBuffer> keys = new HashSet<>();
    private final long[] bytes = new long[ReplicaRows.SPACES];
    private final BitSet unknown = new BitSet();

    synchronized boolean mayHave(int space, byte[] key) {
        return unknown.get(space) || keys.contains(ByteBuffer.wrap(key));
    }

    /** Returns whether the space's keys are still few. */
    synchronized boolean add(int space, byte[] key) {
        if (!unknown.get(space) && keys.add(ByteBuffer.wrap(key))) {
            bytes[space] += KEY_OVERHEAD_BYTES + key.length;
            unknown.set(space, bytes[space] > MOST_BYTES);
        }
        return !unknown.get(space);
    }

    synchronized void remove(int space, byte[] key) {
        if (!unknown.get(space) && keys.remove(ByteBuffer.wrap(key))) {
            bytes[space] -= KEY_OVERHEAD_BYTES + key.length;
        }
    }

    /** From now on, the spaces with {@code from <= space < to} may have any key. */
    synchronized void giveUp(int from, int to) {
        unknown.set(from, to);
    }
}
