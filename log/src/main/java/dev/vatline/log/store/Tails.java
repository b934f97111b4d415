package dev.vatline.log.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Holds writes back from a layer, in a {@link Tail} for each space, until they are scanned or take too much room. */
final class Tails {
    private final @Nullable Tail[] tails = new Tail[256];
    private final long tailBytes;
    private final Batch.Reader layer;
    private long heapBytes;

    Tails(long overlayBytes, Batch.Reader layer) {
        this.tailBytes = overlayBytes / 3;
        this.layer = layer;
    }

    /** The most that settling could add to the layer. */
    long heapBytes() {
        return heapBytes;
    }

    void write(byte[] key, byte @Nullable [] value, boolean isInsert) {
        int space = key[0] & 0xFF;
        if (!Tail.takes(key, value)) {
            settle(space);
            layer.write(key, value, isInsert);
            return;
        }
        Tail tail = tails[space];
        if (tail == null) {
            tail = new Tail();
            tails[space] = tail;
        }
        heapBytes -= tail.heapBytes();
        tail.add(key, value, isInsert);
        if (tail.exceeds(tailBytes, 1)) {
            tail.condense();
            if (tail.exceeds(tailBytes, 2)) {
                tail.drain(layer);
            }
        }
        heapBytes += tail.heapBytes();
    }

    /** The latest write of a row, or null if the layer has that. */
    @Nullable
    Cell find(byte[] key) {
        Tail tail = tails[key[0] & 0xFF];
        return tail == null ? null : tail.find(key);
    }

    /** Brings the layer up to date in one space. */
    void settle(int space) {
        Tail tail = tails[space];
        if (tail != null && tail.heapBytes() > 0) {
            heapBytes -= tail.heapBytes();
            tail.condense();
            tail.drain(layer);
        }
    }

    /** Brings the layer up to date, and frees the tails that had nothing for it. */
    void settle() {
        for (int space = 0; space < tails.length; space++) {
            Tail tail = tails[space];
            if (tail != null && tail.heapBytes() == 0) {
                tails[space] = null;
            }
            settle(space);
        }
    }

    void clear() {
        Arrays.fill(tails, null);
        heapBytes = 0;
    }
}
