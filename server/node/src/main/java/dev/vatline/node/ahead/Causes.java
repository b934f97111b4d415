package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.ahead.Fates.KernelTerm;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The undecided batches that a leader's work depends on, however indirectly. Its early packets list them, so that
 * the receiver can see that a batch is final without waiting for word to pass along every path. And if the leader is
 * abandoned, and so cannot say whether a batch was final, the receiver can still learn that one of these is dead.
 */
final class Causes {
    /** @param ownBatch the first of this leader's batches that depends on it */
    private record Cause(BatchId batch, long ownBatch) {}

    private final Fates fates;
    private final long term;

    /** The last for each kernel and term. Under load they are of every kernel in the region. */
    private final Map<KernelTerm, Cause> causes = new LinkedHashMap<>();

    Causes(Fates fates, long term) {
        this.fates = fates;
        this.term = term;
    }

    static byte[] encode(List<BatchId> batches) {
        return new Encoder().list(batches, BatchId::write).finish();
    }

    static List<BatchId> decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> in.list(BatchId::read));
    }

    /** A batch of this very term is left out, since the later ones follow it anyway. */
    void add(BatchId batch, long ownBatch) {
        KernelTerm key = new KernelTerm(batch.kernel(), batch.term());
        Cause known = causes.get(key);
        if ((known == null || known.batch.number() < batch.number())
                && !(batch.kernel() == fates.kernel && batch.term() == term)
                && !fates.isFinal(batch)) {
            causes.put(key, new Cause(batch, ownBatch));
        }
    }

    void addAll(List<BatchId> batches, long ownBatch) {
        batches.forEach(batch -> add(batch, ownBatch));
    }

    /** Forgets those that are final, as all causes of this leader's final batches are, and returns the rest. */
    List<BatchId> undecided(long ownFinalThrough) {
        if (causes.isEmpty()) {
            return List.of();
        }
        causes.values().removeIf(cause -> cause.ownBatch <= ownFinalThrough || fates.isFinal(cause.batch));
        return causes.values().stream().map(Cause::batch).toList();
    }

    /** Those that this leader's batch is the first to have, unless they are known to be stored. */
    List<BatchId> newIn(long ownBatch) {
        return causes.values().stream()
                .filter(cause -> cause.ownBatch == ownBatch && !fates.isStored(cause.batch))
                .map(Cause::batch)
                .toList();
    }

    /** Those of a kernel's earlier terms. Busy kernels would hand them to each other for ever, unless someone asked. */
    List<BatchId> superseded() {
        Map<Integer, Long> lastTerms = new HashMap<>();
        causes.keySet().forEach(key -> lastTerms.merge(key.kernel(), key.term(), Math::max));
        return causes.values().stream()
                .map(Cause::batch)
                .filter(old -> old.term() < lastTerms.getOrDefault(old.kernel(), 0L) && !fates.isFinal(old))
                .toList();
    }
}
