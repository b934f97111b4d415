package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.SizeRows.Counts;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How much each vat has saved, as counters that commit with the rows that they count. {@link StepCounts} are stored with them.
 *
 * <p>An object's row is often written without reading the old one, which leaves it unknown whether the row is new. So one
 * key in {@link #SAMPLE}, chosen by its hash, is always read. After a write that was not, the vat's rows are estimated from
 * those keys. The estimate cannot drift, since a key is in the sample for good.
 *
 * <p>An estimate misses most large rows among small ones, so a vat that has a quota is {@linkplain Weighing weighed} once, and
 * counted exactly from then on.
 */
public final class SavedSizes {
    /** The spaces that are counted. */
    public static final List<Space> SPACES =
            List.of(Space.ENTRIES, Space.STATES, Space.OBJECT_ROWS, Space.CONTINUATIONS);

    static final int SAMPLE = 16;

    /** A vat with fewer rows than this has each one read, because its sample would say too little. */
    private static final int ALWAYS_EXACT_ROWS = 64;

    final SizeRows counters;

    SavedSizes(Store store) {

        counters = new SizeRows(store);
    }

    /** Whether another flush should follow soon, even if nothing changes. */
    public boolean wantsFlush() {
        return counters.hasNotes();
    }

    /** What a vat has saved. If that is an estimate, it is of its tables' rows and their bytes. */
    public record Totals(
            long objects, long tableRows, long references, long continuations, long bytes, boolean isEstimate) {}

    /** What a vat has saved, given its stored row. */
    public Totals describe(long vat, Decoder row) {
        return totals(counters.latest(vat, row));
    }

    /** Objects and steps count once their batch is sealed, and rows at once. */
    public Totals of(long vat) {
        return totals(Objects.requireNonNullElseGet(counters.peek(vat), Counts::new));
    }

    /** What each vat has saved, by the counters in a small kernel's sealed rows. */
    public static void forEach(Rows rows, BiConsumer<Long, Totals> action) {
        SizeRows.readAll(rows).forEach((vat, counts) -> action.accept(vat, totals(counts)));
    }

    private static Totals totals(Counts counts) {
        return new Totals(
                counts.objects,
                counts.tableRows(),
                counts.references,
                counts.continuations,
                counts.allBytes(),
                counts.isEstimate);
    }

    /** All that counts toward a vat's quota, given what each object, row, reference and step adds to its bytes. */
    public long weight(long vat, int itemBytes) {
        Counts counts = isListed(vat) ? counters.peek(vat) : null;
        if (counts == null) {
            return 0;
        }
        return counts.allBytes()
                + counts.keyBytes
                + itemBytes * (counts.objects + counts.tableRows() + counts.references + counts.continuations);
    }

    /** Reads a vat's counters if they are in memory, to have them in the processor's cache. */
    public long touch(long vat) {
        Counts counts = counters.cached(vat);
        return counts == null ? 0 : counts.objects + counts.keyBytes + counts.steps.length;
    }

    /** The part of {@link #weight} that is in no table. Failed calls that are kept are in it, as steps. */
    public long weightOutsideTables(long vat, int itemBytes) {
        Counts counts = isListed(vat) ? counters.peek(vat) : null;
        return counts == null
                ? 0
                : counts.bytes + itemBytes * (counts.objects + counts.references + counts.continuations);
    }

    /** Returns false if a vat has been weighed, or is being. */
    public boolean startWeighing(long vat) {
        Counts counts = counters.peek(vat);
        if (counts != null && (counts.isWeighed || counts.weighing != null)) {
            return false;
        }
        counters.edit(vat).weighing = new Weighing();
        return true;
    }

    public @Nullable Weighing weighing(long vat) {
        Counts counts = counters.peek(vat);
        return counts == null ? null : counts.weighing;
    }

    public void finishWeighing(long vat, Weighing weighing) {
        Counts counts = counters.edit(vat);
        counts.weighing = null;
        counts.isEstimate = false;
        counts.isWeighed = true;
        counts.rows = weighing.rows;
        counts.rowBytes = weighing.rowBytes;
        counts.keyBytes = weighing.keyBytes;
    }

    /** How many continuations a vat had at the last flush. */
    public long continuations(long vat) {
        Counts counts = isListed(vat) ? counters.peek(vat) : null;
        return counts == null ? 0 : counts.continuations;
    }

    /** Whether an object's row must be read before it is changed, for the counters' sake. */
    public boolean needsOldRow(long vat, byte[] key) {
        Counts counts = counters.peek(vat);
        return counts == null
                || counts.isWeighed
                || counts.weighing != null
                || (!counts.isEstimate && counts.rows < ALWAYS_EXACT_ROWS)
                || isSampled(key);
    }

    /** Follows a change to an object's row that was not read first. */
    public void objectRowChangedUnread(long vat) {
        Counts counts = counters.peek(vat);
        if (counts != null && !counts.isEstimate) {
            counts = counters.edit(vat);
            counts.isEstimate = true;
            counts.rows = 0;
            counts.rowBytes = 0;
        }
    }

    /** Follows a write to one of the {@link #SPACES} whose major keys are vats. */
    public void tableRowChanged(Space space, long holder, int rows, long bytes) {
        if ((rows != 0 || bytes != 0) && isListed(holder)) {
            Counts counts = space == Space.STATES && rows != 0 ? counters.edit(holder) : counters.editUsual(holder);
            counts.objects += space == Space.STATES ? rows : 0;
            counts.references += space == Space.ENTRIES ? rows : 0;
            counts.continuations += space == Space.CONTINUATIONS ? rows : 0;
            counts.bytes += bytes;
        }
    }

    /** Follows a change to an object's row. Null is no row. */
    public void objectRowChanged(long vat, byte[] key, @Nullable Value old, @Nullable Value row) {
        int rows = addedRows(old, row);
        long bytes = addedBytes(old, row);
        Weighing weighing = (rows != 0 || bytes != 0) && isListed(vat) ? weighing(vat) : null;
        if (weighing != null) {
            weighing.follow(key, old, row);
        }
        if ((rows != 0 || bytes != 0) && isListed(vat) && (isSampled(key) || !isEstimated(vat))) {
            Counts counts = counters.edit(vat);
            // An estimate of nothing is deleted, though an ended vat may still have topics' rows outside the sample.
            if (!counts.isEstimate && counts.rows + rows >= 0) {
                counts.rows += rows;
                counts.rowBytes += bytes;
                counts.keyBytes += counts.isWeighed ? addedKeyBytes(key, old, row) : 0;
            }
            if (isSampled(key)) {
                counts.sampledRows += rows;
                counts.sampledBytes += bytes;
            }
        }
    }

    static int addedRows(@Nullable Value old, @Nullable Value row) {
        return (row == null ? 0 : 1) - (old == null ? 0 : 1);
    }

    static long addedBytes(@Nullable Value old, @Nullable Value row) {
        return (row == null ? 0L : row.sizeBytes()) - (old == null ? 0 : old.sizeBytes());
    }

    /** A whole key begins with its space and its object, which are not counted. */
    static long addedKeyBytes(byte[] key, @Nullable Value old, @Nullable Value row) {
        return addedRows(old, row) * (key.length - 1L - Long.BYTES);
    }

    private boolean isEstimated(long vat) {
        Counts counts = counters.peek(vat);
        return counts != null && counts.isEstimate;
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
