package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.kernel.store.Slots.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One space of rows, as objects, behind a bounded write-back cache. A row that is added and removed between two
 * flushes is never written. A value may be changed in place only if it came from {@link #edit} or was just added.
 */
public final class Table<V> {
    /** Large rows count against the cache as if they were several of this size. */
    static final int USUAL_ROW_BYTES = 256;

    /** See {@link #withUsualForms}. */
    public static final int UNUSUAL = 0;

    /** In place of a usual form: the row must be written, though its value is the same. */
    private static final byte OUTDATED = -1;

    /** Stores a part of some rows elsewhere. */
    public interface Sidecar<V> {
        /** Completes a value that has just been read from its row. */
        void loaded(long major, long minor, V value);

        /** Writes what is left for the row. */
        void writeRow(V value, Encoder out);

        /** Whether a value must stay in memory. Only small ones may. */
        boolean isNeeded(V value);
    }

    /** Looks at a row that has been added or edited. */
    public interface ChangeTest<V> {
        boolean isAsStored(long major, long minor, V value);
    }

    private final Store store;
    private final Space space;
    private final byte[] lentKey;
    private final boolean isCounted;
    private final int blobBytes;
    private final BiConsumer<V, Encoder> writer;
    private final Function<Decoder, V> reader;
    private final Slots<V> cache;
    private final Newcomers<V> newcomers = new Newcomers<>();

    /** A row that came and went leaves a null, so that flushing need not fetch it from memory again. */
    private final List<@Nullable Slot<V>> dirty = new ArrayList<>();

    /** Since the last scan in this batch. Null if there has been none. */
    private @Nullable List<@Nullable Slot<V>> addedOrRemoved;

    /** Null until a row leaves a cache that held them all. */
    private @Nullable EvictedKeys evictedKeys;

    private @Nullable ToIntFunction<V> usualForms;
    private @Nullable Sidecar<V> sidecar;
    private BiConsumer<V, Encoder> rowWriter;
    private boolean isNeverEvicting;
    private long size;
    private long cachedSize;
    private long cachedBytes;

    /** Whether the store knows that it needs a flush. */
    private boolean isListed;

    /** How often a key has been searched for. */
    long lookups;

    Table(Store store, Space space, long size, BiConsumer<V, Encoder> writer, Function<Decoder, V> reader) {
        this.store = store;
        this.space = space;
        cache = new Slots<>(space == Space.CONTINUATIONS || space == Space.ALARMS);
        lentKey = Key.toBytes(space, 0, 0);
        isCounted = SavedSizes.SPACES.contains(space);
        blobBytes = store.blobBytes(space);
        this.size = size;
        this.writer = writer;
        this.rowWriter = writer;
        this.reader = reader;
    }

    /**
     * Spares the encoding of a row that changes and changes back within a batch.
     *
     * @param forms gives {@link #UNUSUAL}, or a small number that one row has only for equal values
     */
    public Table<V> withUsualForms(ToIntFunction<V> forms) {
        usualForms = forms;
        return this;
    }

    /** Keeps each row in memory, as one object, from when it is first used until it is removed. It is for a small table. */
    public Table<V> neverEvicting() {
        isNeverEvicting = true;
        return this;
    }

    public void attach(Sidecar<V> added) {
        sidecar = added;
        rowWriter = added::writeRow;
    }

    /** Shows a test each row that the next flush would write, and has that flush leave out those which pass. */
    public void leaveOut(ChangeTest<V> test) {
        for (int index = 0; index < dirty.size(); index++) {
            Slot<V> slot = dirty.get(index);
            if (slot != null
                    && slot.value != null
                    && test.isAsStored(slot.major, slot.minor, slot.value)
                    && slot.usualForm != OUTDATED) {
                slot.dirtyIndex = Slot.CLEAN;
                dirty.set(index, null);
            }
        }
    }

    /** Has the next flush write a row again, if it is there. */
    void rewrite(Key key) {
        Slot<V> slot = find(key.major(), key.minor());
        if (slot != null) {
            slot.usualForm = OUTDATED;
            markDirty(slot);
        }
    }

    public long size() {
        return size;
    }

    /** A row to read. */
    public @Nullable V peek(long major, long minor) {
        Slot<V> slot = find(major, minor);
        return slot == null ? null : slot.value;
    }

    /** As {@link #peek}, but null if the row is not in memory. */
    public @Nullable V cached(long major, long minor) {
        Slot<V> slot = cache.get(major, minor);
        return slot == null ? null : slot.value;
    }

    /** A row to look at once. It does not stay in memory, and its large arrays must not be used. */
    public @Nullable V skim(Key key) {
        Slot<V> slot = cache.get(key.major(), key.minor());
        if (slot != null) {
            return slot.value;
        }
        byte[] bytes = store.rows().get(Key.toBytes(space, key.major(), key.minor()));
        return bytes == null ? null : reader.apply(UnreadBlob.open(bytes, _ -> new byte[0]));
    }

    /** A row to change in place. */
    public @Nullable V edit(long major, long minor) {
        Slot<V> slot = find(major, minor);
        if (slot == null) {
            return null;
        }
        markDirty(slot);
        return slot.value;
    }

    /** A row to change in place, which is added if it is absent. */
    public V editOrAdd(long major, long minor, Supplier<V> initial) {
        V value = edit(major, minor);
        return value != null ? value : add(major, minor, initial.get());
    }

    /** Adds a row that is known to be absent. */
    public V add(long major, long minor, V value) {
        Slot<V> slot = cache.get(major, minor);
        if (slot == null) {
            slot = cache.add(major, minor);
        } else if (slot.value != null) {
            throw Invariant.broken(space + " already has " + new Key(major, minor));
        } else {
            // Whether a removed row has kept its slot depends on scans, and so on the cache. The effort must not.
            store.noteChange();
        }
        slot.value = value;
        slot.usualForm = UNUSUAL;
        size++;
        cachedSize++;
        markDirty(slot);
        noteAddedOrRemoved(slot);
        return value;
    }

    /** Adds or replaces a row, and returns what it replaced. */
    public @Nullable V put(long major, long minor, V value) {
        Slot<V> slot = find(major, minor);
        if (slot == null) {
            add(major, minor, value);
            return null;
        }
        V old = slot.value;
        slot.value = value;
        slot.usualForm = UNUSUAL;
        markDirty(slot);
        return old;
    }

    /** Replaces a row, if it is there. */
    public void replace(long major, long minor, UnaryOperator<V> change) {
        V value = peek(major, minor);
        if (value != null) {
            put(major, minor, change.apply(value));
        }
    }

    public @Nullable V remove(long major, long minor) {
        Slot<V> slot = find(major, minor);
        if (slot == null) {
            return null;
        }
        V old = slot.value;
        slot.value = null;
        size--;
        cachedSize--;
        if (slot.isStored) {
            markDirty(slot);
            noteAddedOrRemoved(slot);
        } else {
            cache.remove(slot);
            dirty.set(slot.dirtyIndex, null);
        }
        return old;
    }

    /** Removes a row that is known to be there, without fetching it. The table's rows must hold no arrays. */
    void discard(long major, long minor) {
        if (cache.get(major, minor) != null) {
            Objects.requireNonNull(remove(major, minor));
        } else {
            store.rowsToChange().delete(Key.toBytes(space, major, minor));
            noteNotEvicted(major, minor);
            size--;
            enlist();
        }
    }

    /** Up to {@code limit} keys with {@code from <= key < to}, in order. */
    public List<Key> keys(Key from, Key to, int limit) {
        if (size == 0) {
            return List.of();
        }
        // These stay dirty: whoever has one of their values may not have finished with it.
        for (Slot<V> slot : addedOrRemoved == null ? dirty : addedOrRemoved) {
            if (slot != null && slot.isStored != (slot.value != null)) {
                write(slot);
            }
        }
        addedOrRemoved = new ArrayList<>();
        return store
                .rows()
                .keys(Key.toBytes(space, from.major(), from.minor()), Key.toBytes(space, to.major(), to.minor()), limit)
                .stream()
                .map(Key::of)
                .toList();
    }

    /** Up to {@code limit} minor keys under one major key, from {@code fromMinor} up. */
    public long[] minors(long major, long fromMinor, int limit) {
        return keys(new Key(major, fromMinor), new Key(major + 1, 0), limit).stream()
                .mapToLong(Key::minor)
                .toArray();
    }

    /** Every key, for a table that is known to be small. */
    public List<Key> allKeys() {
        return keys(new Key(0, 0), new Key(Long.MAX_VALUE, Long.MAX_VALUE), Integer.MAX_VALUE);
    }

    Space space() {
        return space;
    }

    void flush(int usualRows) {
        int cachedRows = isNeverEvicting ? Integer.MAX_VALUE : usualRows;
        if (cachedSize > size) {
            // It would take a row that is on the disk for absent.
            throw Invariant.broken(space + " has more rows than the " + size + " that it has counted");
        }
        // In a loop this short, the processor fetches many slots from memory at once.
        for (Slot<V> slot : dirty) {
            if (slot != null) {
                slot.dirtyIndex = Slot.CLEAN;
            }
        }
        for (Slot<V> slot : dirty) {
            if (slot != null) {
                if (!slot.isStored && size > cachedRows) {
                    newcomers.add(slot, cachedRows);
                }
                write(slot);
            }
        }
        dirty.clear();
        addedOrRemoved = null;
        isListed = false;
        evictUnused(newcomers.takeUnused(store.timeMillis()), cachedRows);
        evictDownTo(cachedRows);
        cache.trim();
    }

    private void evictUnused(List<Slot<V>> unused, int cachedRows) {
        long sum = 0;
        for (Slot<V> slot : unused) {
            sum += cache.touch(slot) + (evictedKeys != null && evictedKeys.mayContain(slot.major, slot.minor) ? 1 : 0);
        }
        store.touched = sum;
        for (Slot<V> slot : unused) {
            if (!isNeeded(slot)) {
                cache.remove(slot);
                noteEvicted(slot, cachedRows);
            }
        }
    }

    /** Needed rows come on top. */
    private void evictDownTo(int cachedRows) {
        List<Slot<V>> needed = new ArrayList<>(0);
        for (long most = cachedRows; cachedSize > most || cachedBytes > most * USUAL_ROW_BYTES; ) {
            Slot<V> slot = cache.evict();
            if (isNeeded(slot)) {
                needed.add(slot);
                most++;
            } else {
                noteEvicted(slot, cachedRows);
            }
        }
        needed.forEach(cache::add);
    }

    private boolean isNeeded(Slot<V> slot) {
        return sidecar != null && sidecar.isNeeded(Objects.requireNonNull(slot.value));
    }

    private void noteEvicted(Slot<V> slot, int cachedRows) {
        if (evictedKeys == null && cachedSize == size) {
            evictedKeys = new EvictedKeys(cachedRows);
        }
        if (evictedKeys != null) {
            evictedKeys.add(slot.major, slot.minor);
        }
        if (!slot.blobs.isEmpty()) {
            slot.blobs.forEach(store.blobs::uncache);
        }
        cachedBytes -= memoryBytes(slot);
        cachedSize--;
        slot.value = null;
    }

    /** Whether a row has been written or edited since the last flush. */
    public boolean hasChanged(long major, long minor) {
        Slot<V> slot = cache.get(major, minor);
        return slot != null && slot.dirtyIndex != Slot.CLEAN;
    }

    /** The keys that have been written or removed since the last flush. */
    public List<Key> changedKeys() {
        return dirty.stream()
                .filter(Objects::nonNull)
                .map(slot -> new Key(slot.major, slot.minor))
                .toList();
    }

    /** A row with all its arrays, for another kernel's {@link #putEncoded}. */
    public byte @Nullable [] encoded(Key key) {
        V value = peek(key.major(), key.minor());
        return value == null ? null : store.encode(value, writer);
    }

    /** How much {@link #encoded} would have to read for a row, beside what is in memory. */
    public long unreadBytes(Key key) {
        V value = peek(key.major(), key.minor());
        long[] bytes = {0};
        if (value != null) {
            writer.accept(
                    value, new Encoder().settingLargeAside(_ -> true, (array, _) -> bytes[0] += array.sizeBytes()));
        }
        return bytes[0];
    }

    /** Adds or replaces a row, or removes it if {@code row} is null. */
    public void putEncoded(Key key, byte @Nullable [] row) {
        if (row == null) {
            remove(key.major(), key.minor());
        } else {
            put(key.major(), key.minor(), Decoder.whole(row, reader));
        }
    }

    private @Nullable Slot<V> find(long major, long minor) {
        if (size == 0) {
            return null;
        }
        lookups++;
        Slot<V> slot = cache.get(major, minor);
        if (slot != null) {
            return slot.value == null ? null : slot;
        }
        boolean isAbsent = cachedSize == size
                || store.isNewSinceFlush(space, major, minor)
                || (evictedKeys != null && !evictedKeys.mayContain(major, minor));
        return isAbsent ? null : load(major, minor);
    }

    private @Nullable Slot<V> load(long major, long minor) {
        store.fetches++;
        byte[] bytes = store.rows().get(Key.toBytes(space, major, minor));
        if (bytes == null) {
            return null;
        }
        noteNotEvicted(major, minor);
        V value = store.blobs.decode(bytes, reader);
        if (sidecar != null) {
            sidecar.loaded(major, minor, value);
        }
        Slot<V> slot = cache.add(major, minor);
        slot.value = value;
        slot.isStored = true;
        slot.usualForm = formOf(value);
        noteStored(slot, bytes.length, store.blobs.takeMentions());
        store.noteLoaded(memoryBytes(slot));
        enlist();
        cachedSize++;

        return slot;
    }

    private void noteNotEvicted(long major, long minor) {
        if (evictedKeys != null) {
            evictedKeys.remove(major, minor);
        }
    }

    private void markDirty(Slot<V> slot) {
        if (slot.dirtyIndex == Slot.CLEAN) {
            slot.dirtyIndex = dirty.size();
            dirty.add(slot);
            store.noteChange();
            enlist();
        }
    }

    private void enlist() {
        if (!isListed) {
            isListed = true;
            store.noteUsed(this);
        }
    }

    private void noteAddedOrRemoved(Slot<V> slot) {
        if (addedOrRemoved != null) {
            addedOrRemoved.add(slot);
        }
    }

    private void write(Slot<V> slot) {
        V value = slot.value;
        int bytesBefore = slot.sizeBytes;
        if (value != null) {
            byte form = formOf(value);
            if (form != UNUSUAL && form == slot.usualForm) {
                return;
            }
            slot.usualForm = form;
            Encoder row = store.blobs.encode(value, rowWriter, blobBytes);
            int rowBytes = row.size();
            store.rows().writeLent(Key.fill(lentKey, slot.major, slot.minor), row, !slot.isStored);
            noteStored(slot, rowBytes, store.blobs.takeMentions());
        } else if (slot.isStored) {
            store.rows().writeLent(Key.fill(lentKey, slot.major, slot.minor), null, false);
            cache.remove(slot);
            noteStored(slot, 0, List.of());
        }
        if (isCounted) {
            int rows = (value == null ? 0 : 1) - (slot.isStored ? 1 : 0);
            store.savedSizes.tableRowChanged(space, slot.major, rows, (long) slot.sizeBytes - bytesBefore);
        }
        slot.isStored = value != null;
    }

    private byte formOf(V value) {
        return (byte) (usualForms == null ? UNUSUAL : usualForms.applyAsInt(value));
    }

    private void noteStored(Slot<V> slot, int rowBytes, List<Blobs.Blob> blobs) {
        cachedBytes -= memoryBytes(slot);
        int sizeBytes = rowBytes;
        if (!(blobs.isEmpty() && slot.blobs.isEmpty())) {
            slot.blobs.forEach(store.blobs::unmention);
            slot.blobs = blobs;
            sizeBytes += blobs.stream().mapToInt(Blobs.Blob::sizeBytes).sum();
        }
        slot.sizeBytes = sizeBytes;
        cachedBytes += memoryBytes(slot);
    }

    /** A large array is not loaded with the rows that mention it. */
    private static int memoryBytes(Slot<?> slot) {
        return slot.blobs.isEmpty()
                ? slot.sizeBytes
                : slot.sizeBytes
                        - slot.blobs.stream()
                                .filter(LargeArray.class::isInstance)
                                .mapToInt(Blobs.Blob::sizeBytes)
                                .sum();
    }
}
