package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A message, a result or saved state. The kernel never parses {@code bytes}.
 *
 * @param references every object, promise and resolver that the bytes mention
 */
public record Value(byte[] bytes, long[] references) {
    public static final Value EMPTY = new Value(new byte[0], new long[0]);

    public int sizeBytes() {
        return bytes.length + Long.BYTES * references.length;
    }

    public void write(Encoder out) {
        out.bytes(bytes).names(references);
    }

    public static Value read(Decoder in) {
        return new Value(in.bytes(), in.names());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Value that
                && Arrays.equals(bytes, that.bytes)
                && Arrays.equals(references, that.references);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(bytes) + Arrays.hashCode(references);
    }

    @Override
    public String toString() {
        return bytes.length + " bytes "
                + Arrays.stream(references).mapToObj(Names::show).toList();
    }
}
