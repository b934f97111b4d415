package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Caps;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A client offers far more than a sink can take, and a leader is lost. No credit comes meanwhile, which must not widen the window. */
@ParameterizedClass
@MethodSource("seeds")
class SurgeFailoverTest {
    private static final Caps CAPS = Caps.DEFAULT.forHeap(8_192 * 14_000 + (32 << 20), 1);
    private static final Duration TURN = Duration.ofMillis(1);
    private static final int CALLS = 12_000;

    private final Waterworks works;

    SurgeFailoverTest(long seed) {
        works = new Waterworks(
                World.plan()
                        .seed(seed)
                        .regions("east")
                        .nodesPerRegion(3)
                        .tuning(Tuning.DEFAULT.withBalancing(false))
                        .turnTimes(delivery -> delivery.vatName().equals("vat 0") ? TURN : Duration.ZERO),
                CAPS);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void theExcessStaysInTheClient(boolean losesSink, boolean isSilent) {
        int home = works.client.kernel();
        int far = (home + 1) % 3;
        Sink sink = works.sinkOn(far);
        for (int call = 1; call <= CALLS; call++) {
            sink.take(call, new byte[100]);
            if (call % 4 == 0 && call < CALLS / 3) {
                works.world.run(Duration.ofMillis(1));
            }
        }
        long before = mostUnderWay(Duration.ofSeconds(1));

        SimulatedNode lost = works.world.leaderOf(losesSink ? far : home);
        if (isSilent) {
            lost.losePower();
        } else {
            lost.crash();
        }
        long after = mostUnderWay(Duration.ofSeconds(4));

        assertThat(before).isBetween(512L, 1_500L);
        assertThat(after).isBetween(512L, 3_000L);
        assertThat(works.client.await(sink.taken())).isEqualTo(CALLS);
    }

    private long mostUnderWay(Duration time) {
        long most = 0;
        for (long millis = 0; millis < time.toMillis(); millis += 10) {
            works.world.run(Duration.ofMillis(10));
            most = Math.max(
                    most,
                    works.world.nodes().stream()
                            .filter(SimulatedNode::isUp)
                            .flatMap(node -> node.drivers().stream())
                            .map(driver -> driver.kernel().census())
                            .mapToLong(census -> census.heldFrames() + census.unacknowledgedFrames())
                            .sum());
        }
        return most;
    }
}
