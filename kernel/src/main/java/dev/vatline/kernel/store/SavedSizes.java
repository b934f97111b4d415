package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much each vat has saved, as counters that commit with the rows that they count.
 *
 * <p>An object's row is often written without reading the old one, which leaves it unknown whether the row is new. So one
 * key in {@link #SAMPLE}, chosen by its hash, is always read. After a write that was not, the vat's rows are estimated from
 * those keys. The estimate cannot drift, since a key is in the sample for good.
 */
public final class SavedSizes {
    /** The spaces that are counted. */
    public static final List<Space> SPACES =
            List.of(Space.ENTRIES, Space.STATES, Space.OBJECT_ROWS, Space.CONTINUATIONS);

    private static final int SAMPLE = 16;

    /** A vat with fewer rows than this has each one read, because its sample would say too little. */
    private static final int ALWAYS_EXACT_ROWS = 64;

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

    private final Table<Counts> table;
    private final List<Long> emptied = new ArrayList<>();

    SavedSizes(Store store) {
        table = store.table(Space.SAVED_SIZES, Counts::write, Counts::read);
    }

    /** What a vat has saved. If that is an estimate, it is of its tables' rows and their bytes. */
    public record Totals(
            long objects, long tableRows, long references, long continuations, long bytes, boolean isEstimate) {}

    /** What a stored row of counters says. */
    public static Totals describe(Decoder row) {
        Counts counts = Counts.read(row);
        return new Totals(
                counts.objects,
                counts.isEstimate ? SAMPLE * counts.sampledRows : counts.rows,
                counts.references,
                counts.continuations,
                counts.bytes + (counts.isEstimate ? SAMPLE * counts.sampledBytes : counts.rowBytes),
                counts.isEstimate);
    }

    /** Whether an object's row must be read before it is changed, for the counters' sake. */
    public boolean needsOldRow(long vat, byte[] key) {
        Counts counts = table.peek(vat, 0);
        return counts == null || (!counts.isEstimate && counts.rows < ALWAYS_EXACT_ROWS) || isSampled(key);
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

    /** Comes after the other tables have been flushed. */
    void removeEmptied() {
        for (long vat : emptied) {
            Counts counts = table.peek(vat, 0);
            if (counts != null && counts.isZero()) {
                table.remove(vat, 0);
            }
        }
        emptied.clear();
    }

    /** Follows a write to one of the {@link #SPACES} whose major keys are vats. */
    public void tableRowChanged(Space space, long holder, int rows, long bytes) {
        if ((rows != 0 || bytes != 0) && isListed(holder)) {
            Counts counts = edit(holder);
            counts.objects += space == Space.STATES ? rows : 0;
            counts.references += space == Space.ENTRIES ? rows : 0;
            counts.continuations += space == Space.CONTINUATIONS ? rows : 0;
            counts.bytes += bytes;
            noteIfZero(holder, counts);
        }
    }

    /** Follows a change to an object's row. Null is no row. */
    public void objectRowChanged(long vat, byte[] key, @Nullable Value old, @Nullable Value row) {
        int rows = (row == null ? 0 : 1) - (old == null ? 0 : 1);
        long bytes = (row == null ? 0L : row.sizeBytes()) - (old == null ? 0 : old.sizeBytes());
        if ((rows != 0 || bytes != 0) && isListed(vat) && (isSampled(key) || !isEstimated(vat))) { Counts counts = edit(vat);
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

    private boolean isEstimated(long vat) {
        Counts counts = table.peek(vat, 0);
        return counts != null && counts.isEstimate;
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

    /** Stored counters depend on this hash, so it is part of the format. */
    private static boolean isSampled(byte[] key) {
        long hash = 0;
        for (byte part : key) {
            hash = (hash ^ hash >>> 29 ^ (part & 0xFF)) * 0x9E37_79B9_7F4A_7C15L;
        }
        return (hash >>> 32) % SAMPLE == 0;
    }
}
