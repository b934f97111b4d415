package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.LargeArray;
import java.util.function.LongFunction;

/** A blob's number and size without its bytes, for a scan that reaches the blob's parts only later. */
public record UnreadBlob(long number, int sizeBytes, int partBytes) implements LargeArray {
    /** Reads a stored row alone. {@code standIns} is asked in place of each blob that has a single row. */
    public static Decoder open(byte[] row, LongFunction<byte[]> standIns) {
        return new Decoder(row).fetching(standIns).fetchingLarge(UnreadBlob::read);
    }

    static UnreadBlob read(Decoder in) {
        return new UnreadBlob(in.amount(), in.count(), in.count());
    }

    @Override
    public byte[] part(int index) {
        return whole();
    }

    @Override
    public byte[] whole() {
        return new byte[0];
    }
}
