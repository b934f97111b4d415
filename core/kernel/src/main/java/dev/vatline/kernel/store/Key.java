package dev.vatline.kernel.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The two numbers that find a row in a {@link Table}. Neither is negative. */
public record Key(long major, long minor) implements Comparable<Key> {
    /** After every row's key. */
    public static final Key END = new Key(Long.MAX_VALUE, Long.MAX_VALUE);

    private static final VarHandle NUMBER = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    @Override
    public int compareTo(Key other) {
        return major != other.major ? Long.compare(major, other.major) : Long.compare(minor, other.minor);
    }

    public static byte[] toBytes(Space space, long major, long minor) {
        byte[] bytes = new byte[1 + 2 * Long.BYTES];
        bytes[0] = space.code();
        return fill(bytes, major, minor);
    }

    /** For a space whose keys have bytes in place of a second number. */
    public static byte[] toBytes(Space space, long major, byte[] rest) {
        byte[] bytes = new byte[1 + Long.BYTES + rest.length];
        bytes[0] = space.code();
        NUMBER.set(bytes, 1, major);
        System.arraycopy(rest, 0, bytes, 1 + Long.BYTES, rest.length);
        return bytes;
    }

    public static Key of(byte[] bytes) {
        return new Key((long) NUMBER.get(bytes, 1), (long) NUMBER.get(bytes, 1 + Long.BYTES));
    }

    /** Changes the numbers of a stored key, and returns it. */
    static byte[] fill(byte[] bytes, long major, long minor) {
        NUMBER.set(bytes, 1, major);
        NUMBER.set(bytes, 1 + Long.BYTES, minor);
        return bytes;
    }
}
