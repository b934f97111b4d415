package dev.vatline.node.ahead;

import java.util.List;

/**
 * What the next leader must know of a batch that may yet die.
 *
 * @param causes see {@link Causes}
 * @param lastEarly the last batch of its term so far that has sent early, or zero if the rows say that
 * @param isFlagUp false if the rows say that
 */
record UndecidedBatch(
        long term, long number, List<BatchId> needs, List<BatchId> causes, long lastEarly, boolean isFlagUp) {}
