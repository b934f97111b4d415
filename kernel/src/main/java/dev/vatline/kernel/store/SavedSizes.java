package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How much each vat has saved, as counters that commit with the rows that they count.
 *
 * <p>An object's row is often written without reading the old one, which leaves it unknown whether the row is new. So one
 * key in {@link #SAMPLE}, chosen by its hash, is always read. After a write that was not, the vat's rows are estimated from
 * those keys. The estimate cannot drift, since a key is in the sample for good.
 */
public final class SavedSizes {
    /** The spaces that are counted, in the order of their codes. */
    static final List<Space> SPACES = List.of(Space.ENTRIES, Space.STATES, Space.OBJECT_ROWS, Space.CONTINUATIONS);

    private static final int SAMPLE = 16;

    /** A vat with fewer rows than this has each one read, because its sample would say too little. */
    private static final int ALWAYS_EXACT_ROWS = 64;

    private static final int ROWS_PER_PAGE = 128;
    private static final byte[] UNCOUNTED_KEY = {Space.HEADER.code(), 2};

    private static final class Counts {
        long objects;
        long references;
        long continuations;
        long bytes;
        long rows;
        long rowBytes;
        long sampledRows;
        long sampledBytes;
        boolean isEstimate;

        boolean isZero() {
            return (objects | references | continuations | rows | sampledRows) == 0;
        }

        void write(Encoder out) {
            out.number(objects).number(references).number(continuations).number(bytes);
            out.number(rows).number(rowBytes).number(sampledRows).number(sampledBytes);
            out.flag(isEstimate);
        }

        static Counts read(Decoder in) {
            Counts counts = new Counts();
            counts.objects = in.number();
            counts.references = in.number();
            counts.continuations = in.number();
            counts.bytes = in.number();
            counts.rows = in.number();
            counts.rowBytes = in.number();
            counts.sampledRows = in.number();
            counts.sampledBytes = in.number();
            counts.isEstimate = in.flag();
            return counts;
        }
    }

    private final Store store;
    private final Table<Counts> table;
    private final List<Long> emptied = new ArrayList<>();

    /** The first release kept no counters. Its rows from this key on are not in them yet. Null when all are. */
    private byte @Nullable [] uncounted;

    SavedSizes(Store store) {
        this.store = store;
        table = store.table(Space.SAVED_SIZES, Counts::write, Counts::read);
    }

    /** Finds out whether a kernel that is not new has rows to count. */
    void resume(boolean hasVats) {
        uncounted = hasVats && table.size() == 0
                ? new byte[] {SPACES.getFirst().code()}
                : store.rows().get(UNCOUNTED_KEY);
    }

    /** What a vat has saved. If that is an estimate, it is of its tables' rows and their bytes. */
    public record Totals(
            long objects, long tableRows, long references, long continuations, long bytes, boolean isEstimate) {}

    /** What a stored row of counters says. */
    public static Totals describe(Decoder row, boolean isComplete) {
        Counts counts = Counts.read(row);
        return new Totals(
                counts.objects,
                counts.isEstimate ? SAMPLE * counts.sampledRows : counts.rows,
                counts.references,
                counts.continuations,
                counts.bytes + (counts.isEstimate ? SAMPLE * counts.sampledBytes : counts.rowBytes),
                counts.isEstimate || !isComplete);
    }

    public boolean isComplete() {
        return uncounted == null;
    }

    /** Whether an object's row must be read before it is changed, for the counters' sake. */
    public boolean needsOldRow(long vat, byte[] key) {
        Counts counts = table.peek(vat, 0);
        return counts == null || (!counts.isEstimate && counts.rows < ALWAYS_EXACT_ROWS) || isSampled(key);
    }

    /** Follows a change to an object's row. Null is no row. */
    public void objectRowChanged(long vat, byte[] key, @Nullable Value old, @Nullable Value row) {
        if (isCounted(key)) {
            countObjectRow(vat, key, old, row);
        }
    }

    /** Follows a change to an object's row that was not read first. */
    public void objectRowChangedUnread(long vat) {
        Counts counts = table.peek(vat, 0);
        if (counts != null && !counts.isEstimate) {
            counts = edit(vat);
            counts.isEstimate = true;
            counts.rows = 0;
            counts.rowBytes = 0;
        }
    }

    /** Counts a few more of the rows that the first release left. It must be called before each flush until none are left. */
    public void countMore(LongUnaryOperator vatOfOwner) {
        byte[] from = uncounted;
        if (from == null) {
            return;
        }
        byte code = from[0];
        Space space =
                SPACES.stream().filter(each -> each.code() == code).findFirst().orElseThrow();
        byte[] end = Key.toBytes(space, Long.MAX_VALUE, Long.MAX_VALUE);
        for (int count = 0; count < ROWS_PER_PAGE && !store.isBatchFull(); count++) {
            List<Rows.Row> next = store.rows().scan(from, end, 1, false);
            if (next.isEmpty()) {
                int following = SPACES.indexOf(space) + 1;
                from = following < SPACES.size()
                        ? new byte[] {SPACES.get(following).code()}
                        : null;
                break;
            }
            count(space, next.getFirst(), vatOfOwner);
            from = Arrays.copyOf(next.getFirst().key(), next.getFirst().key().length + 1);
        }
        uncounted = from;
        if (from == null) {
            store.rowsToChange().delete(UNCOUNTED_KEY);
        } else {
            store.rowsToChange().put(UNCOUNTED_KEY, from);
        }
    }

    /** Follows a write of a table whose major keys are vats. */
    void tableRowChanged(Space space, long major, long minor, int rows, long bytes) {
        if ((rows != 0 || bytes != 0) && (uncounted == null || isCounted(Key.toBytes(space, major, minor)))) {
            countTableRow(space, major, rows, bytes);
        }
    }

    /** Comes after the other tables have been flushed, and before this one is. */
    void removeEmptied() {
        for (long vat : emptied) {
            Counts counts = table.peek(vat, 0);
            if (counts != null && counts.isZero()) {
                table.remove(vat, 0);
            }
        }
        emptied.clear();
    }

    private void count(Space space, Rows.Row row, LongUnaryOperator vatOfOwner) {
        if (space == Space.OBJECT_ROWS) {
            long vat = vatOfOwner.applyAsLong(ByteBuffer.wrap(row.key()).getLong(1));
            store.noteLoaded(row.value().length);
            countObjectRow(vat, row.key(), null, Decoder.whole(row.value(), Value::read));
        } else {
            Key key = Key.of(row.key());
            countTableRow(space, key.major(), 1, store.tableOf(space).storedBytes(key));
        }
    }

    private void countTableRow(Space space, long holder, int rows, long bytes) {
        if (isListed(holder)) {
            Counts counts = edit(holder);
            counts.objects += space == Space.STATES ? rows : 0;
            counts.references += space == Space.ENTRIES ? rows : 0;
            counts.continuations += space == Space.CONTINUATIONS ? rows : 0;
            counts.bytes += bytes;
            noteIfZero(holder, counts);
        }
    }

    private void countObjectRow(long vat, byte[] key, @Nullable Value old, @Nullable Value row) {
        int rows = (row == null ? 0 : 1) - (old == null ? 0 : 1);
        long bytes = (row == null ? 0L : row.sizeBytes()) - (old == null ? 0 : old.sizeBytes());
        if ((rows != 0 || bytes != 0) && isListed(vat)) {
            Counts counts = edit(vat);
            if (!counts.isEstimate) {
                counts.rows += rows;
                counts.rowBytes += bytes;
            }
            if (isSampled(key)) {
                counts.sampledRows += rows;
                counts.sampledBytes += bytes;
            }
            noteIfZero(vat, counts);
        }
    }

    private Counts edit(long vat) {
        return table.editOrAdd(vat, 0, Counts::new);
    }

    private void noteIfZero(long vat, Counts counts) {
        if (counts.isZero()) {
            emptied.add(vat);
        }
    }

    /** Whether a holder has counters. A place has none, and neither has the system vat. */
    public static boolean isListed(long holder) {
        return Names.kind(holder) == Names.Kind.RECORD && !Names.isSystemVat(holder);
    }

    private boolean isCounted(byte[] key) {
        return uncounted == null || Arrays.compareUnsigned(key, uncounted) < 0;
    }

    /** Stored counters depend on this hash, so it is part of the format. */
    private static boolean isSampled(byte[] key) {
        long hash = 0;
        for (byte part : key) {
            hash = (hash ^ hash >>> 29 ^ (part & 0xFF)) * 0x9E37_79B9_7F4A_7C15L;
        }
        return (hash >>> 32) % SAMPLE == 0;
    }
}
