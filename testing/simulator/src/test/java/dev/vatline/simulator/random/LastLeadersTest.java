package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class LastLeadersTest {
    private static final int KERNEL = 3;

    private final LastLeaders leaders = new LastLeaders();

    @Test
    void aDeposedLeaderThatOpensItsKernelLateHidesNoStepOfItsSuccessors() {
        BitSet successors = steps(1);
        leaders.opened(KERNEL, 4, successors);
        successors.set(1);
        leaders.opened(KERNEL, 3, steps(1));

        assertThat(leaders.stepsOf(KERNEL)).isEqualTo(steps(2));
    }

    @Test
    void stepsThatAreRolledBackDoNotCount() {
        leaders.opened(KERNEL, 4, steps(3));
        leaders.opened(KERNEL, 4, steps(2));
        assertThat(leaders.stepsOf(KERNEL)).isEqualTo(steps(2));

        leaders.opened(KERNEL, 5, steps(1));
        assertThat(leaders.stepsOf(KERNEL)).isEqualTo(steps(1));
    }

    @Test
    void aRestoredClusterHasTermsOfItsOwn() {
        leaders.opened(KERNEL, 4, steps(2));

        BitSet restored = leaders.aside(() -> {
            assertThat(leaders.stepsOf(KERNEL)).isEqualTo(steps(2));
            leaders.opened(KERNEL, 1, steps(5));
            return leaders.stepsOf(KERNEL);
        });
        leaders.opened(KERNEL, 3, steps(1));

        assertThat(restored).isEqualTo(steps(5));
        assertThat(leaders.stepsOf(KERNEL)).isEqualTo(steps(2));
    }

    private static BitSet steps(int count) {
        BitSet steps = new BitSet();
        steps.set(0, count);
        return steps;
    }
}
