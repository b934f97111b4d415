package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client keeps asking ten vats for the time, in a region where each question goes to eight neighbours. */
class LargeRegionClocksTest {
    private static final int VATS = 10;
    private static final Duration SLOW = Duration.ofMillis(4);

    private record Reading(Instant asked, Instant read, Instant answered) {
        Duration took() {
            return Duration.between(asked, answered);
        }
    }

    private final List<Desk> desks = new ArrayList<>();
    private World world;
    private Client client;

    @Test
    void slowAnswersMakeCallsShareTheirQuestions() {
        start(1, SLOW);
        AtomicInteger questions = new AtomicInteger();
        world.network().tap((from, to, packet) -> {
            if (from.name().equals("east-0")
                    && to.name().startsWith("east-")
                    && PeerMessage.decode(packet) instanceof PeerMessage.AskTime) {
                questions.incrementAndGet();
            }
        });

        List<Reading> readings = await(askEvery5Millis(200));

        assertThat(questions.get()).isBetween(100, 2 * readings.size());
        assertThat(readings).allSatisfy(reading -> assertThat(reading.took()).isLessThan(Duration.ofMillis(60)));
    }

    @Test
    void quickAnswersMakeNoCallWaitForAnother() {
        start(1, Duration.ofNanos(100_000));

        assertThat(await(askEvery5Millis(200)))
                .allSatisfy(reading -> assertThat(reading.took()).isLessThan(Duration.ofMillis(8)));
    }

    @Test
    void sparesStandInForNeighboursThatHaveStopped() {
        start(1, SLOW);
        world.nodes().subList(1, 3).forEach(SimulatedNode::pause);

        assertThat(await(askEvery5Millis(100)))
                .allSatisfy(reading -> assertThat(reading.took()).isLessThan(Duration.ofMillis(100)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noCallSeesATimeFromBeforeASleep(long seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        start(seed, Duration.ofMillis(dice.nextInt(1, 15)));
        List<CompletableFuture<Reading>> calls = askEvery5Millis(dice.nextInt(1, 20));

        world.suspend(world.nodes().subList(0, dice.nextInt(1, 6)), Duration.ofSeconds(dice.nextInt(5, 20)));
        calls.addAll(askEvery5Millis(40));

        assertThat(await(calls)).allSatisfy(reading -> assertThat(reading.read).isAfter(reading.asked.minusSeconds(2)));
    }

    private List<CompletableFuture<Reading>> askEvery5Millis(int count) {
        List<CompletableFuture<Reading>> calls = new ArrayList<>();
        for (int call = 0; call < count; call++) {
            Instant asked = world.now();
            calls.add(client.future(desks.get(call % VATS).time())
                    .thenApply(read -> new Reading(asked, read, world.now())));
            world.run(Duration.ofMillis(5));
        }
        return calls;
    }

    private List<Reading> await(List<CompletableFuture<Reading>> calls) {
        world.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(10));
        assertThat(calls).allMatch(CompletableFuture::isDone);
        return calls.stream().map(CompletableFuture::join).toList();
    }

    private void start(long seed, Duration delay) {
        world = World.plan()
                .seed(seed)
                .regions("east")
                .nodesPerRegion(12)
                .replicas(1)
                .delays(delay, Duration.ofMillis(40))
                .start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        for (int vat = 0; vat < VATS; vat++) {
            desks.add(client.await(client.create(
                    "desk-" + vat, Desk.class, Blueprint.of(Clerk.class).onKernel(0))));
        }
        world.run(Duration.ofSeconds(12));
        await(askEvery5Millis(100));
    }
}
