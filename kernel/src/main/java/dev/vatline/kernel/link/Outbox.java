package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The durable side of a link to one peer: the frames that it has not acknowledged, and how far it has got. */
final class Outbox {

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

    /** Which of the bundles have yet to be sent. */
    final SendQueue unsent;

    private final int peer;
    private final int chunkBytes;
    private final Table<Bundle> bundles;
    private final ChunkRows chunks;
    private final List<Envelope> unsealed = new ArrayList<>();
    private long sent;
    private long acknowledged;
    private long passed;
    private long backlogBytes;

    Outbox(int peer, int chunkBytes, Table<Bundle> bundles, ChunkRows chunks, Marks marks) {
        this.peer = peer;
        this.chunkBytes = chunkBytes;
        unsent = new SendQueue(chunkBytes / 2);
        this.bundles = bundles;
        this.chunks = chunks;
        sent = marks.sent;
        acknowledged = marks.acknowledged;
        passed = marks.passed;
        backlogBytes = marks.backlogBytes;
        rewind();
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

    Envelope post(int sender, long[] after, long flow) {
        Envelope envelope = new Envelope(peer, Position.of(sender, ++sent), after, flow);
        unsealed.add(envelope);
        return envelope;
    }

    /** Stores the frames that were posted since the last seal. A bundle holds frames of only one queue. */
    void seal(Encoder out, long flyingCost, long windowBytes, long nowMillis) {
        if (unsealed.isEmpty()) {
            return;
        }
        unsent.expect(unsealed, flyingCost, windowBytes, nowMillis);
        long first = sealed() + 1;
        int frames = 0;
        long queue = SendQueue.SHARED;
        for (Envelope envelope : unsealed) {
            long next = unsent.queueOf(envelope.flow());
            if (frames > 0 && (next != queue || out.size() >= chunkBytes / 2)) {
                store(queue, first, frames, out.finish());
                first += frames;
                frames = 0;
            }
            queue = next;
            envelope.write(out);
            frames++;
        }
        if (frames > 0) {
            store(queue, first, frames, out.finish());
        }
        unsealed.clear();
    }

    /** See {@link SendQueue#take}. */
    Chunk takeChunk(long queue, boolean isInTurn) {
        return unsent.take(queue, isInTurn, (firstSequence, index) -> chunk(bundle(firstSequence), index));
    }

    /** Queues all that is unacknowledged again. */
    void rewind() {
        unsent.restart(acknowledged + 1, sealed(), backlogBytes + (sealed() - acknowledged) * Costs.FRAME_BYTES);
    }

    /** Forgets the bundles that the peer has committed. */
    void acknowledge(long received, long passedThere) {
        while (acknowledged < received && bundle(acknowledged + 1).lastSequence() <= received) {
            Bundle bundle = Objects.requireNonNull(bundles.remove(peer, acknowledged + 1));
            chunks.remove(peer, bundle.firstSequence(), bundle.chunks() > 1 ? bundle.chunks() : 0);
            unsent.skip(bundle);
            acknowledged = bundle.lastSequence();
            backlogBytes -= bundle.sizeBytes();
        }
        passed = Math.max(passed, Math.min(passedThere, acknowledged));
    }

    /** Removes the oldest bundle as if it had been acknowledged, and returns its frames. */
    List<Envelope> discardOldest(int sender) {
        Bundle bundle = bundle(acknowledged + 1);
        List<Envelope> frames = open(sender, bundle);
        acknowledge(bundle.lastSequence(), passed);
        return frames;
    }

    /** Reads a stored bundle's frames. */
    List<Envelope> open(int sender, Bundle bundle) {
        Chunk last = chunk(bundle, bundle.chunks() - 1);
        return last.open(chunks.join(peer, last), sender, peer);
    }

    private Bundle bundle(long firstSequence) {
        return Objects.requireNonNull(bundles.peek(peer, firstSequence));
    }

    private Chunk chunk(Bundle bundle, int index) {
        byte[] bytes = bundle.chunks() == 1 ? bundle.inline() : chunks.get(peer, bundle.firstSequence(), index);
        return new Chunk(bundle.firstSequence(), bundle.frames(), index, bundle.chunks(), bytes);
    }

    private void store(long queue, long first, int frames, byte[] bytes) {
        boolean isLarge = bytes.length > chunkBytes;
        for (int from = 0; isLarge && from < bytes.length; from += chunkBytes) {
            byte[] part = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + chunkBytes));
            chunks.add(peer, first, from / chunkBytes, part);
        }
        Bundle bundle = isLarge
                ? new Bundle(first, frames, new byte[0], bytes.length, chunkBytes)
                : Bundle.whole(first, frames, bytes);
        bundles.add(peer, first, bundle);
        backlogBytes += bytes.length;
        unsent.add(queue, bundle);
    }
}
