package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Names;
import java.util.ArrayList;
import java.util.List;

/**
 * A blob that is written a part at a time, over many commits, before any row mentions it. So the commit that does mention it is
 * small. Only this leader knows what a draft is for, and the next one deletes it.
 */
public final class BlobDraft {
    private final Store store;
    private final PartedBlob blob;
    private int parts;
    private int missingBytes;

    /** @param vat one that waits for it, or {@link Names#NONE} */
    public BlobDraft(Store store, long vat, int sizeBytes, int partBytes) {
        this.store = store;
        blob = store.blobs.start(sizeBytes, partBytes);
        missingBytes = sizeBytes;
        Encoder row = new Encoder().name(vat);
        blob.write(row);
        store.rowsToChange().insert(key(blob), row.finish());
    }

    /** Deletes the drafts that earlier leaders left, and returns the vats that waited for them. */
    public static List<Long> discardAll(Store store) {
        List<Long> vats = new ArrayList<>();
        Space.BLOB_DRAFTS.forEach(store.rows(), (Key _, Decoder in) -> {
            vats.add(in.name());
            close(store, PartedBlob.of(store.rows(), UnreadBlob.read(in)));
        });
        return vats;
    }

    /** A row may mention it once it is whole. */
    public LargeArray array() {
        return blob;
    }

    public boolean isWhole() {
        return missingBytes == 0;
    }

    /** How many parts have been written. */
    public int parts() {
        return parts;
    }

    public int missingBytes() {
        return missingBytes;
    }

    /** Writes the next part. */
    public void add(byte[] part) {
        store.rowsToChange().insert(blob.partKey(parts++), part);
        missingBytes -= part.length;
    }

    /** The blob then goes at the end of this batch, unless a row mentions it. */
    public void close() {
        close(store, blob);
    }

    private static void close(Store store, PartedBlob blob) {
        store.rowsToChange().delete(key(blob));
        store.blobs.unmention(blob);
    }

    private static byte[] key(PartedBlob blob) {
        return Key.toBytes(Space.BLOB_DRAFTS, blob.number(), 0);
    }
}
