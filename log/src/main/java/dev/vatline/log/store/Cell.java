package dev.vatline.log.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key's latest change within one {@link Layer}. It is its own key in that layer's tables. */
final class Cell implements Checkpoint.Change, Comparable<Cell> {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MIXER = 0x9E37_79B9_7F4A_7C15L;

    private final byte[] key;
    private final int hash;
    byte @Nullable [] value;

    /** Whether the layers beneath are known to have no such row. */
    boolean isFresh;

    Cell(byte[] key) {
        this.key = key;
        this.hash = hash(key);
    }

    Cell(Cell original) {
        key = original.key;
        hash = original.hash;
        value = original.value;
    }

    @Override
    public byte[] key() {
        return key;
    }

    @Override
    public byte @Nullable [] value() {
        return value;
    }

    int space() {
        return key[0] & 0xFF;
    }

    @Override
    public int compareTo(Cell other) {
        return Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Cell cell && Arrays.equals(key, cell.key);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    /** Arrays.hashCode gives a million consecutive counters only about 16,000 hashes. */
    private static int hash(byte[] key) {
        long hash = key.length;
        int offset = 0;
        for (; offset + Long.BYTES <= key.length; offset += Long.BYTES) {
            hash = mix(hash ^ (long) LONG.get(key, offset));
        }
        long tail = 0;
        for (; offset < key.length; offset++) {
            tail = tail << 8 | (key[offset] & 0xFF);
        }
        return (int) mix(hash ^ tail);
    }

    private static long mix(long value) {
        long product = (value ^ value >>> 32) * MIXER;
        return product ^ product >>> 32;
    }
}
