package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** A kernel's rows, its tables over them, and the two counters that never go back: names and time. */
public final class Store {

    private static final byte[] HEADER_KEY = {Space.HEADER.code()};
    private static final byte[] RAISE_KEY = {Space.HEADER.code(), 'I'};
    private static final int FULL_BATCH_CHANGES = 5_000;
    private static final int FULL_BATCH_BYTES = 4 << 20;

    /** One step can touch any number of these spaces' rows, so each must be small. */
    private static final Set<Space> TOUCHED_IN_BULK =
            EnumSet.of(Space.ENTRIES, Space.TICKETS, Space.PLACES, Space.CONTINUATIONS);

    /** A batch copies this many times the least blob's size of values that it could share, which by default fills it. */
    private static final int COPIED_BLOBS = 256;

    /** How many codes of spaces a header has at version 5. */
    private static final int SPACES_OF_V5 = Space.KEPT_ANSWERS.code() + 1;

    private static final int SPACES_OF_V6 = Space.FENCE_NOTES.code() + 1;

    public final SavedSizes savedSizes;

    final Blobs blobs;

    long fetches;

    /** Keeps the compiler from dropping the reads that only prefetch. */
    public long touched;

    private final int kernel;
    private final Rows rows;
    private final int cachedRows;
    private final int blobBytes;
    private final int partBytes;
    private final Map<Space, Table<?>> tables = new EnumMap<>(Space.class);

    /** The tables that have changed or fetched a row since the last flush. */
    private final List<Table<?>> usedTables = new ArrayList<>();

    private final long[] sizes = new long[Space.CODES];
    private final Encoder encoder = new Encoder(1024);
    private int version = Versions.OF_RELEASE.oldest();
    private long raiseBits;

    private long nextSerial = Names.FIRST_SERIAL;
    private long flushedSerial = Names.SERIALS;
    private long timeMillis;
    private long openedMillis = Long.MAX_VALUE;
    private long foundMillis;
    private long changes;
    private long handledBytes;
    private long loadedBytes;
    private long copiedBytes;

    /** @param blobBytes an array of this size in a table's row is stored apart from the row */
    public Store(int kernel, Rows rows, int cachedRows, int blobBytes, int partBytes) {
        this.partBytes = partBytes;
        this.blobBytes = blobBytes;
        this.blobs = new Blobs(rows, partBytes);
        this.kernel = kernel;
        this.rows = rows;
        this.cachedRows = cachedRows;
        byte[] header = rows.get(HEADER_KEY);
        if (header != null) {
            readHeader(new Decoder(header));
        }
        savedSizes = new SavedSizes(this);
    }

    /** Whether it has never been flushed. */
    public boolean isNew() {
        return rows.get(HEADER_KEY) == null;
    }

    public int kernel() {
        return kernel;
    }

    /** The cluster version whose forms of rows and frames this kernel writes. It reads those of all the release's {@link Versions}. */
    public int version() {
        return version;
    }

    /** Random bits that were drawn when it was first opened at version 5 or later, or zero until then. */
    public long raiseBits() {
        if (raiseBits == 0) {
            byte[] row = rows.get(RAISE_KEY);
            raiseBits = row == null ? 0 : Decoder.whole(row, Decoder::number);
        }
        return raiseBits;
    }

    public void keepRaiseBits(long bits) {
        raiseBits = bits;
        rowsToChange().put(RAISE_KEY.clone(), new Encoder().number(bits).finish());
    }

    public void raiseVersion(int to) {
        if (to > version) {
            version = to;
            noteChange();
        }
    }

    /** Has the next flush write a table's row again. */
    public void rewrite(byte[] row) {
        Key key = Key.of(row);
        tableOf(Space.of(row)).rewrite(key);
    }

    /** Opens the one table of a space. */
    public <V> Table<V> table(Space space, BiConsumer<V, Encoder> writer, Function<Decoder, V> reader) {
        Table<V> table = new Table<>(this, space, sizes[space.code()], writer, reader);
        tables.put(space, table);
        return table;
    }

