package dev.vatline.kernel.store;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;

/** The one row that a restore adds. The kernel that finds it ends its clients' incarnations, and deletes it. */
public final class Restored {
    /** The share of its remaining serial numbers that a restored kernel skips: about 10^12 of them, the first time. */
    private static final int SKIPPED_SHARE = 64;

    private Restored() {}

    public static Rows.Row row() {
        return new Rows.Row(new byte[] {Space.HEADER.code(), 1}, new byte[] {1});
    }

    /**
     * Deletes the row, and returns whether it was there. If so, it also skips the serial numbers that the old cluster may
     * have used since the backup, because the world outside may know them as call ids.
     */
    public static boolean take(Store store) {
        boolean isThere = store.rows().get(row().key()) != null;
        if (isThere) {
            store.rowsToChange().delete(row().key());
            store.takeSerials((Names.SERIALS - store.nextSerial()) / SKIPPED_SHARE);
        }
        return isThere;
    }

    /** Whether no kernel has ever been sealed into these rows. */
    public static boolean isBlank(Rows rows) {
        return rows.get(new byte[] {Space.HEADER.code()}) == null;
    }
}
