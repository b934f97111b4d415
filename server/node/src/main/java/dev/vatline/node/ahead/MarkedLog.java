package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.TentativeBatches;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** From version 6, a batch that may die is {@linkplain TentativeBatches tentative}. See journal/design/final-marks.md. */
final class MarkedLog implements BatchLog {
    private final Leadership log;
    private final TentativeBatches tentative;
    private final ArrayDeque<Long> undecidedNumbers = new ArrayDeque<>();

    /** Those of the last tentative batch. */
    private Set<BatchId> loggedCauses = Set.of();

    /** How many batches are settled, and have no mark yet. */
    private int settled;

    private long settledNumber;
    private long markedNumber;
    private @Nullable UndecidedBatch last;

    MarkedLog(Leadership log) {
        this.log = log;
        tentative = log.tentative();
    }

    static Inheritance inherit(Leadership log) {
        return new Inheritance(
                log.tentative().inherited().stream().map(MarkedLog::read).toList(), log.tentative()::keep);
    }

    @Override
    public Rows rows() {
        return log.rows();
    }

    @Override
    public long writtenBytes() {
        return tentative.writtenBytes();
    }

    @Override
    public boolean hasUndecided() {
        return settled > 0 || !undecidedNumbers.isEmpty();
    }

    /** A mark for only some of them waits for the next tentative batch. */
    @Override
    public boolean settle(long throughNumber) {
        while (!undecidedNumbers.isEmpty() && undecidedNumbers.element() <= throughNumber) {
            settledNumber = undecidedNumbers.remove();
            settled++;
        }
        return settled > 0 && undecidedNumbers.isEmpty();
    }

    @Override
    public void markNow() {
        tentative.markAllFinal();
        var _ = settle(Long.MAX_VALUE);
        var _ = takeSettled();
    }

    /** The batch that carries the mark repeats the last one's number and needs nothing, so it shares that one's fate. */
    @Override
    public void markThrough(long number) {
        var _ = settle(number);
        if (settledNumber > markedNumber && last != null) {
            var empty = new UndecidedBatch(
                    last.term(), last.number(), List.of(), List.of(), last.lastEarly(), last.isFlagUp());
            undecidedNumbers.add(empty.number());
            tentative.mark(write(empty), takeSettled());
        }
    }

    @Override
    public void commit(@Nullable UndecidedBatch batch, boolean confirms, Runnable then) {
        if (batch != null) {
            last = batch;
            undecidedNumbers.add(batch.number());
            byte[] note = write(batch);
            loggedCauses = new HashSet<>(batch.causes());
            tentative.commit(note, takeSettled(), then);
            return;
        }
        if (undecidedNumbers.isEmpty()) {
            markNow();
        }
        if (confirms) {
            log.confirm(then);
        } else {
            log.commit(then);
        }
    }

    private int takeSettled() {
        int finals = settled;
        settled = 0;
        markedNumber = settledNumber;
        return finals;
    }

    /** It leaves out the causes that an earlier batch had, since a leader decides that batch first. */
    private byte[] write(UndecidedBatch batch) {
        List<BatchId> newCauses = batch.causes().stream()
                .filter(cause -> !loggedCauses.contains(cause))
                .toList();
        return new Encoder()
                .number(batch.term())
                .number(batch.number())
                .list(batch.needs(), BatchId::write)
                .list(newCauses, BatchId::write)
                .number(batch.lastEarly())
                .flag(batch.isFlagUp())
                .finish();
    }

    private static UndecidedBatch read(byte[] note) {
        return Decoder.whole(
                note,
                in -> new UndecidedBatch(
                        in.amount(),
                        in.amount(),
                        in.list(BatchId::read),
                        in.list(BatchId::read),
                        in.amount(),
                        in.flag()));
    }
}
