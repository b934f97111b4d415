package dev.vatline.base;

/** Picks the rows that a reader of all rows needs. It is shown them in order, on one thread at a time, but for those that it has skipped. */
public interface RowSieve {
    /** For a reader that needs every row. */
    RowSieve ALL = Rows.Row::key;

    /** Returns the row's own key to have it, or else a higher one, before which no row is needed. A reader may get some that it does not need. */
    byte[] firstNeeded(Rows.Row row);
}
