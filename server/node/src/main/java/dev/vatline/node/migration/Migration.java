package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One change to the format of a group's rows. The group's leader runs it a step at a time. Each step commits
 * together with the position that it returns, so no step is lost or repeated, whoever leads next. Keep nothing in fields.
 */
interface Migration {
    /** The position of the first step. */
    static byte[] start() {
        return new byte[0];
    }

    static Migration ofRows(Space space, BiConsumer<StoredGroup, Rows.Row> visitor) {
        return ofRows(space.code(), visitor);
    }

    /**
     * Visits each row of a space, in order.
     *
     * @param visitor may read and write any few rows, but none that the walk has yet to reach. So new keys belong in a new space.
     */
    static Migration ofRows(byte space, BiConsumer<StoredGroup, Rows.Row> visitor) {
        byte[] prefix = {space};
        return (group, position) -> {
            byte[] last = position;
            while (!group.isStepFull()) {
                Rows.Row row = group.next(prefix, last);
                if (row == null) {
                    return null;
                }
                visitor.accept(group, row);
                last = row.key();
            }
            return last;
        };
    }

    /** Has the serving kernel, which reads both forms, save each row of a table again. */
    static Migration rewriting(Space space) {
        return ofRows(space, (group, row) -> group.rewrite(row.key()));
    }

    /** The rows must belong to no table, and mention no blob. */
    static Migration deleting(byte space) {
        return ofRows(space, (group, row) -> group.rows().delete(row.key()));
    }

    /**
     * Does a bounded amount of work.
     *
     * @param position empty at first, and then what the last step returned
     * @return where to go on, or null once it is done
     */
    byte @Nullable [] step(StoredGroup group, byte[] position);
}
