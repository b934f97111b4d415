package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Limits;
import dev.vatline.base.RowFetcher.Read;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Exports;
import dev.vatline.kernel.order.RowHistory;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.store.Weighing;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Objects' saved fields and rows. What they mention stays in their vat's c-list. */
public final class ObjectStore {
    private static final int PREFIX_BYTES = 1 + Long.BYTES;
    private static final byte[] NO_KEY = {};
    private static final int STEP_ROWS = 128;
    private static final int MOST_PREFETCHED_BYTES = 256;

    private final Store store;
    private final CLists clists;
    private final Exports exports;
    private final Table<Value> states;
    private final RecentRows recent;
    /** The whole key that was last looked for in vain, unless a row has been stored since. It is often the next to be put. */
    private byte @Nullable [] lastAbsent;

    private final MoveTables moves;

    /** The keys of the rows that vats have changed since the last seal, while they are being copied. */
    private final Map<Long, List<byte[]>> changedRows = new HashMap<>();

    public ObjectStore(Store store, Settings settings, MoveTables moves, CLists clists, Exports exports) {
        recent = new RecentRows(settings.rowsInMemory());
        this.store = store;
        this.moves = moves;
        this.clists = clists;
        this.exports = exports;
        states = store.table(Space.STATES, Value::write, Value::read);
        exports.states = states::peek;
    }

    @Nullable
    public Value state(long vat, long object) {
        return states.peek(vat, object);
    }

    /** Starts to fetch from memory what an object's turn will read. Side by side, those waits overlap. */
    void prefetch(long vat, long object) {
        Value state = states.cached(vat, object);
        long sum = store.savedSizes.touch(vat);
        if (state != null && state.isInMemory() && state.contentBytes() > 0) {
            byte[] bytes = state.bytes();
            int last = Math.min(bytes.length - 1, MOST_PREFETCHED_BYTES);
            sum += bytes[last / 4] + bytes[last / 2] + bytes[last / 4 * 3] + bytes[last];
        }
        store.touched = sum;
    }

    /** The same for the entry of the first name in a row, which a turn that reads the row usually goes on to use. */
    void prefetchEntry(long vat, @Nullable Value row) {
        if (row != null && row.references().length > 0) {
            store.touched = clists.touch(vat, row.references()[0]);
        }
    }

    public void save(long vat, long object, Value state) {
        store.noteBytes(state.sizeBytes());
        Value before = states.put(vat, object, state);
        clists.replace(vat, object, before, state);
        if (exports.dropsBrokenSelf(object, before, state)) {
            // The turn may yet save or return it. A new entry takes the break, and retires with it if nothing does.
            clists.use(vat, object);
        }
    }

    public void removeState(long vat, long object) {
        clists.replace(vat, object, states.remove(vat, object), null);
    }

    /** Up to {@code limit} of the objects that a vat has, from {@code first} up. */
    public long[] objects(long vat, long first, int limit) {
        return states.minors(vat, first, limit);
    }

    /** The same for those that can own rows. They include the vat itself, which has its topics' entries. */
    public long[] rowOwners(long vat, long first, int limit) {
        return rowOwners(vat, first, objects(vat, first, limit), limit);
    }

    /** The same, given those {@link #objects}. */
    public static long[] rowOwners(long vat, long first, long[] objects, int limit) {
        return vat < first
                ? objects
                : LongStream.concat(LongStream.of(vat), Arrays.stream(objects))
                        .sorted()
                        .limit(limit)
                        .toArray();
    }

    @Nullable
    public Value row(long owner, byte[] key) {
        return row(key(owner, key));
    }

    /** What {@link #row} would ask the store for, or null if it would not. */
    @Nullable
    Read readOf(long owner, byte[] key) {
        byte[] whole = key(owner, key);
        return recent.has(whole) ? null : Read.of(whole);
    }

    /** The same for {@link #put}. */
    @Nullable
    Read readOf(long vat, Act.Put put) {
        boolean isFetched = exports.rowHistory(put.object()).needsOldRow(put.row())
                || store.savedSizes.needsOldRow(vat, key(put.object(), put.key()));
        return isFetched ? readOf(put.object(), put.key()) : null;
    }

    /** The same for {@link #page}. */
    static Read readOf(long owner, byte[] from, byte[] to, int limit, boolean descending) {
        return new Read(key(owner, from), key(owner, to), limit, descending);
    }

    public List<Delivery.SavedRow> rows(long owner, byte[] from, byte[] to, int limit, boolean descending) {
        return store.rows().scan(key(owner, from), key(owner, to), limit, descending).stream()
                .map(row -> savedRow(row.key(), row.value()))
                .toList();
    }

    /** As {@link Delivery#rows}. The store counts bytes in its own way, so it may leave out a few values that are needed. */
    List<Delivery.SavedRow> page(long owner, byte[] from, byte[] to, int limit, boolean descending) {
        List<Delivery.SavedRow> page = new ArrayList<>();
        long pageBytes = 0;
        for (Rows.Row row : store.rows().scan(key(owner, from), key(owner, to), limit, descending, Limits.PAGE_BYTES)) {
            byte[] value = row.value().length > 0 ? row.value() : store.rows().get(row.key());
            store.noteFetched(1);
            page.add(savedRow(row.key(), Objects.requireNonNull(value)));
            pageBytes += page.getLast().sizeBytes();
            if (pageBytes >= Limits.PAGE_BYTES) {
                break;
            }
        }
        return page;
    }

    /** Saves a row, or deletes it if {@code row} is null. */
    public void put(long vat, long owner, byte[] key, @Nullable Value row) {
        replace(vat, owner, key(owner, key), null, row);
    }

    /** Deletes a row that has just been read. */
    public void remove(long vat, long owner, Delivery.SavedRow row) {
        replace(vat, owner, key(owner, row.key()), row.value(), null);
    }

