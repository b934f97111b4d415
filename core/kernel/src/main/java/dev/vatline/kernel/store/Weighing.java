package dev.vatline.kernel.store;

import dev.vatline.wire.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A count of a vat's table rows that is under way, in the order of their whole keys. It is not stored. */
public final class Weighing {
    long rows;
    long rowBytes;
    long keyBytes;

    private long object;
    private byte[] lastKey = {};

    /** All objects before this one have been counted. */
    public long object() {
        return object;
    }

    /** The last of that object's rows to be counted, or empty. */
    public byte[] lastKey() {
        return lastKey;
    }

    public void goTo(long nextObject) {
        if (nextObject != object) {
            object = nextObject;
            lastKey = new byte[0];
        }
    }

    public void count(byte[] key, Value row) {
        lastKey = key;
        follow(key, null, row);
    }

    /** A row that has yet to be reached will be counted as it is then. */
    void follow(byte[] key, @Nullable Value old, @Nullable Value row) {
        boolean isCounted = lastKey.length > 0
                ? Arrays.compareUnsigned(key, lastKey) <= 0
                : Arrays.compareUnsigned(key, Key.toBytes(Space.OBJECT_ROWS, object, lastKey)) < 0;
        if (isCounted) {
            rows += SavedSizes.addedRows(old, row);
            rowBytes += SavedSizes.addedBytes(old, row);
            keyBytes += SavedSizes.addedKeyBytes(key, old, row);
        }
    }
}
