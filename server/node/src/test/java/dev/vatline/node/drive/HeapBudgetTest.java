package dev.vatline.node.drive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private final HeapBudget budget = new HeapBudget();
    private final HeapBudget.Seat first = budget.new Seat();
    private final HeapBudget.Seat second = budget.new Seat();

    @Test
    void smallClaimsShareAndALargeOneGoesAloneInItsTurn() {
        assertThat(first.claim(1, 20, 0)).isTrue();
        assertThat(second.claim(2, 20, 0)).isTrue();
        second.release(second.seal());
        int sealed = first.seal();

        assertThat(second.claim(3, 90, 0)).isFalse();
        assertThat(first.claim(1, 5, 0)).isFalse();
        first.release(sealed);
        assertThat(first.claim(1, 5, 0)).isFalse();
        assertThat(second.claim(3, 90, 0)).isTrue();
        assertThat(second.claim(3, 90, 0)).as("again in the same batch").isTrue();
    }

    @Test
    void aKernelThatStopsHoldsUpNoOther() {
        assertThat(first.claim(1, 90, 0)).isTrue();
        int sealed = first.seal();
        assertThat(first.claim(2, 90, 0)).isFalse();
        first.close();

        assertThat(second.claim(3, 90, 3_000_000_000L)).isTrue();
        first.release(sealed);
        assertThat(budget.new Seat().claim(4, 90, 3_000_000_000L)).isFalse();
    }
}
