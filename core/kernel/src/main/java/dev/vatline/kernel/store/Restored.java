package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;

/** The one row that a restore adds. The kernel that finds it ends its clients' incarnations, and leaves a mark in its place. */
public final class Restored {
    private static final byte[] KEY = {Space.HEADER.code(), 1};

    /** Release 0.6.0 reads it, after a way back. It does not prove a restore. */
    private static final byte[] MARK = {Space.HEADER.code(), 'R'};

    private Restored() {}

    public static Rows.Row row(long backupMillis) {
        return new Rows.Row(KEY.clone(), new Encoder().number(backupMillis).finish());
    }

    /**
     * The row for a kernel that is added to a restored cluster, or to a map that may have lost versions. Another history may have
     * had one of that number. It has no backup to count from, so it skips by the date, which gives each skip again only after 200 days.
     */
    public static Rows.Row rowForNewKernel(long nowMillis) {
        return row(LostNumbers.startOfQuarter(nowMillis));
    }

    /**
     * Deletes the row, and returns whether it was there. If so, it also skips the serial numbers that the old cluster may
     * have used since the backup, because the world outside may know them as unique ids.
     */
    public static boolean take(Store store, long randomBits) {
        byte[] row = store.rows().get(KEY);
        if (row != null) {
            store.rowsToChange().delete(KEY);
            store.rowsToChange().put(MARK.clone(), new byte[1]);
            LostNumbers.skipRestored(store, Decoder.whole(row, Decoder::number), randomBits);
        }
        return row != null;
    }

    /** Whether no kernel has ever been sealed into these rows. */
    public static boolean isBlank(Rows rows) {
        return rows.get(new byte[] {Space.HEADER.code()}) == null;
    }
}
