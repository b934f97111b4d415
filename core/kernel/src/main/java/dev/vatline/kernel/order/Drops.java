package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the mentions that one step takes away. Each changes a few rows, which stay in the heap until the batch ends, and
 * one turn can drop millions.
 *
 * <p>The rest pass to <em>lots</em>: settled promises in the same c-list, which nothing mentions and whose values mention
 * them. So moves and surveys see them as they see any entry, and later steps retire them one at a time.
 */
final class Drops {
    /** How many a step takes away itself, and how many a lot holds. */
    static final int STEP_MENTIONS = 1024;

    /** Lots take heap for every mention, and entries only for every name. So past this many, a step takes some names' mentions away itself. */
    private static final int MOST_PUT_OFF = 4 << 20;

    private static final int MOST_DIRECT_NAMES = 1 << 16;

    /** Adds a lot to a c-list. */
    interface Lots {
        void add(long holder, long[] names);
    }

    private final Lots lots;
    private final long[] lot = new long[STEP_MENTIONS];
    private int lotSize;
    private long lotHolder;
    private long dropped;
    private final Set<Long> direct = new HashSet<>();

    Drops(Lots lots) {
        this.lots = lots;
    }

    /** Counts a mention that is to go, and returns whether a lot has taken it over. A place has no later steps. */
    boolean putsOff(long holder, long name) {
        if (Names.isPromise(holder) || ++dropped <= STEP_MENTIONS) {
            return false;
        }
        if (dropped > MOST_PUT_OFF && (direct.size() < MOST_DIRECT_NAMES || direct.contains(name))) {
            direct.add(name);
            return false;
        }
        if (holder != lotHolder || lotSize == lot.length) {
            closeLot();
        }
        lotHolder = holder;
        lot[lotSize++] = name;
        return true;
    }

    /** Whether this step has taken away all that it may. */
    boolean isSpent() {
        return dropped >= STEP_MENTIONS;
    }

    boolean hasRoomFor(int mentions) {
        return dropped + mentions <= STEP_MENTIONS;
    }

    /** Adds the lot that is being filled, if there is one. */
    void closeLot() {
        if (lotSize > 0) {
            lots.add(lotHolder, Arrays.copyOf(lot, lotSize));
            lotSize = 0;
        }
    }

    void endStep() {
        dropped = 0;
        direct.clear();
    }
}
