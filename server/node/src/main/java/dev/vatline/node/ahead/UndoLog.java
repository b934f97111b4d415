package dev.vatline.node.ahead;

import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.node.ahead.AheadRows.Undo;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** At version 5, a batch that may die carries a row that says how to undo it. The log knows nothing of that. */
final class UndoLog implements BatchLog {
    private final Leadership log;
    private final UndoRows rows;
    private final AheadRows ownRows;
    private final ArrayDeque<UndecidedBatch> undecided = new ArrayDeque<>();

    /** @param undoBytes the most that it takes to undo a batch that is in the log */
    UndoLog(Leadership log, long undoBytes) {
        this.log = log;
        rows = new UndoRows(log.rows(), undoBytes);
        ownRows = new AheadRows(log.rows());
    }

    static Inheritance inherit(Leadership log) {
        List<Undo> undos = new AheadRows(log.rows()).undos();
        return new Inheritance(
                undos.stream()
                        .map(undo ->
                                new UndecidedBatch(undo.term(), undo.number(), undo.needs(), undo.causes(), 0, false))
                        .toList(),
                count -> undoAfter(count, undos, log));
    }

    private static void undoAfter(int kept, List<Undo> undos, Leadership log) {
        AheadRows ownRows = new AheadRows(log.rows());
        long term = undos.getFirst().term();
        List<Undo> dead = undos.subList(kept, undos.size());
        dead.reversed().forEach(undo -> UndoRows.undo(log.rows(), undo.notes()));
        if (!dead.isEmpty() && ownRows.lastEarly(term) >= dead.getFirst().number()) {
            ownRows.setLastEarly(term, dead.getFirst().number() - 1);
        }
        undos.forEach(undo -> ownRows.removeUndo(term, undo.number()));
        log.commit(() -> {});
    }

    @Override
    public Rows rows() {
        return rows;
    }

    @Override
    public long writtenBytes() {
        return rows.writtenBytes();
    }

    @Override
    public boolean canBeRevocable() {
        return rows.canRecord();
    }

    @Override
    public void makeRevocable() {
        rows.record();
    }

    @Override
    public boolean isTooLarge() {
        return rows.hasOverflowed();
    }

    @Override
    public boolean hasUndecided() {
        return !undecided.isEmpty();
    }

    @Override
    public boolean settle(long throughNumber) {
        int before = undecided.size();
        while (!undecided.isEmpty() && undecided.element().number() <= throughNumber) {
            UndecidedBatch batch = undecided.remove();
            ownRows.removeUndo(batch.term(), batch.number());
        }
        return undecided.size() < before;
    }

    @Override
    public void commit(@Nullable UndecidedBatch batch, boolean confirms, Runnable then) {
        byte[] notes = rows.endBatch();
        if (batch != null) {
            ownRows.add(new Undo(batch.term(), batch.number(), batch.needs(), batch.causes(), notes));
            undecided.add(batch);
        }
        if (confirms) {
            log.confirm(then);
        } else {
            log.commit(then);
        }
    }
}
