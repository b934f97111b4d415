package dev.vatline.kernel.store;

import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Rows;
import java.util.Objects;

/** A blob with a row for each part. Reading a row that mentions it reads none of those. */
record PartedBlob(Rows rows, long number, int sizeBytes, int partBytes) implements Blobs.Blob, LargeArray {
    @Override
    public byte[] part(int index) {
        return Objects.requireNonNull(rows.get(partKey(index)));
    }

    @Override
    public byte[] whole() {
        return parts() == 1 ? part(0) : LargeArray.super.whole();
    }

    byte[] partKey(int index) {
        return Key.toBytes(Space.BLOB_PARTS, number, index);
    }

    void write(Encoder out) {
        out.number(number).number(sizeBytes).number(partBytes);
    }

    static PartedBlob of(Rows rows, UnreadBlob blob) {
        return new PartedBlob(rows, blob.number(), blob.sizeBytes(), blob.partBytes());
    }
}
