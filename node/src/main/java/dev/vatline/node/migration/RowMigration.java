package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import org.jspecify.annotations.Nullable;

/** Visits each row whose key starts with a prefix, in order. */
abstract class RowMigration implements Migration {

    private final byte[] prefix;

    RowMigration(Space space) {
        this(new byte[] {space.code()});
    }

    RowMigration(byte[] prefix) {
        this.prefix = prefix;
    }

    /** May read and write any few rows, but none that the walk has yet to reach. So new keys belong in a new space. */
    abstract void migrate(StoredGroup group, Rows.Row row);

    @Override
    public final byte @Nullable [] step(StoredGroup group, byte[] position) {
        byte[] last = position;
        while (!group.isStepFull()) {
            Rows.Row row = group.next(prefix, last);
            if (row == null) {
                return null;
            }
            migrate(group, row);
            last = row.key();
        }
        return last;
    }
}
