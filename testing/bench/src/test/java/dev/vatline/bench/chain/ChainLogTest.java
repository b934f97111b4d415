package dev.vatline.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class ChainLogTest {
    private static final long GAP_NANOS = 50_000_000;
    private static final long FLOOR_NANOS = 440_000_000;
    private static final Duration LASTING = Duration.ofSeconds(5);

    private final long origin = System.nanoTime() - Duration.ofHours(1).toNanos();
    private final ChainLog log = new ChainLog();

    @Test
    void aShortLullIsNoRecovery() {
        play(600, chain -> chain < 100 || (chain >= 160 && chain < 200) ? 3_000 : 450);

        assertThat(log.usualSince(origin, 500, LASTING)).hasValue(at(200));
        assertThat(log.between(at(100), at(160)).millisAt(100)).isLessThan(451);
        assertThat(log.lines()).hasSize(6);
    }

    @Test
    void chainsThatFailedOrNeverEndedAreNotUsual() {
        for (int chain = 0; chain < 600; chain += 2) {
            log.start(at(chain), FLOOR_NANOS).failed();
            var _ = log.start(at(chain + 1), FLOOR_NANOS);
        }

        assertThat(log.usualSince(origin, 500, LASTING)).isEmpty();
        assertThat(log.all().millisAt(99)).isInfinite();
    }

    @Test
    void aChainCountsInThePeriodOfItsStart() {
        log.start(origin, FLOOR_NANOS).ended(origin + 450_000_000);
        log.start(at(100) - 1, FLOOR_NANOS).ended(at(100) - 1 + 900_000_000);
        log.start(at(100), FLOOR_NANOS).failed();

        assertThat(log.lines())
                .containsExactly(
                        "chains from   0 s: median 450 ms, worst 900 ms",
                        "chains from   5 s: median Infinity ms, worst Infinity ms");
    }

    @Test
    void eachChainIsLateByItsOwnFloorAndOneThatFailedByInfinity() {
        log.start(at(0), FLOOR_NANOS).ended(at(0) + 600_000_000);
        log.start(at(1), 80_000_000).ended(at(1) + 400_000_000);
        log.start(at(2), FLOOR_NANOS).failed();
        Duration slow = Duration.ofMillis(250);

        assertThat(log.overFloorBetween(at(0), at(1)).countOver(slow)).isZero();
        assertThat(log.overFloorBetween(at(0), at(2)).millisAt(100)).isBetween(320.0, 320.1);
        assertThat(log.overFloorBetween(at(0), at(2)).countOver(slow)).isEqualTo(1);
        assertThat(log.allOverFloor().millisAt(100)).isInfinite();
        assertThat(log.allOverFloor().countOver(slow)).isEqualTo(2);
    }

    private void play(int chains, IntToLongFunction millis) {
        for (int chain = 0; chain < chains; chain++) {
            log.start(at(chain), FLOOR_NANOS).ended(at(chain) + millis.applyAsLong(chain) * 1_000_000);
        }
    }

    private long at(int chain) {
        return origin + chain * GAP_NANOS;
    }
}
