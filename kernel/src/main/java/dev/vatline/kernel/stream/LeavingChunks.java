package dev.vatline.kernel.stream;

import dev.vatline.base.LargeArray;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a large bundle that format 2 stored, in a row for each chunk.
 *
 * @param rows null until the bundle has been {@linkplain Bundle#in placed}
 * @param position of its first frame, with the receiver in place of the sender
 */
record LeavingChunks(@Nullable Rows rows, long position, int sizeBytes, int partBytes) implements LargeArray {
    @Override
    public byte[] part(int index) {
        return Objects.requireNonNull(Objects.requireNonNull(rows).get(key(index)));
    }

    void delete(Rows from) {
        for (int index = 0; index < parts(); index++) {
            from.delete(key(index));
        }
    }

    private byte[] key(int index) {
        return Key.toBytes(Space.LEAVING_CHUNKS, position, index);
    }
}