    /** @param known the present row, or null if it has not been read */
    private void replace(long vat, long owner, byte[] whole, @Nullable Value known, @Nullable Value row) {
        RowHistory history = exports.rowHistory(owner);
        exports.noteRow(owner, history, row);
        boolean isFetched = history.needsOldRow(row) || store.savedSizes.needsOldRow(vat, whole);
        Value old = !isFetched ? null : known == null ? row(whole) : known;
        boolean isAbsent = isFetched && old == null;
        clists.replace(vat, owner, old, row);
        if (moves.isBeingCopied(vat)) {
            changedRows.computeIfAbsent(vat, _ -> new ArrayList<>()).add(whole);
        }
        if (isFetched) {
            store.savedSizes.objectRowChanged(vat, whole, old, row);
        } else {
            store.savedSizes.objectRowChangedUnread(vat);
        }
        store.noteBytes((old == null ? 0L : old.sizeBytes()) + (row == null ? 0 : row.sizeBytes()));
        boolean wasRecent = !isAbsent && recent.remove(whole);
        if (row != null) {
            lastAbsent = null;
            byte[] bytes = store.encode(row, Value::write);
            if (wasRecent) {
                recent.add(whole, bytes);
            } else {
                recent.offer(whole, bytes);
            }
            if (isAbsent) {
                store.rowsToChange().insert(whole, bytes);
            } else {
                store.rowsToChange().put(whole, bytes);
            }
        } else if (!isAbsent) {
            store.rowsToChange().delete(whole);
        }
    }

    /** Stores or deletes a row of a vat that does not run here. What it mentions has been counted where it does. */
    public void putCopy(long vat, byte[] whole, byte @Nullable [] bytes) {
        if (store.savedSizes.needsOldRow(vat, whole)) {
            store.savedSizes.objectRowChanged(
                    vat, whole, row(whole), bytes == null ? null : Decoder.whole(bytes, Value::read));
        } else {
            store.savedSizes.objectRowChangedUnread(vat);
        }
        lastAbsent = null;
        recent.remove(whole);
        if (bytes == null) {
            store.rowsToChange().delete(whole);
        } else {
            store.rowsToChange().put(whole, bytes);
        }
    }

    /** Each key once. */
    public List<byte[]> takeChangedRows(long vat) {
        List<byte[]> keys = changedRows.remove(vat);
        return keys == null
                ? List.of()
                : keys.stream()
                        .map(ByteBuffer::wrap)
                        .distinct()
                        .map(ByteBuffer::array)
                        .toList();
    }

    /** Up to {@code limit} of an owner's stored rows, after a whole key or from the first if that is empty. Past {@code valueBytes}, values are empty. */
    public List<Rows.Row> storedRows(long owner, byte[] lastKey, int limit, long valueBytes) {
        byte[] from = lastKey.length == 0 ? key(owner, NO_KEY) : Arrays.copyOf(lastKey, lastKey.length + 1);
        return store.rows().scan(from, key(owner + 1, NO_KEY), limit, false, valueBytes);
    }

    /** Takes a vat's {@link Weighing} one step further, if it has one, and returns whether there is more to do. */
    public boolean weighSome(long vat) {
        Weighing weighing = store.savedSizes.weighing(vat);
        if (weighing == null) {
            return false;
        }
        long[] objects = rowOwners(vat, weighing.object(), STEP_ROWS);
        int rowsLeft = STEP_ROWS;
        long bytesLeft = Limits.PAGE_BYTES;
        for (long object : objects) {
            weighing.goTo(object);
            for (Rows.Row stored : storedRows(object, weighing.lastKey(), rowsLeft, bytesLeft)) {
                byte[] bytes = stored.value().length > 0
                        ? stored.value()
                        : store.rows().get(stored.key());
                Value row = Decoder.whole(Objects.requireNonNull(bytes), Value::read);
                weighing.count(stored.key(), row);
                store.noteLoaded(row.sizeBytes());
                bytesLeft -= row.sizeBytes();
                if (--rowsLeft == 0 || bytesLeft <= 0) {
                    return true;
                }
            }
            weighing.goTo(object + 1);
        }
        if (objects.length < STEP_ROWS) {
            store.savedSizes.finishWeighing(vat, weighing);
        }
        return objects.length == STEP_ROWS;
    }

    /** Deletes some of an owner's rows, and returns whether there may be more. */
    public boolean removeRows(long vat, long owner) {
        List<byte[]> keys = store.rows().keys(key(owner, NO_KEY), key(owner + 1, NO_KEY), STEP_ROWS);
        for (byte[] key : keys) {
            put(vat, owner, Arrays.copyOfRange(key, PREFIX_BYTES, key.length), null);
            if (store.isBatchFull()) {
                return true;
            }
        }
        return keys.size() == STEP_ROWS;
    }

    private @Nullable Value row(byte[] whole) {
        if (Arrays.equals(whole, lastAbsent)) {
            return null;
        }
        Value row = recent.get(whole);
        store.noteFetched(row == null ? 1 : 0);
        byte[] bytes = row == null ? store.rows().get(whole) : null;
        if (bytes == null) {
            lastAbsent = row == null ? whole : lastAbsent;
            return row;
        }
        recent.add(whole, bytes);
        return Decoder.whole(bytes, Value::read);
    }

    private static Delivery.SavedRow savedRow(byte[] key, byte[] value) {
        return new Delivery.SavedRow(
                Arrays.copyOfRange(key, PREFIX_BYTES, key.length), Decoder.whole(value, Value::read));
    }

    private static byte[] key(long owner, byte[] key) {
        return Key.toBytes(Space.OBJECT_ROWS, owner, key);
    }
}
