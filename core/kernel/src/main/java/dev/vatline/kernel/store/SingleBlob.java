package dev.vatline.kernel.store;

import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;

/** A blob with one row, which is read only when its bytes are needed. */
record SingleBlob(Blobs blobs, long number, int sizeBytes, int partBytes) implements Blobs.Blob, LargeArray {
    /** In a row that mentions one, this stands where a {@link PartedBlob} has the size of its parts. */
    static final int NO_PARTS = 0;

    @Override
    public byte[] part(int index) {
        return LargeArray.of(whole(), partBytes).part(index);
    }

    @Override
    public byte[] whole() {
        return blobs.read(number);
    }

    static void write(long number, int sizeBytes, Encoder out) {
        out.number(number).number(sizeBytes).number(NO_PARTS);
    }
}
