package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Names;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A message, a result or saved state. The kernel never parses its bytes, and passes large ones on without reading them. */
public final class Value {
    public static final Value EMPTY = new Value(new byte[0], new long[0]);

    /** A {@code byte[]} or a {@link LargeArray}. A second field would make every value half as large again. */
    private final Object content;

    private final long[] references;

    /** @param references every object, promise and resolver that the bytes mention */
    public Value(byte[] bytes, long[] references) {
        this((Object) bytes, references);
    }

    public Value(LargeArray bytes, long[] references) {
        this((Object) bytes, references);
    }

    private Value(Object content, long[] references) {
        this.content = content;
        this.references = references;
    }

    /** Unless the value {@link #isInMemory}, each call reads them again. */
    public byte[] bytes() {
        return content instanceof byte[] bytes ? bytes : ((LargeArray) content).whole();
    }

    public long[] references() {
        return references;
    }

    public boolean isInMemory() {
        return content instanceof byte[];
    }

    public Value inMemory() {
        return isInMemory() ? this : new Value(bytes(), references);
    }

    /** Its bytes, without reading them. {@code partBytes} is for those that are in memory. */
    public LargeArray array(int partBytes) {
        return content instanceof byte[] bytes ? LargeArray.of(bytes, partBytes) : (LargeArray) content;
    }

    /** The same bytes, with other names for what they mention. */
    public Value withReferences(long[] names) {
        return new Value(content, names);
    }

    public int sizeBytes() {
        return contentBytes() + Long.BYTES * references.length;
    }

    public void write(Encoder out) {
        if (content instanceof byte[] bytes) {
            out.bytes(bytes);
        } else {
            out.large((LargeArray) content);
        }
        out.names(references);
    }

    public static Value read(Decoder in) {
        LargeArray large = in.large();
        return large == null ? new Value(in.bytes(), in.names()) : new Value(large, in.names());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Value that
                && Arrays.equals(references, that.references)
                && (content.equals(that.content) || Arrays.equals(bytes(), that.bytes()));
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(bytes()) + Arrays.hashCode(references);
    }

    @Override
    public String toString() {
        return contentBytes() + " bytes "
                + Arrays.stream(references).mapToObj(Names::show).toList();
    }

    public int contentBytes() {
        return content instanceof byte[] bytes ? bytes.length : ((LargeArray) content).sizeBytes();
    }
}
