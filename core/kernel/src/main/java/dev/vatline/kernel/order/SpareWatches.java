package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Has the recipient of a promise ask for its outcome too, if that takes some seconds. The giver's watch may be held up in a kernel
 * that is cut off. Promises share a row and an alarm in lots.
 */
public final class SpareWatches {
    private static final long PATIENCE_MILLIS = 5_000;
    private static final long FILLING_MILLIS = 1_000;
    private static final int LOT_ENTRIES = 64;

    private final Store store;
    private final Alarms alarms;
    private final Links links;
    private final CLists clists;
    private final Table<List<Key>> lots;
    private long lastLot = Names.NONE;
    private long lastLotMillis;

    SpareWatches(Store store, Alarms alarms, Links links, CLists clists) {
        this.store = store;
        this.alarms = alarms;
        this.links = links;
        this.clists = clists;
        lots = store.table(Space.PASSED_PROMISES, SpareWatches::write, SpareWatches::read);
    }

    public void ring(Alarms.Alarm alarm) {
        for (Key key : Objects.requireNonNull(lots.remove(alarm.id(), 0))) {
            Entry entry = clists.peek(key.major(), key.minor());
            if (entry != null && mayLackWatch(entry)) {
                Handle handle = entry.handle;
                int kernel = entry.origin == Homes.NOWHERE ? store.kernel() : entry.origin;
                links.post(handle.home, handle.fence(), false)
                        .fill(new Frame.SpareWatch(
                                handle.name, handle.refill, Watcher.of(kernel, Names.NONE, entry.ticket)));
            }
        }
    }

    /** Notes an entry that is new in this kernel. */
    void note(long holder, Entry entry) {
        if (Names.isPromise(holder) || !mayLackWatch(entry)) {
            return;
        }
        List<Key> lot = store.timeMillis() < lastLotMillis + FILLING_MILLIS ? lots.edit(lastLot, 0) : null;
        if (lot == null || lot.size() == LOT_ENTRIES) {
            lastLot = store.fresh(Names.Kind.RECORD);
            lastLotMillis = store.timeMillis();
            lot = lots.add(lastLot, 0, new ArrayList<>());
            alarms.set(lastLotMillis + PATIENCE_MILLIS, new Alarms.Alarm(Alarms.Kind.WATCHES, Names.NONE, lastLot, 0));
        }
        lot.add(new Key(holder, entry.handle.name));
    }

    private boolean mayLackWatch(Entry entry) {
        Handle handle = entry.handle;
        return entry.isUnresolved()
                && entry.ticket != handle.name
                && handle.refill != Position.NONE
                && !links.isKnownPassed(handle.home, handle.refill);
    }

    private static void write(List<Key> lot, Encoder out) {
        out.list(lot, (key, to) -> to.name(key.major()).name(key.minor()));
    }

    private static List<Key> read(Decoder in) {
        return new ArrayList<>(in.list(from -> new Key(from.name(), from.name())));
    }
}
