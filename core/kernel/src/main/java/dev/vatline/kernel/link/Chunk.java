package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Part;
import dev.vatline.kernel.flow.Costs;

/** A {@link Bundle} on its way, or part {@code index} of {@code count} of one. */
record Chunk(long firstSequence, long frames, int index, int count, Part part) {
    long lastSequence() {
        return firstSequence + frames - 1;
    }

    boolean isLast() {
        return index == count - 1;
    }

    boolean isSkip() {
        return count == 1 && bytes().length == Bundle.SKIP_BYTES;
    }

    /** How many frames have arrived once it has. */
    long endedFrames() {
        return isLast() && !isSkip() ? frames : 0;
    }

    byte[] bytes() {
        return part.bytes();
    }

    /** What it takes of a grant. */
    long cost() {
        return bytes().length + endedFrames() * Costs.FRAME_BYTES;
    }

    void write(Encoder out) {
        part.write(out.number(firstSequence).number(frames).number(index).number(count));
    }

    static Chunk read(Decoder in) {
        Chunk chunk = new Chunk(in.amount(), in.amount(), in.count(), in.count(), Part.read(in));
        if (chunk.firstSequence < 1
                || chunk.frames < 1
                || Position.sequence(chunk.lastSequence()) != chunk.lastSequence()
                || chunk.index >= chunk.count) {
            throw new MalformedException("a chunk's numbers are out of range");
        }
        return chunk;
    }
}
