package dev.vatline.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three slow machines, in a region each, whose grants have a budget of 2 MiB. */
class BusyClusterTest {
    private static final int KERNELS = 3;
    private static final int TRADERS = 24;
    private static final Duration TURN = Duration.ofNanos(400_000);

    /** For each trader. That is two thirds of what the busiest machine can do. */
    private static final double TRADES_PER_SECOND = 30;

    private World world;
    private Client client;
    private List<Trader> traders;
    private long seed = 1;
    private long mostHeldFrames;

    @Test
    void theBacklogOfACutStaysWithItsSendersAndIsWorkedOff() {
        assertBacklogIsWorkedOff(3);
    }

    @Test
    void theBacklogOfACutIsWorkedOffInRegionsOfTwoNodes() {
        // Some seeds stay just within the limit.
        for (; seed <= 5; seed++) {
            assertBacklogIsWorkedOff(2);
        }
    }

    @Test
    void theBacklogOfACutIsWorkedOffInTimeThoughItHasHeldTimers() {
        seed = 6;
        assertBacklogIsWorkedOff(2);
    }

    @Test
    void theBacklogOfACutIsWorkedOffInRegionsOfOneNode() {
        assertBacklogIsWorkedOff(1);
    }

    private void assertBacklogIsWorkedOff(int nodesPerRegion) {
        start(nodesPerRegion);
        traders.forEach(trader -> trader.start(traders, TRADES_PER_SECOND));
        watchFor(1);
        Cut cut = world.isolate("east");
        watchFor(15);

        cut.mend();
        watchFor(18);

        assertThat(mostHeldFrames).isLessThan(3_000);
        assertThat(censuses()).allMatch(census -> census.continuations() < 100, "has caught up");
        assertAllSettled();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void timersThatAskTooMuchDoNotStarveTheWorkThatTheyHaveStarted(int nodesPerRegion) {
        start(nodesPerRegion);
        traders.getFirst().start(List.of(traders.getFirst()), 10_000);
        watchFor(3);

        assertThat(mostHeldFrames).isBetween(20L, 200L);
        assertAllSettled();
    }

    /** The other nodes of each region only confirm the time. */
    private void start(int nodesPerRegion) {
        world = World.plan()
                .seed(seed)
                .nodesPerRegion(nodesPerRegion)
                .replicas(1)
                .instantDisks()
                .costs(Costs.TWO_CORES)
                .turnTimes(_ -> TURN)
                .settings(
                        Settings.DEFAULT.with(Caps.DEFAULT.forHeap(64 << 20, 1)).withChunkBytes(16 << 10))
                .start();

        client = world.client("east");
        traders = IntStream.range(0, TRADERS)
                .mapToObj(number -> client.await(client.create(
                        "trader " + number,
                        Trader.class,
                        Blueprint.of(Trader.Saved.class, number).onKernel(number % KERNELS * nodesPerRegion))))
                .toList();
    }

    private void watchFor(int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            world.run(Duration.ofMillis(100));
            censuses().forEach(census -> mostHeldFrames = Math.max(mostHeldFrames, census.heldFrames()));
        }
    }

    private List<Census> censuses() {
        return world.kernelIds().stream()
                .map(kernel -> world.kernel(kernel).census())
                .toList();
    }

    private void assertAllSettled() {
        traders.stream().map(Trader::stop).toList().forEach(client::await);
        world.settle();
        assertThat(traders.stream().map(trader -> client.await(trader.stop())))
                .allMatch(books -> books.wrong() == 0 && books.settled() == books.started());
    }
}
