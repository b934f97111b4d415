package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * Which batches a kernel's earlier leaders had sent early and were taken back, for its neighbours to read if it is abandoned.
 *
 * @param term of the leader that made it. It speaks of the terms from {@code firstTerm} until just before this one.
 * @param ends those of the terms that sent anything early which was not taken back
 */
public record AbortedBatches(int kernel, long firstTerm, long term, List<End> ends) {
    /** What a term sent early is dead after this batch. */
    public record End(long term, long lastBatch) {}

    /** For a kernel that left none. It calls nothing dead. */
    public static AbortedBatches empty(int kernel) {
        return new AbortedBatches(kernel, 0, 0, List.of());
    }

    public boolean isDead(long batchTerm, long batch) {
        return firstTerm <= batchTerm
                && batchTerm < term
                && ends.stream().noneMatch(end -> end.term == batchTerm && batch <= end.lastBatch);
    }

    public void write(Encoder out) {
        out.number(kernel).number(firstTerm).number(term);
        out.list(ends, (end, to) -> to.number(end.term).number(end.lastBatch));
    }

    public static AbortedBatches read(Decoder in) {
        return new AbortedBatches(
                in.count(), in.amount(), in.amount(), in.list(each -> new End(each.amount(), each.amount())));
    }
}
