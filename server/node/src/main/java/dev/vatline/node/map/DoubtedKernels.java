package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.node.peer.AbortedBatches;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The kernels whose latest {@link AbortedBatches} may have been lost with the map's own commits. A list says nothing of its
 * maker's term or later ones. Their batches count as final only because a leader that took one back would have saved a later list,
 * so the map must not answer for them while it may have lost that.
 */
public final class DoubtedKernels {
    /** It is before the lists themselves. */
    private static final byte[] ROW = {16};

    private final Rows rows;
    private final Loop loop;
    private final Supplier<ClusterMap> map;
    private final Continuity continuity;
    private final IntConsumer stopped;
    private final BitSet doubted = new BitSet();

    /** The abandoned kernels whose batches an operator has said to keep. */
    private final BitSet waived = new BitSet();

    /** The last term in which a leader looked for an override. */
    private int term;

    private long challenge;

    /** @param stopped takes a kernel that has asked in vain, and so cannot open */
    DoubtedKernels(Leadership leadership, Loop loop, Supplier<ClusterMap> map, IntConsumer stopped) {
        this.loop = loop;
        this.map = map;
        rows = leadership.rows();
        continuity = new Continuity(leadership, loop, this::doubtAll);
        challenge = loop.wallMillis();
        this.stopped = stopped;
        byte[] saved = rows.get(ROW);
        if (saved != null) {
            Decoder in = new Decoder(saved);
            term = in.count();
            doubted.or(BitSet.valueOf(in.bytes()));
            waived.or(BitSet.valueOf(in.bytes()));
        }
    }

    /** Any override counts as a loss, since the folders that it went on from may have been old. */
    void elected(int newTerm, boolean hasNoPast) {
        if (Replica.isOverrideBetween(term, newTerm)) {
            doubtAll();
        }
        if (Replica.isOverrideBetween(0, newTerm)) {
            term = newTerm;
            save();
        }
        continuity.elected(newTerm, hasNoPast, abandoned());
    }

    /** See {@link Continuity}. */
    void review() {
        continuity.review(abandoned());
    }

    void doubtAll() {
        kernels().filter(kernel -> !continuity.covers(kernel)).forEach(doubted::set);
        challenge = Math.max(challenge + 1, loop.wallMillis());
        save();
    }

    /** It was drawn after any loss that this leader knows of. */
    public long challenge() {
        return challenge;
    }

    void waive(List<Integer> abandoned) {
        abandoned.forEach(waived::set);
        save();
    }

    public boolean contains(int kernel) {
        return doubted.get(kernel);
    }

    /** A leader that was confirmed after the loss has sent its list. */
    public void clear(int kernel) {
        if (doubted.get(kernel)) {
            doubted.clear(kernel);
            save();
        }
    }

    /**
     * Whether a kernel may go by an abandoned one's list.
     *
     * @param ofTerm that of the batch in question. Release 0.5.0 names none.
     */
    public boolean mayAnswer(int asker, AbortedBatches list, Optional<Long> ofTerm) {
        if (continuity.holdsBack(list.kernel())) {
            return false;
        }
        boolean isForgotten = ofTerm.filter(it -> it < list.firstTerm()).isPresent();
        boolean isListed = ofTerm.filter(it -> it < list.term()).isPresent();
        if (waived.get(list.kernel()) || (!isForgotten && (isListed || !contains(list.kernel())))) {
            return true;
        }
        stopped.accept(asker);
        return false;
    }

    private IntStream kernels() {
        return IntStream.range(0, map.get().kernels().size());
    }

    private BitSet abandoned() {
        return kernels().filter(map.get()::isAbandoned).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private void save() {
        rows.put(
                ROW,
                new Encoder()
                        .number(term)
                        .bytes(doubted.toByteArray())
                        .bytes(waived.toByteArray())
                        .finish());
    }
}
