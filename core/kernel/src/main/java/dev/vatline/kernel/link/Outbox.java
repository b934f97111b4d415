package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.store.Invariant;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The durable side of a link to one peer: the frames that it has not acknowledged, and how far it has got. */
final class Outbox {

    /**
     * What is stored of a link beside its bundles.
     *
     * @param doubts how many {@link Doubts} there had been when its last frame was sealed
     * @param forks those that the peer has not confirmed
     * @param passedStamp the last of the peer's forks that this kernel has passed
     */
    record Marks(
            long sent,
            long acknowledged,
            long passed,
            long backlogBytes,
            long doubts,
            List<Fork> forks,
            long passedStamp) {
        static final Marks START = new Marks(0, 0, 0, 0, 0, List.of(), Fork.NONE);

        /** A mark that went back would give a position to a second frame. One that went too far would drop a frame. */
        void checkAfter(Marks earlier) {
            if (sent < earlier.sent || acknowledged < earlier.acknowledged || passed < earlier.passed) {
                throw Invariant.broken("a link has gone back from " + earlier + " to " + this);
            }
            if (passed > acknowledged || acknowledged > sent) {
                throw Invariant.broken("a link is confirmed further than it has got: " + this);
            }
        }

        void write(Encoder out) {
            out.number(sent).number(acknowledged).number(passed).number(backlogBytes);
            out.number(doubts).list(forks, Fork::write).number(passedStamp);
        }

        static Marks read(Decoder in) {
            return new Marks(
                    in.number(), in.number(), in.number(), in.number(), in.number(), in.list(Fork::read), in.number());
        }
    }

    /** Which of the bundles have yet to be sent. */
    final SendQueue unsent;

    final Skips skips;

    private final int peer;
    private final Store store;
    private final int inlineBytes;
    private final Table<Bundle> bundles;
    private final HeavyRuns heavyRuns;
    private final Doubts doubts;
    private final List<Envelope> unsealed = new ArrayList<>();
    private long sent;
    private long acknowledged;
    private long passed;
    private long backlogBytes;
    private long sealedDoubts;
    private List<Fork> forks;
    private long passedStamp;

    /** @param inlineBytes a bundle of this size or more has its bytes in a blob, so that dropping it does not read them */
    Outbox(
            int peer,
            Store store,
            int inlineBytes,
            Table<Bundle> bundles,
            HeavyRuns heavyRuns,
            Doubts doubts,
            Skips skips,
            Marks marks) {
        this.peer = peer;
        this.store = store;
        this.inlineBytes = Math.min(inlineBytes, store.partBytes());
        unsent = new SendQueue(store.partBytes() / 2);
        this.bundles = bundles;
        this.heavyRuns = heavyRuns;
        this.doubts = doubts;
        this.skips = skips;
        sealedDoubts = marks.doubts;
        forks = marks.forks;
        passedStamp = marks.passedStamp;
        sent = marks.sent;
        acknowledged = marks.acknowledged;
        passed = marks.passed;
        backlogBytes = marks.backlogBytes;
        rewind();
    }

    Marks marks() {
        return new Marks(sent, acknowledged, passed, backlogBytes, sealedDoubts, forks, passedStamp);
    }

    long sent() {
        return sent;
    }

    long sealed() {
        return sent - unsealed.size();
    }

    /** The last frame that a peer which has passed this fork can rightly have had. */
    long mostSent(long stamp) {
        return Math.min(sealed(), Fork.mostHad(forks, stamp));
    }

    List<Fork> forks() {
        return forks;
    }

    /** The peer has passed this fork, and so all before it. */
    void confirmFork(long stamp) {
        forks = Fork.ahead(forks, stamp);
    }

    long passedStamp() {
        return passedStamp;
    }

