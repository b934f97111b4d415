package dev.vatline.platform.inject;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final long MILLI = 1_000_000;
    private static final PathConditions FAR = new PathConditions(40 * MILLI, 0, 0.01, false);

    @Test
    void aPieceComesOutAfterExactlyItsDelay() {
        var wire = new Wire<String>(drawing(1.0));
        wire.put("a", 100, 0, FAR, 80 * MILLI);
        assertThat(wire.take(40 * MILLI - 1)).isNull();
        assertThat(wire.take(40 * MILLI)).isEqualTo("a");
        assertThat(wire.heldBytes()).isZero();
    }

    @Test
    void aLossOnAQuietLinkCostsATimeout() {
        var wire = new Wire<String>(drawing(0.0, 1.0));
        wire.put("a", 100, 0, FAR, 80 * MILLI);
        assertThat(wire.nextDueNanos()).isEqualTo((40 + 80 + 200) * MILLI);
    }

    @Test
    void aLaterSegmentRevealsALossSoonerAndWaitsBehindIt() {
        var wire = new Wire<String>(drawing(0.0, 1.0, 1.0));
        wire.put("lost", 100, 0, FAR, 80 * MILLI);
        wire.put("next", 100, 10 * MILLI, FAR, 80 * MILLI);
        assertThat(wire.take(150 * MILLI - 1)).isNull();
        assertThat(wire.take(150 * MILLI)).isEqualTo("lost");
        assertThat(wire.take(150 * MILLI)).isEqualTo("next");
    }

    @Test
    void theStatedShareOfSegmentsIsLost() {
        var wire = new Wire<String>(new SplittableRandom(1));
        int late = 0;
        for (int count = 0; count < 100_000; count++) {
            wire.put("a", 100, 0, FAR, 80 * MILLI);
            late += wire.nextDueNanos() > 40 * MILLI ? 1 : 0;
            wire.takeAll();
        }
        assertThat(late).isBetween(900, 1_100);
    }

    private static RandomGenerator drawing(Double... draws) {
        var left = new ArrayDeque<>(List.of(draws));
        return new RandomGenerator() {
            @Override
            public long nextLong() {
                throw new AssertionError("there is no jitter to draw");
            }

            @Override
            public double nextDouble() {
                return left.remove();
            }
        };
    }
}
