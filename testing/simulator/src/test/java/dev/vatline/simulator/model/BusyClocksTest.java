package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client of a kernel whose turns use the time a thousand times a second, in a region of six nodes. */
class BusyClocksTest {
    interface Metronome extends Remote {
        Promise<Integer> ticks();
    }

    interface Steps {
        void tick();
    }

    static final class Ticker extends Durable<Steps> implements Metronome, Steps {
        private int ticks;

        Ticker() {
            later().tick();
        }

        @Override
        public void tick() {
            ticks++;
            schedule(Duration.ofMillis(1), Steps::tick);
        }

        @Override
        public Promise<Integer> ticks() {
            return Promise.of(ticks);
        }
    }

    private World world;
    private Client client;
    private List<Metronome> metronomes;
    private Desk desk;

    @Test
    void aClientsCallsHoldUpNoVatThatUsesTimeOnItsKernelOrThePeer() {
        start(3, 1);
        List<Integer> before = ticks();

        for (int call = 0; call < 200; call++) {
            var _ = desk.id();
            world.run(Duration.ofMillis(10));
        }

        List<Integer> after = ticks();
        assertThat(List.of(after.get(0) - before.get(0), after.get(1) - before.get(1)))
                .allSatisfy(ticks -> assertThat(ticks).isGreaterThan(1_500));
    }

    @Test
    void inRegionsOfTwoItsCallsWaitForOneCrossingAndHoldUpNoVat() {
        start(World.plan().regions("east", "west", "south").nodesPerRegion(2).replicas(1), 0);
        List<Integer> before = ticks();
        Instant start = world.now();

        List<Duration> waits = callEvery10Millis(400);

        List<Integer> after = ticks();
        long millis = Duration.between(start, world.now()).toMillis();
        assertThat(List.of(after.get(0) - before.get(0), after.get(1) - before.get(1)))
                .allSatisfy(ticks -> assertThat((long) ticks).isGreaterThan(millis * 3 / 4));
        assertThat(waits).hasSize(400).allSatisfy(wait -> assertThat(wait).isLessThan(Duration.ofMillis(125)));
    }

    @Test
    void afterOneStallOfItsWitnessesLaterOnesHoldNoTurnOnItsKernelOrThePeer() {
        start(1, 1);
        stallWitnessesAmidCalls();
        List<Long> before = searchesForHeldTurns();

        for (int stall = 0; stall < 3; stall++) {
            stallWitnessesAmidCalls();
        }

        assertThat(before).allMatch(searches -> searches > 0);
        assertThat(searchesForHeldTurns()).isEqualTo(before);
    }

    private void stallWitnessesAmidCalls() {
        world.nodes().stream().skip(2).forEach(witness -> {
            witness.pause();
            world.after(Duration.ofMillis(90), witness::resume);
        });
        assertThat(callEvery10Millis(100)).hasSize(100);
    }

    /** A kernel searches this table only while it holds a turn. */
    private List<Long> searchesForHeldTurns() {
        return IntStream.range(0, 2)
                .mapToObj(kernel -> world.kernel(kernel).lookups().get(Space.TIME_WAITS))
                .toList();
    }

    private List<Duration> callEvery10Millis(int calls) {
        List<Duration> waits = new ArrayList<>();
        for (int call = 0; call < calls; call++) {
            Instant sent = world.now();
            var _ = client.future(desk.id()).thenRun(() -> waits.add(Duration.between(sent, world.now())));
            world.run(Duration.ofMillis(10));
        }
        world.run(Duration.ofMillis(300));
        return waits;
    }

    @ParameterizedTest
    @CsvSource({"1,0", "1,1", "3,0", "3,1"})
    void aClientsCallSeesTheTrueTimeAfterTwoNodesHaveSlept(int replicas, int kernel) {
        start(replicas, kernel);
        world.suspend(world.nodes().subList(0, 2), Duration.ofDays(2));

        Instant woke = world.now();
        assertThat(client.await(desk.time())).isAfter(woke.minusSeconds(1));
    }

    @Test
    void withNoWitnessItsCallsGoOnUnlessTheyUseTheTime() {
        start(1, 0);
        Instant start = world.now();
        world.nodes().stream().skip(2).forEach(SimulatedNode::pause);

        client.await(desk.note("needs no time"));
        assertThat(world.now()).isBefore(start.plusMillis(100));
        Promise<Instant> time = desk.time();
        var answer = client.future(time);
        world.run(Duration.ofMillis(500));
        assertThat(answer).isNotDone();
        world.nodes().stream().skip(2).forEach(SimulatedNode::resume);

        assertThat(client.await(time)).isAfter(start);
    }

    @Test
    void aClientsLargeCallsOvertakeNoSmallOnes() {
        start(3, 0);
        List<String> notes = IntStream.range(0, 20)
                .mapToObj(note -> note + "x".repeat(note % 5 == 4 ? 20_000 : 1))
                .toList();

        for (String note : notes) {
            var _ = desk.note(note);
            world.run(Duration.ofMillis(1));
        }

        assertThat(client.await(desk.notes())).isEqualTo(notes);
    }

    private void start(int replicas, int deskKernel) {
        start(World.plan().regions("east").nodesPerRegion(6).replicas(replicas), deskKernel);
    }

    private void start(Plan plan, int deskKernel) {
        world = plan.delays(Duration.ofMillis(4), Duration.ofMillis(40)).start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(deskKernel)));
        world.run(Duration.ofSeconds(12));
        metronomes = IntStream.range(0, 2)
                .mapToObj(kernel -> client.await(client.create(
                        "metronome-" + kernel,
                        Metronome.class,
                        Blueprint.of(Ticker.class).onKernel(kernel))))
                .toList();
        world.run(Duration.ofMillis(1_500));
    }

    private List<Integer> ticks() {
        return metronomes.stream().map(each -> client.await(each.ticks())).toList();
    }
}
