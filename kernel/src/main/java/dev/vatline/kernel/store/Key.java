package dev.vatline.kernel.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The two numbers that find a row in a {@link Table}. Neither is negative. */
public record Key(long major, long minor) {
    byte[] toBytes(Space space) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(space.code())
                .putLong(major)
                .putLong(minor)
                .array();
    }

    static Key of(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new Key(buffer.getLong(1), buffer.getLong(1 + Long.BYTES));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key that && major == that.major && minor == that.minor;
    }

    @Override
    public int hashCode() {
        return (int) (((major * 0x9E37_79B9_7F4A_7C15L + minor) * 0xD6E8_FEB8_6659_FD93L) >>> 32);
    }
}
