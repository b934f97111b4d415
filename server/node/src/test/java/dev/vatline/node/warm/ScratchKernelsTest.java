package dev.vatline.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Observer;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.wire.Outcome;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScratchKernelsTest {
    @Test
    void theRehearsalKeepsAllItsKernelsWorkingAndDoesNotGrow() {
        ScratchKernels scratch = new ScratchKernels();
        for (int step = 0; step < 1_000; step++) {
            scratch.step();
        }
        Map<String, Integer> turns = new HashMap<>();
        scratch.kernels.forEach(kernel -> kernel.observe(new Observer() {
            @Override
            public void turnEnded(Delivery delivery, Outcome outcome) {
                turns.merge(delivery.vatName(), 1, Integer::sum);
            }
        }));
        for (int step = 0; step < 20; step++) {
            scratch.step();
        }
        assertThat(turns.values()).hasSize(3).allMatch(count -> count > 20);
        assertThat(scratch.censuses()).allSatisfy(census -> {
            assertThat(census.vats()).isOne();
            assertThat(census.failures() + census.parkedTurns() + census.anomalies())
                    .isZero();
            assertThat(census.promiseEntries() + census.continuations()).isLessThan(500);
        });
    }
}
