package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Caps;
import dev.vatline.simulator.World;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A backlog must stay with its senders, and must not keep their kernels from other work. */
class BacklogTest {
    private Duration turn = Duration.ZERO;

    /** Otherwise two kernels that are both behind would wait for each other for ever. */
    @Test
    void aLinkThatIsBehindDoesNotSlowHeavyWorkThatGoesElsewhere() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder jammer = works.pumpOn(0);
        Flooder pump = works.pumpOn(0);
        Sink far = works.sinkOn(1);
        Sink near = works.sinkOn(0);
        works.world.isolate("west");
        jammer.flood(far, new Flood(16, 1 << 20, 16));
        works.world.run(Duration.ofMillis(500));
        assertThat(works.world.kernel(0).isLinkBehind()).isTrue();

        long startNanos = works.world.nowNanos();
        works.client.await(pump.flood(near, new Flood(400, 16 << 10, 8)));

        assertThat(Duration.ofNanos(works.world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void manyLightFlowsBesideAHeavyOneStayWithTheirSender() {
        int bytes = 2 << 10;
        Waterworks works = new Waterworks(
                World.plan()
                        .nodesPerRegion(1)
                        .replicas(1)
                        .instantDisks()
                        .turnTimes(delivery -> isSink(delivery.vatName()) ? turn : Duration.ZERO),
                Caps.DEFAULT.forHeap(64 << 20, 1));
        List<Sink> sinks = Stream.generate(() -> works.sinkOn(1)).limit(301).toList();
        List<Flooder> pumps = Stream.generate(() -> works.pumpOn(0)).limit(301).toList();
        turn = Duration.ofMillis(100);
        pumps.getLast().flood(sinks.getLast(), new Flood(6_000, bytes, 500));

        for (int second = 1; second <= 6; second++) {
            for (int i = 0; i < 300; i++) {
                pumps.get(i).flood(sinks.get(i), new Flood(5 * second, bytes, 5));
                works.world.run(Duration.ofSeconds(1).dividedBy(300));
            }
        }

        assertThat(works.world.kernel(1).census().heldFrames()).isBetween(700L, 1_750L);
        turn = Duration.ZERO;

        works.assertDrained();
        assertThat(works.assertAccountedFor(pumps.getFirst(), sinks.getFirst(), 30))
                .isEqualTo(30);
    }

    private static boolean isSink(String vat) {
        return vat.startsWith("vat ") && Integer.parseInt(vat.substring("vat ".length())) <= 300;
    }
}
