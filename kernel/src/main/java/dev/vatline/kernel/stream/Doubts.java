package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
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
    private long countAtOverride;
    private int lastTerm;
    private boolean isChanged;

    Doubts(Store store) {
        this.store = store;
        byte[] row = store.rows().get(KEY);
        if (row != null) {
            Decoder in = new Decoder(row);
            count = in.amount();
            lastTerm = in.count();
            countAtOverride = in.remaining() > 0 ? in.amount() : 0;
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

    void addOverride() {
        add();
        countAtOverride = count;
    }

    /** Whether an override has come since there were so many. */
    boolean hasOverrideAfter(long doubts) {
        return doubts < countAtOverride;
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
        if (isChanged && store.hasChanges()) {
            isChanged = false;
            Encoder out = new Encoder().number(count).number(lastTerm);
            if (countAtOverride > 0) {
                out.number(countAtOverride);
            }
            store.rowsToChange().put(KEY, out.finish());
        }
    }
}
