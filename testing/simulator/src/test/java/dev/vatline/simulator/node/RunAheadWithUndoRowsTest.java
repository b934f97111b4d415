package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.simulator.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same before the raise to version 6, when batches carry undo rows. */
class RunAheadWithUndoRowsTest extends RunAheadTest {
    @Override
    int clusterVersion() {
        return Versions.V6 - 1;
    }

    @Test
    @Override
    @ExpectedToFail(value = "Keepers tell of their restarts only from version 7", withExceptions = AssertionError.class)
    void noTurnCountsTwiceIfAllTheMapsFoldersArePutBack() {
        assertPutBackMapShutsTheNeighbour();
    }

    @Test
    @Override
    @ExpectedToFail(value = "Answers wait for a final mark only from version 6", withExceptions = AssertionError.class)
    void anOverrideUndoesNoConfirmedCallOfANeighbourThatLostPower() {
        assertOverrideStopsOnlyItsOwnKernel();
    }

    @Test
    void aNeighboursCallIsUndoneOnlyByAnOverrideThatWarnedOfItAndTheNeighbourGoesOn() {
        assertThat(visitsLostAtANeighbour(SimulatedNode::losePower)).isEqualTo(1);
    }
}
