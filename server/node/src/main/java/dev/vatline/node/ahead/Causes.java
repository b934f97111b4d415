package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The undecided batches that a leader's work depends on, however indirectly. Its early packets list them. If it is then
 * abandoned, and so cannot say whether a batch was final, the receiver can still learn that one of these is dead.
 */
final class Causes {
    /** @param ownBatch the first of this leader's batches that depends on it */
    private record Cause(BatchId batch, long ownBatch) {}

    private final Fates fates;
    private final long term;

    /** The last for each kernel and term. */
    private final List<Cause> causes = new ArrayList<>(0);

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
        if ((batch.kernel() == fates.kernel && batch.term() == term) || fates.isFinal(batch)) {
            return;
        }
        causes.removeIf(cause -> isOfSameTerm(cause.batch, batch) && cause.batch.number() < batch.number());
        if (causes.stream().noneMatch(cause -> isOfSameTerm(cause.batch, batch))) {
            causes.add(new Cause(batch, ownBatch));
        }
    }

    /** Forgets those that are final, as all causes of this leader's final batches are, and returns the rest. */
    List<BatchId> undecided(long ownFinalThrough) {
        if (causes.isEmpty()) {
            return List.of();
        }
        causes.removeIf(cause -> cause.ownBatch <= ownFinalThrough || fates.isFinal(cause.batch));
        return causes.stream().map(Cause::batch).toList();
    }

    /** Those of a kernel's earlier terms. Busy kernels would hand them to each other for ever, unless someone asked. */
    List<BatchId> superseded() {
        return causes.stream()
                .map(Cause::batch)
                .filter(old -> !fates.isFinal(old))
                .filter(old -> causes.stream()
                        .anyMatch(other -> other.batch.kernel() == old.kernel() && other.batch.term() > old.term()))
                .toList();
    }

    private static boolean isOfSameTerm(BatchId one, BatchId other) {
        return one.kernel() == other.kernel() && one.term() == other.term();
    }
}
