package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Limits;
import dev.vatline.base.MalformedException;
import dev.vatline.kernel.flow.Costs;
import java.util.ArrayList;
import java.util.List;

/** A {@link Bundle} on its way, or part {@code index} of {@code count} of one. */
record Chunk(long firstSequence, int frames, int index, int count, byte[] bytes) {
    long lastSequence() {
        return firstSequence + frames - 1;
    }

    boolean isLast() {
        return index == count - 1;
    }

    /** What it takes of a grant. */
    long cost() {
        return bytes.length + (isLast() ? (long) frames * Costs.FRAME_BYTES : 0);
    }

    /** Reads the frames of its bundle, given all the bundle's bytes. */
    List<Envelope> open(byte[] whole, int sender, int receiver) {
        return Decoder.whole(whole, in -> {
            List<Envelope> envelopes = new ArrayList<>();
            for (int i = 0; i < frames; i++) {
                envelopes.add(Envelope.read(receiver, Position.of(sender, firstSequence + i), in));
            }
            return envelopes;
        });
    }

    void write(Encoder out) {
        out.number(firstSequence).number(frames).number(index).number(count).bytes(bytes);
    }

    static Chunk read(Decoder in) {
        Chunk chunk = new Chunk(in.amount(), in.count(), in.count(), in.count(), in.bytes());
        if (chunk.firstSequence < 1
                || chunk.frames < 1
                || Position.sequence(chunk.lastSequence()) != chunk.lastSequence()
                || chunk.index >= chunk.count
                || (long) chunk.count * chunk.bytes.length > Limits.PACKET_BYTES) {
            throw new MalformedException("a chunk's numbers are out of range");
        }
        return chunk;
    }
}
