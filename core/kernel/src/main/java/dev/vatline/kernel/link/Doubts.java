package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.LostNumbers;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;

/**
 * Counts the times that a kernel's rows may have gone back. After each, a link's next frame starts a {@link Fork}, since it could
 * otherwise take the number of a lost one and be dropped as a repeat.
 *
 * <p>The row only rides with other changes. If there are none, the next leader finds the same reasons for doubt.
 */
final class Doubts {
    private static final byte[] KEY = {Space.HEADER.code(), 'D'};
    private static final int FIRST_TERM = 1;

    private final Store store;
    private long count;
    private long countAtV5Override;
    private long skippedPositions;
    private long savedPositions;
    private int lastTerm;
    private boolean isChanged;

    Doubts(Store store) {
        this.store = store;
        byte[] row = store.rows().get(KEY);
        if (row != null) {
            Decoder in = new Decoder(row);
            count = in.amount();
            lastTerm = in.count();
            countAtV5Override = in.remaining() > 0 ? in.amount() : 0;
            skippedPositions = in.remaining() > 0 ? in.amount() : 0;
            savedPositions = skippedPositions;
        } else if (store.isNew()) {
            lastTerm = FIRST_TERM;
        }
    }

    long count() {
        return count;
    }

    /** The last term in which the rows changed, or zero if that is not known. */
    int lastTerm() {
        return lastTerm;
    }

    void add() {
        count++;
        isChanged = true;
    }

    /** How many positions each link must have {@linkplain Skips skipped} in all, before its next frame. */
    long skippedPositions() {
        return skippedPositions;
    }

    /** Notes that commits may have been lost since the time of the rows. */
    void addLoss(boolean isOverride) {
        add();
        skippedPositions += LostNumbers.ofLink(store, Position.last(0) - skippedPositions);
        if (isOverride && store.version() < Versions.V6) {
            countAtV5Override = count;
        }
    }

    /** Whether an override at cluster version 5 has come since there were so many. */
    boolean hasV5OverrideAfter(long doubts) {
        return doubts < countAtV5Override;
    }

    /** Every new term is one: a leader cannot tell whether those that elected it have restarted on old disks. */
    void lead(int term) {
        if (term != lastTerm) {
            add();
        }
        lastTerm = term;
        isChanged = true;
    }

    void seal() {
        long positions = store.version() < Versions.V6 ? 0 : skippedPositions;
        if ((isChanged || positions != savedPositions) && store.hasChanges()) {
            savedPositions = positions;
            isChanged = false;
            Encoder out = new Encoder().number(count).number(lastTerm);
            if (countAtV5Override > 0 || positions > 0) {
                out.number(countAtV5Override);
            }
            if (positions > 0) {
                out.number(positions);
            }
            store.rowsToChange().put(KEY, out.finish());
        }
    }
}