    /** The rows, to read spaces that have no table. */
    public Rows rows() {
        return rows;
    }

    /** The rows, to write to a space that has no table. */
    public Rows rowsToChange() {
        changes++;
        return rows;
    }

    /** Reads any kernel's stored row with its blobs, and tells the size of each. */
    public static Decoder open(Rows rows, byte[] row, IntConsumer blobSizes) {
        return Blobs.open(rows, row, blobSizes);
    }

    /** The size of the parts that this kernel cuts large arrays into. */
    public int partBytes() {
        return partBytes;
    }

    /** Writes an array in parts, all at once. It goes at the end of this batch, unless a row mentions it by then. */
    public LargeArray writeInParts(byte[] bytes) {
        LargeArray source = LargeArray.of(bytes, partBytes);
        PartedBlob blob = blobs.start(bytes.length, partBytes);
        for (int index = 0; index < blob.parts(); index++) {
            rowsToChange().insert(blob.partKey(index), source.part(index));
        }
        blobs.unmention(blob);
        return blob;
    }

    /**
     * Prepares a saved value for one more message. Copying it costs least, until a batch has copied much. From then on the
     * frames and rows only mention it, so that a turn can pass one value to any number of vats.
     */
    public Value share(Value value) {
        if (value.contentBytes() < Math.min(blobBytes, Limits.SHARED_BYTES)) {
            return value;
        }
        copiedBytes += value.contentBytes();
        LargeArray array = value.array(partBytes);
        return copiedBytes <= (long) COPIED_BLOBS * blobBytes || array instanceof SharedArray
                ? value
                : new Value(new SharedArray(array), value.references());
    }

    /** The size from which an array in one of a space's rows is stored apart. */
    int blobBytes(Space space) {
        return TOUCHED_IN_BULK.contains(space) ? Math.min(blobBytes, Limits.SHARED_BYTES) : blobBytes;
    }

    public long fresh(Names.Kind kind) {
        return Names.of(kernel, takeSerials(1), kind);
    }

    /** Sets serial numbers aside, and returns the first. */
    public long takeSerials(long serials) {
        changes++;
        nextSerial += serials;
        return nextSerial - serials;
    }

    /** Whether a key has a name that was made since the last flush, so that any row of it is still in memory. */
    boolean isNewSinceFlush(Space space, long major, long minor) {
        long name = switch (space) {
            case PLACES, EXPORTS, TICKETS -> major;
            case ENTRIES, STATES, CONTINUATIONS -> minor;
            default -> Names.NONE;
        };
        return Names.maker(name) == kernel && Names.serial(name) >= flushedSerial && Names.serial(name) < nextSerial;
    }

    /** Leaves serial numbers unused. That is saved with the next change, so an idle kernel commits nothing for it. */
    void skipSerials(long serials) {
        nextSerial += serials;
    }

    public long nextSerial() {
        return nextSerial;
    }

    /** Since the epoch. No committed turn has seen a later time. */
    public long timeMillis() {
        return timeMillis;
    }

    /** When this leader began. */
    public long openedMillis() {
        return openedMillis;
    }

    /** The time of the rows that this leader found, or zero if they were blank. */
    long foundMillis() {
        return foundMillis;
    }

    public void advanceTime(long toMillis) {
        timeMillis = Math.max(timeMillis, toMillis);
        openedMillis = Math.min(openedMillis, timeMillis);
    }

    /** How many rows a table has. */
    public long size(Space space) {
        return tableOf(space).size();
    }

    public Table<?> tableOf(Space space) {
        return Objects.requireNonNull(tables.get(space));
    }

    /** How often each table has been searched. */
    public Map<Space, Long> lookups() {
        Map<Space, Long> all = new EnumMap<>(Space.class);
        tables.forEach((space, table) -> all.put(space, table.lookups));
        return all;
    }

    public boolean hasChanges() {
        return changes > 0;
    }

    /** Roughly how much has been done since the last flush, in rows. */
    public long effort() {
        return changes + handledBytes / Table.USUAL_ROW_BYTES;
    }

