package dev.vatline.log.store;

import dev.vatline.base.Hashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key's latest change within one {@link Layer}. It is its own key in that layer's tables. */
final class Cell implements Checkpoint.Change, Comparable<Cell> {
    private final byte[] key;
    private final int hash;
    byte @Nullable [] value;

    /** Whether the layers beneath are known to have no such row. */
    boolean isFresh;

    Cell(byte[] key) {
        this.key = key;
        this.hash = Hashes.of(key, 0, key.length);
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
}
