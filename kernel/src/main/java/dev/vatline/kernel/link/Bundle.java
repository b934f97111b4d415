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
record Bundle(long firstSequence, int frames, byte[] inline, int sizeBytes) {
    long lastSequence() {
        return firstSequence + frames - 1;
    }

    int chunks() {
        return inline.length == sizeBytes ? 1 : Math.ceilDiv(sizeBytes, Chunk.BYTES);
    }

    /** What its chunks count as, from one of them on. */
    long costFrom(int chunk) {
        return sizeBytes - (long) chunk * Chunk.BYTES + (long) frames * Costs.FRAME_BYTES;
    }

    void write(Encoder out) {
        out.number(firstSequence).number(frames).bytes(inline);
        if (inline.length != sizeBytes) {
            out.number(sizeBytes);
        }
    }

    static Bundle read(Decoder in) {
        long firstSequence = in.amount();
        int frames = in.count();
        byte[] inline = in.bytes();
        return new Bundle(firstSequence, frames, inline, inline.length > 0 ? inline.length : in.count());
    }
}
