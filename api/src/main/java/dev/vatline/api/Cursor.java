package dev.vatline.api;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A range of a {@link Table}'s keys, and a direction. It can be saved or passed to a later step, to go on from where a
 * turn stopped. It is not a snapshot: each read sees the rows as they are then.
 *
 * @param from the lowest encoded key
 * @param to the encoded key just past the range
 */
public record Cursor(byte[] from, byte[] to, boolean descending) {
    /** The same range, read from its other end. */
    public Cursor reversed() {
        return new Cursor(from, to, !descending);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Cursor that
                && Arrays.equals(from, that.from)
                && Arrays.equals(to, that.to)
                && descending == that.descending;
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(from), Arrays.hashCode(to), descending);
    }
}
