package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.Exports;
import dev.vatline.kernel.order.Places;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Value;

/**
 * Empties objects that nothing can reach, so that their counts free them as they free any other, and breaks promises that
 * wait for themselves. It can stop anywhere and be done twice, and whatever is left is found again by the next search.
 */
public record CycleBreaking(
        Store store, Vats vats, MoveTables moves, ObjectStore heap, Exports exports, Places places) {
    private static final int MOST_STEPS = 64;

    /** Returns how many of the first objects it has finished with. One whose vat has begun to move is passed over. */
    public int empty(long[] objects) {
        for (int done = 0, steps = 0; ; steps++) {
            if (done == objects.length || steps == MOST_STEPS || (steps > 0 && store.isBatchFull())) {
                return done;
            }
            done += step(objects[done]) ? 1 : 0;
        }
    }

    private boolean step(long object) {
        if (Names.isPromise(object)) {
            places.settle(object, Errors.deadlock());
            return true;
        }
        Export export = Names.isHost(object) ? null : exports.find(object);
        if (export == null) {
            return true;
        }
        long vat = export.vat();
        if (!vats.isOpen(vat) || moves.leaving.has(vat) || moves.arriving.has(vat) || heap.state(vat, object) == null) {
            return true;
        }
        if (export.hasRows() && heap.removeRows(vat, object)) {
            return false;
        }
        heap.save(vat, object, Value.EMPTY);
        return true;
    }
}
