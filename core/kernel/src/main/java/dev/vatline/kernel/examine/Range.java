package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Space;
import java.nio.ByteBuffer;

/** The rows of one space with {@code from <= key < to}. Both keys leave out the space's own byte. */
public record Range(Space space, byte[] from, byte[] to) {
    public static Range all(Space space) {
        return new Range(space, new byte[0], key(Long.MAX_VALUE));
    }

    /** The rows with one major key. */
    public static Range under(Space space, long major) {
        return new Range(space, key(major), key(major + 1));
    }

    public static Range under(Space space, long major, long fromMinor) {
        return new Range(space, key(major, fromMinor), key(major + 1));
    }

    /** The rows whose major key is a name that this kernel made. */
    public static Range madeBy(Space space, int kernel) {
        return new Range(
                space, key(Names.of(kernel, 0, Names.Kind.RECORD)), key(Names.of(kernel + 1, 0, Names.Kind.RECORD)));
    }

    public static Range row(Space space, long major, long minor) {
        return new Range(space, key(major, minor), key(major, minor + 1));
    }

    /** A key of the rows, which starts with the space. */
    byte[] stored(byte[] key) {
        return ByteBuffer.allocate(1 + key.length).put(space.code()).put(key).array();
    }

    static byte[] key(long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(numbers.length * Long.BYTES);
        key.asLongBuffer().put(numbers);
        return key.array();
    }
}
