package dev.vatline.simulator.node;

import dev.vatline.base.Versions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same before the raise to version 7, when the map cannot tell that its own folders were put back. */
class RunAheadAtVersionSixTest extends RunAheadTest {
    @Override
    int clusterVersion() {
        return Versions.V6;
    }

    @Test
    @Override
    @ExpectedToFail(value = "Keepers tell of their restarts only from version 7", withExceptions = AssertionError.class)
    void noTurnCountsTwiceIfAllTheMapsFoldersArePutBack() {
        assertPutBackMapShutsTheNeighbour();
    }
}
