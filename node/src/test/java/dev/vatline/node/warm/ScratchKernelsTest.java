package dev.vatline.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Census;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScratchKernelsTest {
    @Test
    void theRehearsalKeepsAllItsKernelsWorkingAndDoesNotGrow() {
        ScratchKernels scratch = new ScratchKernels();
        for (int step = 0; step < 1_000; step++) {
            scratch.step();
        }
        Set<List<Census>> states = new HashSet<>();
        for (int step = 0; step < 20; step++) {
            scratch.step();
            states.add(scratch.censuses());
        }
        assertThat(states).hasSizeGreaterThan(4);
        assertThat(scratch.censuses()).allSatisfy(census -> {
            assertThat(census.vats()).isOne();
            assertThat(census.failures() + census.parkedTurns() + census.anomalies())
                    .isZero();
            assertThat(census.promiseEntries() + census.continuations()).isLessThan(500);
        });
    }
}
