package dev.vatline.kernel.store;

/** The one row that a restore adds. The kernel that finds it ends its clients' incarnations, and deletes it. */
public final class Restored {
    private Restored() {}

    public static Rows.Row row() {
        return new Rows.Row(new byte[] {Space.HEADER.code(), 1}, new byte[] {1});
    }

    /** Deletes the row, and returns whether it was there. */
    public static boolean take(Store store) {
        boolean isThere = store.rows().get(row().key()) != null;
        if (isThere) {
            store.rowsToChange().delete(row().key());
        }
        return isThere;
    }

    /** Whether no kernel has ever been sealed into these rows. */
    public static boolean isBlank(Rows rows) {
        return rows.get(new byte[] {Space.HEADER.code()}) == null;
    }
}