    long handledBytes() {
        return handledBytes;
    }

    /** Notes bytes that stay in memory until the next flush. */
    public void noteBytes(long bytes) {
        handledBytes += bytes;
    }

    /** Notes a row that was fetched. That fills the batch, but it is no effort: what is cached must not decide what runs next. */
    public void noteLoaded(long bytes) {
        loadedBytes += bytes;
    }

    /** Counts rows that a turn has fetched, which no table caches. */
    public void noteFetched(int count) {
        fetches += count;
    }

    /** How often its tables and turns have asked the rows for one that they had not cached, whether or not it was there. */
    public long fetches() {
        return fetches;
    }

    /** Whether so much has been read and changed that the kernel should stop and flush. */
    public boolean isBatchFull() {
        return changes >= FULL_BATCH_CHANGES || handledBytes + loadedBytes >= FULL_BATCH_BYTES;
    }

    /** Writes every change to the rows. Values that were taken from a table must not be used after this. */
    public void flush() {
        boolean changed = changes > 0;
        // Flushing any other table can change the saved sizes, which therefore go last.
        for (int index = 0; index < usedTables.size(); index++) {
            if (usedTables.get(index).space() != Space.SAVED_SIZES) {
                flush(usedTables.get(index));
            }
        }
        savedSizes.counters.seal();
        flush(tableOf(Space.SAVED_SIZES));
        usedTables.clear();
        blobs.flush();
        if (changed) {
            int spaces = spacesInHeader();
            encoder.number(version)
                    .number(kernel)
                    .number(nextSerial)
                    .number(timeMillis)
                    .number(blobs.last)
                    .number(spaces);
            for (int code = 0; code < spaces; code++) {
                encoder.number(sizes[code]);
            }
            rows.put(HEADER_KEY, encoder.finish());
        }
        flushedSerial = nextSerial;
        changes = 0;
        handledBytes = 0;
        loadedBytes = 0;
        copiedBytes = 0;
    }

    /** A release refuses a header with more spaces than it knows. */
    private int spacesInHeader() {
        if (version >= Versions.V7 || hasRowsFrom(SPACES_OF_V6)) {
            return sizes.length;
        }
        return version >= Versions.V6 || hasRowsFrom(SPACES_OF_V5) ? SPACES_OF_V6 : SPACES_OF_V5;
    }

    /** A frame or a moving vat can bring them before word of the raise. A table that was not counted would seem empty. */
    private boolean hasRowsFrom(int code) {
        return Arrays.stream(sizes, code, sizes.length).anyMatch(size -> size > 0);
    }

    private void flush(Table<?> table) {
        table.flush(cachedRows);
        sizes[table.space().code()] = table.size();
    }

    void noteUsed(Table<?> table) {
        usedTables.add(table);
    }

    /** Notes a change that will reach a table before the next flush. */
    public void noteChange() {
        changes++;
    }

    /** For a space that has no table. Nothing is stored apart. */
    public <V> byte[] encode(V value, BiConsumer<V, Encoder> writer) {
        writer.accept(value, encoder);
        return encoder.finish();
    }

    private void readHeader(Decoder in) {
        int stored = in.count();
        if (stored < Versions.V4 || stored > Versions.OF_RELEASE.newest()) {
            throw new IllegalStateException("kernel " + kernel + " is stored in format " + stored
                    + ", and this release has " + Versions.OF_RELEASE);
        }
        version = Math.max(version, stored);
        long owner = in.number();
        if (owner != kernel) {
            throw new IllegalStateException("these rows belong to kernel " + owner + ", not to kernel " + kernel);
        }
        nextSerial = in.number();
        timeMillis = in.number();
        foundMillis = timeMillis;
        blobs.last = in.number();
        // A header has no sizes for the spaces that were added since it was written.
        int spaces = in.below(sizes.length + 1);
        Arrays.setAll(sizes, code -> code < spaces ? in.number() : 0);
    }
}
