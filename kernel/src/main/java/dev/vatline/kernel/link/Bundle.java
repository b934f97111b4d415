package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.flow.Costs;

/**
 * Consecutive frames of one link, encoded once. They are stored and acknowledged together, and travel as one {@link
 * Chunk}, or as several if they are large.
 *
 * @param inline its bytes, or nothing if those are in {@link ChunkRows}
 */
record Bundle(long firstSequence, int frames, byte[] inline, int sizeBytes, int chunkBytes) {
    static Bundle whole(long firstSequence, int frames, byte[] bytes) {
        return new Bundle(firstSequence, frames, bytes, bytes.length, bytes.length);
    }

    long lastSequence() {
        return firstSequence + frames - 1;
    }

    int chunks() {
        return Math.ceilDiv(sizeBytes, chunkBytes);
    }

    /** What its chunks count as, from one of them on. */
    long costFrom(int chunk) {
        return sizeBytes - (long) chunk * chunkBytes + (long) frames * Costs.FRAME_BYTES;
    }

    void write(Encoder out) {
        out.number(firstSequence).number(frames).bytes(inline);
        if (inline.length != sizeBytes) {
            out.number(sizeBytes).number(chunkBytes);
        }
    }

    static Bundle read(Decoder in) {
        long firstSequence = in.amount();
        int frames = in.count();
        byte[] inline = in.bytes();
        return inline.length > 0
                ? whole(firstSequence, frames, inline)
                : new Bundle(firstSequence, frames, inline, in.count(), in.count());
    }
}
