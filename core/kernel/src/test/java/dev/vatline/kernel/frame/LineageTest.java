package dev.vatline.kernel.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LineageTest {
    /** Each call of a ring waits behind the result of the next, and a line of other calls leads into the ring. */
    @Test
    void aRingOfAnyLengthIsFoundWithinAFewRounds() {
        for (int length = 1; length <= 40; length++) {
            Lineage[] ring = calls(length);
            Lineage ahead = Lineage.of(1000);
            for (int lead = 1; lead <= length % 7; lead++) {
                ahead = Lineage.of(1000 + lead).behind(ahead);
            }
            int steps = 0;
            for (; !ring[steps % length].closesRing(ahead); steps++) {
                ahead = ring[steps % length].behind(ahead);
                assertThat(steps).as("a ring of %d", length).isLessThan(4 * length + 16);
            }
            assertThat(steps).isGreaterThanOrEqualTo(length);
        }
    }

    @Test
    void aCallWhoseResultHasNoPlaceIsInNoRing() {
        assertThat(Lineage.NONE.closesRing(Lineage.NONE)).isFalse();
        assertThat(Lineage.NONE.behind(Lineage.of(1))).isEqualTo(Lineage.NONE);
        assertThat(Lineage.of(1).behind(Lineage.NONE)).isEqualTo(Lineage.of(1));
    }

    private static Lineage[] calls(int count) {
        return LongStream.rangeClosed(1, count).mapToObj(Lineage::of).toArray(Lineage[]::new);
    }
}
