package dev.vatline.audit.check;

import static dev.vatline.audit.check.Records.violated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.check.UpgradeEvidence.Lap;
import dev.vatline.audit.check.UpgradeEvidence.Phase;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.versions.Meter.Leg;
import dev.vatline.audit.versions.Meter.Mark;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A lap is called on the first version, and goes on under the second. */
final class UpgradeCheckerTest {
    private static final Mark CALL = new Mark(0, Leg.CALL, 1, 1, 1);
    private static final Mark STEP = new Mark(0, Leg.STEP, 2, 2, 1);
    private static final Mark RELAY = new Mark(0, Leg.RELAY, 2, 1, 1);
    private static final Lap ACROSS = new Lap(List.of(Phase.FIRST, Phase.UPGRADING), Outcome.SUCCEEDED);

    @Test
    void rejectsALostOrRepeatedStep() {
        assertThat(judge(ACROSS, List.of(CALL, STEP), RELAY)).isEmpty();
        assertThat(judge(ACROSS, List.of(CALL), RELAY)).containsExactly(Claim.UPGRADE_IN_FLIGHT);
        assertThat(judge(ACROSS, List.of(CALL, STEP, new Mark(0, Leg.STEP, 2, 3, 2)), RELAY))
                .containsExactly(Claim.UPGRADE_IN_FLIGHT);
    }

    @Test
    void excusesAnUnknownMethodOnlyInARollback() {
        Outcome unknown = new Outcome("THREW", "UnknownMethod");
        assertThat(judge(new Lap(List.of(Phase.ROLLING_BACK), unknown), List.of(CALL, STEP)))
                .isEmpty();
        assertThat(judge(new Lap(List.of(Phase.UPGRADING), unknown), List.of(CALL, STEP)))
                .containsExactly(Claim.UPGRADE_IN_FLIGHT);
    }

    @Test
    void rejectsTheOldVersionAfterTheCommandReturned() {
        assertThat(judge(new Lap(List.of(Phase.SECOND), Outcome.SUCCEEDED), List.of(CALL, STEP), RELAY))
                .containsExactly(Claim.UPGRADE_VERSION);
    }

    @Test
    void rejectsAFieldThatWasResetOrMixedUp() {
        assertThat(judge(ACROSS, List.of(CALL, new Mark(0, Leg.STEP, 2, 1, 1)), RELAY))
                .containsExactly(Claim.UPGRADE_STATE);
        assertThat(judge(ACROSS, List.of(CALL, new Mark(0, Leg.STEP, 2, 2, 2)), RELAY))
                .containsExactly(Claim.UPGRADE_STATE);
    }

    private static Set<Claim> judge(Lap lap, List<Mark> first, Mark... second) {
        return violated(new UpgradeEvidence(List.of(lap), first, List.of(second)));
    }
}
