package dev.vatline.kernel.store;

import java.nio.ByteBuffer;

/** The two numbers that find a row in a {@link Table}. Neither is negative. */
public record Key(long major, long minor) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
        return major != other.major ? Long.compare(major, other.major) : Long.compare(minor, other.minor);
    }

    public static byte[] toBytes(Space space, long major, long minor) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(space.code())
                .putLong(major)
                .putLong(minor)
                .array();
    }

    public static Key of(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new Key(buffer.getLong(1), buffer.getLong(1 + Long.BYTES));
    }
}
