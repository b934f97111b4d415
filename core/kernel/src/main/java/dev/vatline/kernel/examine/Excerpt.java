package dev.vatline.kernel.examine;

import dev.vatline.wire.Value;
import java.util.Arrays;

/** A value, whose bytes are cut short if there are more than were asked for. */
public record Excerpt(int sizeBytes, byte[] bytes, long[] references) {
    public static final Excerpt NONE = of(Value.EMPTY, 0);

    public static Excerpt of(Value value, int mostBytes) {
        byte[] bytes = value.bytes();
        return new Excerpt(bytes.length, Arrays.copyOf(bytes, Math.min(bytes.length, mostBytes)), value.references());
    }

    public boolean isWhole() {
        return bytes.length == sizeBytes;
    }
}
