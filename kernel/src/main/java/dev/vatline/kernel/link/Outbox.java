package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The durable side of a link to one peer: the frames that it has not acknowledged, and how far it has got. */
final class Outbox {
    private static final int BUNDLE_BYTES = 64 << 10;

    /** What is stored of a link beside its bundles. */
    record Marks(long sent, long acknowledged, long passed, long backlogBytes) {
        static final Marks START = new Marks(0, 0, 0, 0);

        void write(Encoder out) {
            out.number(sent).number(acknowledged).number(passed).number(backlogBytes);
        }

        static Marks read(Decoder in) {
            return new Marks(in.number(), in.number(), in.number(), in.number());
        }
    }

    private final int peer;
    private final Table<Bundle> bundles;
    private final List<Envelope> unsealed = new ArrayList<>();
    private long sent;
    private long acknowledged;
    private long passed;
    private long backlogBytes;

    Outbox(int peer, Table<Bundle> bundles, Marks marks) {
        this.peer = peer;
        this.bundles = bundles;
        sent = marks.sent;
        acknowledged = marks.acknowledged;
        passed = marks.passed;
        backlogBytes = marks.backlogBytes;
    }

    Marks marks() {
        return new Marks(sent, acknowledged, passed, backlogBytes);
    }

    long sent() {
        return sent;
    }

    long sealed() {
        return sent - unsealed.size();
    }

    long acknowledged() {
        return acknowledged;
    }

    long passed() {
        return passed;
    }

    long backlogBytes() {
        return backlogBytes;
    }

    Envelope post(int sender, long[] after) {
        Envelope envelope = new Envelope(peer, Position.of(sender, ++sent), after);
        unsealed.add(envelope);
        return envelope;
    }

    /** Stores the frames that were posted since the last seal. */
    void seal(Encoder out) {
        long first = sealed() + 1;
        int frames = 0;
        for (Envelope envelope : unsealed) {
            envelope.write(out);
            frames++;
            if (out.size() >= BUNDLE_BYTES || first + frames > sent) {
                backlogBytes += out.size();
                bundles.add(peer, first, new Bundle(first, frames, out.finish()));
                first += frames;
                frames = 0;
            }
        }
        unsealed.clear();
    }

    /** The bundle that starts after a sequence number, which must end another. */
    Bundle bundleAfter(long sequence) {
        return Objects.requireNonNull(bundles.peek(peer, sequence + 1));
    }

    /** Forgets the bundles that the peer has committed, and returns their size. */
    long acknowledge(long received, long passedThere) {
        long freedBytes = 0;
        while (acknowledged < received && bundleAfter(acknowledged).lastSequence() <= received) {
            Bundle bundle = Objects.requireNonNull(bundles.remove(peer, acknowledged + 1));
            acknowledged = bundle.lastSequence();
            freedBytes += bundle.bytes().length;
        }
        backlogBytes -= freedBytes;
        passed = Math.max(passed, Math.min(passedThere, acknowledged));
        return freedBytes;
    }
}
