package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Consecutive frames of one link, encoded once. They are stored, sent and acknowledged together. */
record Bundle(long firstSequence, int frames, byte[] bytes) {
    long lastSequence() {
        return firstSequence + frames - 1;
    }

    List<Envelope> open(int sender, int receiver) {
        return Decoder.whole(bytes, in -> {
            List<Envelope> envelopes = new ArrayList<>();
            for (int i = 0; i < frames; i++) {
                envelopes.add(Envelope.read(receiver, Position.of(sender, firstSequence + i), in));
            }
            return envelopes;
        });
    }

    void write(Encoder out) {
        out.number(firstSequence).number(frames).bytes(bytes);
    }

    static Bundle read(Decoder in) {
        return new Bundle(in.amount(), in.count(), in.bytes());
    }
}
