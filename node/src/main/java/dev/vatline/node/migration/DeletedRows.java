package dev.vatline.node.migration;

import dev.vatline.base.Rows;

/** Deletes all that starts with a prefix. The rows must belong to no table, and mention no blob. */
final class DeletedRows extends RowMigration {
    DeletedRows(byte... prefix) {
        super(prefix);
    }

    @Override
    void migrate(StoredGroup group, Rows.Row row) {
        group.rows().delete(row.key());
    }
}
