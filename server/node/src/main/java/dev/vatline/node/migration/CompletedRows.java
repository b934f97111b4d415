package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;

/** Gives each {@link OpenEndedRow} of a space all its fields. */
final class CompletedRows {
    private CompletedRows() {}

    static void migrate(StoredGroup kernel, Rows.Row row) {
        Space space = Space.of(row.key());
        byte[] whole = OpenEndedRow.complete(space, row.value());
        kernel.rows().put(row.key(), whole);
        if (SavedSizes.SPACES.contains(space)) {
            long growth = (long) whole.length - row.value().length;
            kernel.store().savedSizes.tableRowChanged(space, Key.of(row.key()).major(), 0, growth);
        }
    }
}
