package dev.vatline.log.store;

import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row or its deletion. Its key and value are ranges of arrays that may hold much else, so making one copies nothing. None is used
 * again after its batch, since the collector needs a memory fence at each reference that is stored in an old object.
 */
public final class Cell implements Checkpoint.Change, Comparable<Cell> {
    /** What a cell with arrays of its own takes, besides their contents. */
    static final int HEAP_BYTES = 80;

    byte[] keys;
    int keyFrom;
    int keyTo;

    /** Null for a deletion. */
    byte @Nullable [] values;

    int valueFrom;
    int valueTo;

    /** Whether there is known to be no older row with this key beneath it. */
    boolean isFresh;

    /** Whether the value is a {@link Patch}. That is only ever so in a batch of the log. */
    boolean isPatch;

    /** Whether its arrays are just its key and value, and will never change. */
    private boolean ownsArrays;

    /** The key's, or zero if that is not known yet. */
    int hash;

    /** A deletion, until it is given a value. */
    Cell(byte[] keys, int keyFrom, int keyTo, boolean isFresh) {
        this.keys = keys;
        this.keyFrom = keyFrom;
        this.keyTo = keyTo;
        this.isFresh = isFresh;
    }

    Cell(byte[] key, byte @Nullable [] value, boolean isFresh) {
        this(key, 0, key.length, isFresh);
        setValue(value, 0, value == null ? 0 : value.length);
        ownsArrays = true;
    }

    /** One to search with, or a deletion. */
    Cell(byte[] key) {
        this(key, null, false);
    }

    /** A deletion, until it is given a value. It is made of {@code spent}, if there is one, which nothing may refer to any more. */
    static Cell reusing(@Nullable Cell spent, byte[] keys, int keyFrom, int keyTo, boolean isFresh) {
        if (spent == null) {
            return new Cell(keys, keyFrom, keyTo, isFresh);
        }
        spent.keys = keys;
        spent.keyFrom = keyFrom;
        spent.keyTo = keyTo;
        spent.isFresh = isFresh;
        spent.setValue(null, 0, 0);
        spent.isPatch = false;
        spent.ownsArrays = false;
        spent.hash = 0;
        return spent;
    }

    @Override
    public byte[] key() {
        return ownsArrays ? keys : detachedKey();
    }

    @Override
    public byte @Nullable [] value() {
        return values == null || ownsArrays ? values : Arrays.copyOfRange(values, valueFrom, valueTo);
    }

    @Override
    public int compareTo(Cell other) {
        return PackedRow.compare(keys, keyFrom, keyTo, other);
    }

    /** The same, in arrays that will not change. */
    Cell detached() {
        return new Cell(detachedKey(), value(), isFresh);
    }

    byte[] detachedKey() {
        return Arrays.copyOfRange(keys, keyFrom, keyTo);
    }

    void setValue(byte @Nullable [] array, int from, int to) {
        values = array;
        valueFrom = from;
        valueTo = to;
    }

    Cell withFreshness(boolean fresh) {
        if (fresh == isFresh) {
            return this;
        }
        Cell copy = new Cell(keys, keyFrom, keyTo, fresh);
        copy.setValue(values, valueFrom, valueTo);
        copy.ownsArrays = ownsArrays;
        return copy;
    }

    /** Takes what an encoder holds until its next use. */
    void setValue(Encoder value) {
        setValue(value.buffer(), 0, value.size());
        ownsArrays = false;
    }

    Cell deletion() {
        return new Cell(keys, keyFrom, keyTo, false);
    }

    boolean hasValueOf(Cell other) {
        return values != null
                && other.values != null
                && Arrays.equals(values, valueFrom, valueTo, other.values, other.valueFrom, other.valueTo);
    }

    /** Whether a row that was found in the layer being written has a value that may be overwritten where it lies. */
    boolean isOverwritable() {
        return values != null && !ownsArrays;
    }

    /** Takes the bytes of a value of the same length. */
    void overwrite(Cell other) {
        System.arraycopy(
                Objects.requireNonNull(other.values),
                other.valueFrom,
                Objects.requireNonNull(values),
                valueFrom,
                valueLength());
    }

    boolean isDeletion() {
        return values == null;
    }

    int space() {
        return keys[keyFrom] & 0xFF;
    }

    int keyLength() {
        return keyTo - keyFrom;
    }

    /** Whether its key is more than two {@linkplain #keyWord words}. Nearly all such keys were chosen by a program or a client. */
    boolean hasLongKey() {
        return keyLength() > 1 + 2 * Long.BYTES;
    }

    int valueLength() {
        return valueTo - valueFrom;
    }

    /** Eight bytes of the key after its space, or the next eight, padded with zeros. These sort as keys do, or tie. */
    long keyWord(int number) {
        return keyWordAt(1 + number * Long.BYTES);
    }

    long keyWordAt(int offset) {
        int from = keyFrom + offset;
        if (from + Long.BYTES <= keyTo) {
            return PackedRow.wordAt(keys, from);
        }
        long word = 0;
        for (int at = from; at < keyTo; at++) {
            word |= (keys[at] & 0xFFL) << (Byte.SIZE * (from + Long.BYTES - 1 - at));
        }
        return word;
    }

    /** Its two highest bits are set. */
    int keyHash() {
        if (hash == 0) {
            hash = Hashes.of(keys, keyFrom, keyTo) | 0xC000_0000;
        }
        return hash;
    }
}
