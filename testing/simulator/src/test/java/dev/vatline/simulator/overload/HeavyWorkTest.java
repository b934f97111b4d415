package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Pressure;
import dev.vatline.simulator.World;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Heavy work gets one portion for each commit, so that little is ever ahead of a small call. */
class HeavyWorkTest {
    private static final Duration SYNC = Duration.ofMillis(1);
    private static final int MESSAGES = 128;
    private static final Flood FLOOD = new Flood(MESSAGES, 16 << 10, 4);

    /** A portion, and the slice or the packet that ended it. */
    private static final long MOST_BYTES = 600 << 10;

    private final Waterworks works = new Waterworks(
            World.plan()
                    .nodesPerRegion(1)
                    .replicas(1)
                    .delays(Duration.ZERO, Duration.ofMillis(40))
                    .syncTimes(SYNC, SYNC),
            Caps.DEFAULT);
    private final Sink sink = works.sinkOn(1);

    @Test
    void vatsThatFloodTogetherShareOnePortion() {
        List<Flooder> pumps = Stream.generate(() -> works.pumpOn(0)).limit(4).toList();
        List<Sink> sinks = Stream.generate(() -> works.sinkOn(1)).limit(4).toList();

        assertLeavesInPortions(() -> {
            for (int i = 0; i < pumps.size(); i++) {
                pumps.get(i).flood(sinks.get(i), FLOOD);
            }
        });

        assertThat(works.assertAccountedFor(pumps.getLast(), sinks.getLast(), MESSAGES))
                .isEqualTo(MESSAGES);
    }

    @Test
    void aHeldFloodIsReleasedInPortions() {
        Flooder keeper = works.pumpOn(0);
        Flooder pump = works.pumpOn(2);
        works.client.await(pump.flood(keeper.dam(), FLOOD));
        works.world.settle();

        assertLeavesInPortions(() -> keeper.open(sink));

        assertThat(works.assertAccountedFor(pump, sink, MESSAGES)).isEqualTo(MESSAGES);
    }

    @Test
    void aClientsFloodIsTakenInPortions() {
        assertLeavesInPortions(() -> {
            for (int number = 1; number <= MESSAGES; number++) {
                sink.take(number, new byte[16 << 10]);
            }
        });

        assertThat(works.client.await(sink.taken())).isEqualTo(MESSAGES);
    }

    @Test
    void workThatIsPutOffHoldsNobodyUpAndSurvivesACrash() {
        Flooder pump = works.pumpOn(0);
        Flooder bystander = works.pumpOn(0);
        admitNoHeavyWork();

        Promise<Void> flooded = pump.flood(sink, FLOOD);
        works.world.run(Duration.ofSeconds(1));
        assertThat(works.client.await(bystander.ask(sink))).isEqualTo(FLOOD.perTurn());

        var leader = works.world.leaderOf(0);
        leader.crash();
        leader.restart();
        works.client.await(flooded);
        works.assertDrained();
        assertThat(works.assertAccountedFor(pump, sink, MESSAGES)).isEqualTo(MESSAGES);
    }

    @Test
    void aVatWhoseLastSliceWasHeavyWaitsForAPortionFromItsFirstTurn() {
        Sink generous = works.sinkOn(0);
        works.client.await(generous.give(256 << 10));
        works.world.run(Duration.ofSeconds(1));
        admitNoHeavyWork();

        Promise<byte[]> second = generous.give(256 << 10);
        works.world.run(Duration.ofSeconds(1));

        assertThat(second.isSettled()).isFalse();
    }

    private void admitNoHeavyWork() {
        works.world.kernel(0).heed(new Pressure() {
            @Override
            public boolean admitsHeavyWork() {
                return false;
            }
        });
    }

    private void assertLeavesInPortions(Runnable flood) {
        var sender = works.world.leaderOf(0).host();
        Map<Long, Long> bytesBySync = new HashMap<>();
        works.world.network().tap((from, _, packet) -> {
            if (from.equals(sender)) {
                bytesBySync.merge(works.world.nowNanos() / SYNC.toNanos(), (long) packet.length, Long::sum);
            }
        });

        flood.run();
        works.assertDrained();

        assertThat(Collections.max(bytesBySync.values())).isBetween(64L << 10, MOST_BYTES);
    }
}
