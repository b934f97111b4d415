package dev.vatline.kernel.order;

import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/**
 * The most that has ever been done to an object's rows. It says when a row can be changed without first being fetched,
 * perhaps from the disk. Stored by position.
 */
public enum RowHistory {
    NONE,
    /** Rows have been put. */
    GROWING,
    /** Some have been removed. The store should now know which rows are new, so that a short life leaves no trace. */
    CHANGING,
    /** One has mentioned the object itself, which no c-list counts. */
    MENTIONING_OWNER,
    /** One has mentioned another name. A change must now release what the old row mentioned. */
    MENTIONING_OTHERS;

    /** @param row null for a removal */
    RowHistory after(long owner, @Nullable Value row) {
        if (Exports.mentions(row, owner)) {
            return MENTIONING_OWNER;
        } else if (mayMentionOwner()) {
            return this;
        }
        RowHistory change = row == null ? CHANGING : row.references().length > 0 ? MENTIONING_OTHERS : GROWING;
        return change.compareTo(this) > 0 ? change : this;
    }

    boolean mayMention() {
        return this == MENTIONING_OWNER || this == MENTIONING_OTHERS;
    }

    boolean mayMentionOwner() {
        return this == MENTIONING_OWNER;
    }

    /** Whether a row must be fetched before {@code row} replaces it, or before it is removed if that is null. */
    public boolean needsOldRow(@Nullable Value row) {
        return mayMentionOwner() || this == MENTIONING_OTHERS || (this == CHANGING && row != null);
    }
}
