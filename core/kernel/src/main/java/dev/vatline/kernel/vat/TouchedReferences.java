package dev.vatline.kernel.vat;

import dev.vatline.wire.NameIndex;

/**
 * Counts the different references that a turn saves or sends, since the rows of each stay in memory until its batch ends. One
 * that is sent counts twice, for its copy and its recipient's entry.
 */
final class TouchedReferences {
    private final NameIndex used = new NameIndex();
    private final NameIndex sent = new NameIndex();
    private long count;

    /**
     * Notes references, and returns whether the turn is still within a limit.
     *
     * @param made the names that the turn has made itself. Those have a limit of their own.
     */
    boolean add(long[] names, boolean areSent, NameIndex made, long limit) {
        NameIndex seen = areSent ? sent : used;
        for (int i = 0; i < names.length && count <= limit; i++) {
            if (!seen.contains(names[i]) && !made.contains(names[i])) {
                seen.add(names[i]);
                count++;
            }
        }
        return count <= limit;
    }
}
