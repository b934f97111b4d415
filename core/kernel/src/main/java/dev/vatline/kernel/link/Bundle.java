package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Part;
import dev.vatline.kernel.flow.Costs;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/**
 * Consecutive frames of one link, encoded once. They are stored and acknowledged together, and travel as one {@link
 * Chunk}, or as several if they are large.
 *
 * @param inline the frames' bytes if they are few and mention no large array, or else nothing
 * @param arrays otherwise the large arrays that the frames mention, and last the frames' own bytes
 */
record Bundle(long firstSequence, long frames, byte[] inline, List<LargeArray> arrays) {
    /** All the bytes of a bundle that only {@linkplain Skips skips} its positions. No frame is so short. */
    static final int SKIP_BYTES = 1;

    static Bundle skipping(long first, long last) {
        return new Bundle(first, last - first + 1, new byte[SKIP_BYTES], List.of());
    }

    boolean isSkip() {
        return inline.length == SKIP_BYTES;
    }

    long lastSequence() {
        return firstSequence + frames - 1;
    }

    int chunks() {
        return arrays.isEmpty() ? 1 : Part.count(arrays);
    }

    Chunk chunk(int index) {
        Part part = arrays.isEmpty() ? new Part(inline.length, inline) : Part.of(arrays, index);
        return new Chunk(firstSequence, frames, index, chunks(), part);
    }

    long sizeBytes() {
        return bytesFrom(0);
    }

    /** What its chunks count as, from one of them on. */
    long costFrom(int chunk) {
        return bytesFrom(chunk) + (isSkip() ? 0 : frames * Costs.FRAME_BYTES);
    }

    List<Envelope> open(int sender, int receiver) {
        if (isSkip()) {
            return List.of();
        }
        Iterator<LargeArray> mentioned = arrays.iterator();
        Decoder in = new Decoder(arrays.isEmpty() ? inline : arrays.getLast().whole());
        return Envelope.readAll(sender, receiver, firstSequence, frames, in.fetchingLarge(_ -> mentioned.next()));
    }

    void write(Encoder out) {
        out.number(firstSequence).number(frames).bytes(inline);
        if (!arrays.isEmpty()) {
            out.list(arrays, (array, to) -> to.large(array));
        }
    }

    static Bundle read(Decoder in) {
        long firstSequence = in.amount();
        long frames = in.amount();
        byte[] inline = in.bytes();
        return new Bundle(
                firstSequence,
                frames,
                inline,
                inline.length > 0 ? List.of() : in.list(from -> Objects.requireNonNull(from.large())));
    }

    private long bytesFrom(int chunk) {
        long bytes = inline.length;
        long skipped = chunk;
        for (LargeArray array : arrays) {
            bytes += Math.max(0, array.sizeBytes() - skipped * array.partBytes());
            skipped = Math.max(0, skipped - array.parts());
        }
        return bytes;
    }
}
