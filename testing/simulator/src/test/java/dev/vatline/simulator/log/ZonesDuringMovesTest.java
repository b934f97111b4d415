package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members 0 and 3 are in one zone, 1 and 4 in the next, and 2 and 5 in the last. No move lets one zone commit alone. */
class ZonesDuringMovesTest {
    private final Group group = new Group(1, 3, 6, LogTuning.TINY);

    @ParameterizedTest(name = "member {0} is ready first")
    @ValueSource(ints = {3, 4})
    void twoMovesAtOnceLeaveNoZoneAbleToStopTheGroup(int first) {
        start();
        group.machine(first).start();
        group.want(List.of(2, 3, 4));
        load();

        assertThat(group.leader().status().voters()).contains(first).doesNotContain(first - 3);
        group.machine(first).destroy();
        group.machine(first - 3).destroy();
        group.commit(3);
    }

    @Test
    @ExpectedToFail(
            value = "one zone would have two of three votes for a moment",
            withExceptions = AssertionError.class)
    void aMoveWithinAZonePassesOnItsOneVoteWhileAThirdVoterIsAway() {
        start();
        group.machine(1).kill();
        load();
        group.machine(3).start();
        group.want(List.of(3, 1, 2));
        load();
        assertThat(group.leader().status().voters()).containsExactlyInAnyOrder(3, 2);
        group.machine(0).destroy();
        group.commit(3);

        group.machine(1).start();
        group.awaitHealth();
    }

    @Test
    void aMoveWithinAZoneWaitsWhileAThirdVoterIsAway() {
        start();
        group.machine(1).kill();
        load();
        group.machine(3).start();
        group.want(List.of(3, 1, 2));
        load();
        assertThat(group.leader().status().voters()).containsExactlyInAnyOrder(0, 2);

        group.machine(1).start();
        group.awaitHealth();
    }

    @Test
    void newcomersThatMustWaitDoNotKeepOutOneThatNeedNot() {
        start();
        group.machine(1).kill();
        load();
        List.of(3, 5).forEach(id -> group.machine(id).start());
        group.want(List.of(3, 5, 4));
        load();
        assertThat(group.leader().status().voters()).containsExactlyInAnyOrder(0, 2);

        group.machine(4).start();
        group.awaitHealth();
    }

    private void start() {
        group.zones = List.of("a", "b", "c", "a", "b", "c");
        group.founders.forEach(id -> group.machine(id).start());
        group.awaitHealth();
    }

    private void load() {
        for (int second = 0; second < 10; second++) {
            group.commit(2);
            group.run(1000);
        }
    }
}
