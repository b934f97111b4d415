package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.kernel.Caps;
import dev.vatline.log.LogTuning;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rings of vats that flood each other's promises, in random places and under every fault. */
class RingTest {
    private static final long UNREACHED = 1L << 40;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 10));
    }

    /** Each asks for its neighbour's dam to open only after its last message, so all are full at once. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRingThatIsOnlySlowedDeliversEverything(long seed) {
        Ring ring = new Ring(seed, new Caps(4 << 10, UNREACHED, UNREACHED, 8 << 10, UNREACHED));
        for (int i = 0; i < ring.size; i++) {
            ring.ends.add(ring.pumps.get(i).floodThenOpen(ring.next(i), ring.sinks.get(i), ring.flood));
        }

        assertThat(ring.finish(() -> {})).containsOnly(ring.flood.count());
    }

    /** Odd seeds reach the cap of a connection, and even seeds may reach that of a link. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRingThatIsCutDeliversAllThatWasNotRefused(long seed) {
        Ring ring =
                new Ring(seed, new Caps(4 << 10, 24 << 10, seed % 2 == 0 ? 12 << 10 : UNREACHED, 8 << 10, UNREACHED));
        for (int i = 0; i < ring.size; i++) {
            ring.ends.add(ring.pumps.get(i).flood(ring.next(i).dam(), ring.flood));
        }

        List<Integer> taken = ring.finish(() -> {
            for (int i = 0; i < ring.size; i++) {
                ring.next(i).open(ring.sinks.get(i));
            }
        });

        assertThat(taken).allMatch(count -> count < ring.flood.count());
    }

    private static final class Ring {
        final Waterworks works;
        final int size;
        final Flood flood;
        final List<Flooder> pumps;
        final List<Sink> sinks;
        final List<Promise<Void>> ends = new ArrayList<>();

        Ring(long seed, Caps caps) {
            Plan plan = World.plan().seed(seed).nodesPerRegion(1).logTuning(LogTuning.TINY);
            works = new Waterworks(seed % 3 == 0 ? plan.spreadReplicas() : plan.replicas(1), caps);
            RandomGenerator random = works.world.random();
            size = random.nextInt(1, 6);
            flood = new Flood(250, random.nextInt(300), random.nextInt(1, 20));
            pumps = Stream.generate(() -> works.pumpOn(random.nextInt(3)))
                    .limit(size)
                    .toList();
            sinks = Stream.generate(() -> works.sinkOn(random.nextInt(3)))
                    .limit(size)
                    .toList();
            works.world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(1));
        }

        Flooder next(int index) {
            return pumps.get((index + 1) % size);
        }

        /** Returns how many messages each sink took. */
        List<Integer> finish(Runnable afterTheFloods) {
            works.world.run(Duration.ofSeconds(15));
            works.world.heal();
            ends.forEach(works.client::await);
            afterTheFloods.run();
            works.assertDrained();
            List<Integer> taken = new ArrayList<>();
            for (int i = 0; i < size; i++) {
                taken.add(works.assertAccountedFor(pumps.get(i), sinks.get(i), flood.count()));
            }
            return taken;
        }
    }
}
