package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A group is on "a", "b" and "lost". */
class SecondFailuresTest {
    private final SecondFailures failures = new SecondFailures();

    @Test
    void onlyTheNodeThatRestartedSoonAfterTheCutMayWait() {
        cutOff("lost", 4);
        failures.restarted("a");

        assertThat(failures.mayWaitAtTheGate("a", "b", "lost")).isTrue();
        assertThat(failures.mayWaitAtTheGate("b", "a", "lost")).isFalse();
    }

    @Test
    void aNodeThatRestartedLaterMayNotWait() {
        cutOff("lost", 6);
        failures.restarted("a");

        assertThat(failures.mayWaitAtTheGate("a", "b", "lost")).isFalse();
    }

    @Test
    void aNodeThatHadTimeToAskMayNotWait() {
        failures.restarted("a");
        cutOff("stranger", 2);

        assertThat(failures.mayWaitAtTheGate("a", "b", "lost")).isFalse();
    }

    @Test
    void onlyALongCutOfTheVoterItselfCostsItsVote() {
        cutOff("stranger", 4);
        cutOff("lost", 4);
        cutOff("a", 2);
        assertThat(failures.mayHaveLostItsVote("a", "b", "lost")).isFalse();

        cutOff("a", 1);
        assertThat(failures.mayHaveLostItsVote("a", "b", "lost")).isTrue();
    }

    private void cutOff(String node, int seconds) {
        failures.passed(Duration.ofSeconds(seconds), (from, _) -> from.equals(node));
    }
}
