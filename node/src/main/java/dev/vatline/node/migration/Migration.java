package dev.vatline.node.migration;

import org.jspecify.annotations.Nullable;

/**
 * One change to the format of a group's rows. The group's leader runs it before it serves, a step at a time. Each step commits
 * together with the position that it returns, so no step is lost or repeated, whoever leads next. Keep nothing in fields.
 */
interface Migration {
    /** The position of the first step. */
    static byte[] start() {
        return new byte[0];
    }

    /**
     * Does a bounded amount of work.
     *
     * @param position empty at first, and then what the last step returned
     * @return where to go on, or null once it is done
     */
    byte @Nullable [] step(StoredGroup group, byte[] position);
}
