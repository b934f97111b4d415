package dev.vatline.simulator.node;

import dev.vatline.base.Versions;

/** The same before the raise to version 6, when batches carry undo rows. */
class RunAheadWithUndoRowsTest extends RunAheadTest {
    @Override
    int clusterVersion() {
        return Versions.V6 - 1;
    }
}