    void passPeersFork(long stamp) {
        passedStamp = stamp;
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

    long unacknowledgedFrames() {
        return skips.framesBetween(acknowledged, sent);
    }

    /** How many of the frames since the last seal ask for an answer. */
    int unsealedQuestions() {
        int questions = 0;
        for (Envelope envelope : unsealed) {
            questions += envelope.isQuestion() ? 1 : 0;
        }
        return questions;
    }

    boolean mustSkip() {
        return skips.isDue() || doubts.hasV5OverrideAfter(sealedDoubts);
    }

    /** Skips what is due. The outbox must have been sealed. */
    void skip() {
        boolean owesV5Skip = doubts.hasV5OverrideAfter(sealedDoubts);
        fork();
        if (owesV5Skip) {
            skipThrough(sent + Skips.V5_POSITIONS);
        }
        if (skips.isDue()) {
            skipThrough(skips.take(sent));
        }
    }

    private void skipThrough(long last) {
        keep(SendQueue.SHARED, Bundle.skipping(sent + 1, last));
        sent = last;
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
        if (sealedDoubts < doubts.count()) {
            fork();
        }
        unsent.expect(unsealed, flyingCost, windowBytes, nowMillis);
        long first = sealed() + 1;
        int frames = 0;
        long queue = SendQueue.SHARED;
        List<LargeArray> arrays = new ArrayList<>(0);
        out.settingLargeAside(LargeArray::travelsApart, (array, _) -> arrays.add(array));
        for (Envelope envelope : unsealed) {
            long next = unsent.queueOf(envelope, heavyRuns.room());
            if (frames > 0 && (next != queue || out.size() >= store.partBytes() / 2 || !arrays.isEmpty())) {
                store(queue, first, frames, out.finish(), arrays);
                first += frames;
                frames = 0;
            }
            queue = next;
            envelope.write(out);
            frames++;
        }
        if (frames > 0) {
            store(queue, first, frames, out.finish(), arrays);
        }
        unsealed.clear();
    }

    /** See {@link SendQueue#take}. */
    Chunk takeChunk(long queue, boolean isInTurn) {
        return unsent.take(
                queue, isInTurn, (firstSequence, index) -> bundle(firstSequence).chunk(index));
    }

    /** Queues all that is unacknowledged again. */
    void rewind() {
        long cost = backlogBytes + skips.framesBetween(acknowledged, sealed()) * Costs.FRAME_BYTES;
        unsent.restart(acknowledged + 1, sealed(), cost, heavyRuns.all(), heavyRuns.room());
    }

    /** Forgets the bundles that the peer has committed. */
    void acknowledge(long received, long passedThere) {
        while (acknowledged < received && bundle(acknowledged + 1).lastSequence() <= received) {
            Bundle bundle = Objects.requireNonNull(bundles.remove(peer, acknowledged + 1));
            unsent.skip(heavyRuns.remove(bundle), bundle);
            acknowledged = bundle.lastSequence();
            backlogBytes -= bundle.sizeBytes();
        }
        skips.putOldAway(acknowledged);
        passed = Math.max(passed, Math.min(passedThere, acknowledged));
    }

    /** Removes the oldest bundle as if it had been acknowledged, and returns its frames. */
    List<Envelope> discardOldest(int sender) {
        Bundle bundle = bundle(acknowledged + 1);
        List<Envelope> frames = bundle.open(sender, peer);
        acknowledge(bundle.lastSequence(), passed);
        return frames;
    }

    boolean hasV5SkipAt(long firstSequence) {
        return sealed() - firstSequence >= Skips.V5_POSITIONS
                && bundle(firstSequence).frames() == Skips.V5_POSITIONS;
    }

    private void fork() {
        sealedDoubts = doubts.count();
        long lastStamp = forks.isEmpty() ? Fork.NONE : forks.getLast().stamp();
        Fork fork = new Fork(Math.max(store.timeMillis(), lastStamp + 1), sealed());
        forks = Stream.concat(forks.stream(), Stream.of(fork)).toList();
    }

    private Bundle bundle(long firstSequence) {
        return Objects.requireNonNull(bundles.peek(peer, firstSequence));
    }

    /** Empties {@code arrays}, which are those that the frames mention. */
    private void store(long queue, long first, int frames, byte[] bytes, List<LargeArray> arrays) {
        Bundle bundle;
        if (arrays.isEmpty() && bytes.length < inlineBytes) {
            bundle = new Bundle(first, frames, bytes, List.of());
        } else {
            arrays.add(store.writeInParts(bytes));
            bundle = new Bundle(first, frames, new byte[0], List.copyOf(arrays));
            arrays.clear();
        }
        keep(queue, bundle);
    }

    private void keep(long queue, Bundle bundle) {
        bundles.add(peer, bundle.firstSequence(), bundle);
        backlogBytes += bundle.sizeBytes();
        unsent.add(queue, bundle);
        if (queue != SendQueue.SHARED) {
            heavyRuns.add(queue, bundle);
        }
    }
}
