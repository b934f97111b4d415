package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Caps;
import dev.vatline.simulator.World;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A client offers four times what a sink can take. The excess must wait in the client, and the sink must never run dry. */
@ParameterizedClass
@MethodSource("seeds")
class SurgeTest {
    /** A kernel with this much heap caches 8,192 rows of each table. */
    private static final Caps CAPS = Caps.DEFAULT.forHeap(8_192 * 14_000 + (32 << 20), 1);

    private static final Duration TURN = Duration.ofNanos(200_000);
    private static final int CALLS = 16_000;
    private static final int CALLS_PER_MILLI = 20;
    private static final int VOLLEY_CALLS = 4;

    private final Waterworks works;
    private final Sink sink;
    private final long[] mostHeld = new long[2];

    SurgeTest(long seed) {
        works = new Waterworks(
                World.plan()
                        .seed(seed)
                        .regions("east")
                        .nodesPerRegion(2)
                        .replicas(1)
                        .turnTimes(delivery -> delivery.vatName().equals("vat 0") ? TURN : Duration.ZERO),
                CAPS);
        sink = works.sinkOn(1);
    }

    /** In the last two, the link's own numbers would leave the client's calls unsampled for long. */
    static LongStream seeds() {
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("seeds", 8)), LongStream.of(23, 138));
    }

    @Test
    void aClientsExcessStaysInTheClient() {
        surge(1, calls -> sink.take(calls, new byte[100]));

        assertThat(mostHeld[1]).isBetween(512L, 3_000L);
    }

    @Test
    void aClientsExcessForAVatThatIsItselfSlowedStaysInTheClient() {
        Flooder pump = works.pumpOn(0);

        surge(VOLLEY_CALLS, calls -> pump.flood(sink, new Flood(calls, 100, VOLLEY_CALLS)));

        assertThat(mostHeld[0]).isBetween(512L, 1_500L);
        assertThat(mostHeld[1]).isBetween(2_048L, 3_500L);
        works.assertAccountedFor(pump, sink, CALLS);
    }

    /** {@code send} is given the number of calls so far. */
    private void surge(int callsPerSend, IntConsumer send) {
        long startNanos = works.world.nowNanos();
        for (int calls = callsPerSend; calls <= CALLS; calls += callsPerSend) {
            send.accept(calls);
            if (calls % CALLS_PER_MILLI == 0) {
                watchFor(Duration.ofMillis(1));
            }
        }
        long endNanos = startNanos + CALLS * TURN.toNanos() * 11 / 10;
        watchFor(Duration.ofNanos(endNanos - works.world.nowNanos()));
        long askedNanos = works.world.nowNanos();
        assertThat(works.client.await(sink.taken())).isEqualTo(CALLS);
        assertThat(Duration.ofNanos(works.world.nowNanos() - askedNanos)).isLessThan(Duration.ofMillis(50));
        works.assertDrained();
    }

    private void watchFor(Duration time) {
        for (long endNanos = works.world.nowNanos() + time.toNanos(); works.world.nowNanos() < endNanos; ) {
            works.world.run(Duration.ofMillis(1));
            for (int kernel = 0; kernel < mostHeld.length; kernel++) {
                mostHeld[kernel] = Math.max(
                        mostHeld[kernel], works.world.kernel(kernel).census().heldFrames());
            }
        }
    }
}
