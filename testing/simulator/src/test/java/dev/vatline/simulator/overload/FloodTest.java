package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Attempts to get round the overload rules, or to make others pay for a flood. */
class FloodTest {
    private static final Caps SMALL = new Caps(16 << 10, 256 << 10, 1 << 20, 16 << 10, 1_000_000);

    /** Small calls are only sampled. No route, and no size of turn, may escape the sample. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 1000", "1, 1", "1, 1000"})
    void smallCallsAreCountedAboutRight(int damKernel, int perTurn) {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder keeper = works.pumpOn(damKernel);
        int count = 30_000;

        works.client.await(works.pumpOn(0).flood(keeper.dam(), new Flood(count, 100, perTurn)));

        assertThat(works.backlogs(0).getFirst().undeliveredBytes()).isCloseTo(count * 240L, withinPercentage(20));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFloodOnTheSameLinkDelaysABystanderByLessThanFiftyMilliseconds(boolean isHeld) {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        Sink target = isHeld ? works.pumpOn(1).dam() : works.sinkOn(1);
        Flooder pump = works.pumpOn(0);

        Promise<Void> flooded = pump.flood(target, new Flood(1_000, 64 << 10, 8));
        assertBarelyDelayed(works, bystander, quiet);
        works.client.await(flooded);
    }

    @Test
    void theReleaseOfAHeldFloodDelaysABystanderByLessThanFiftyMilliseconds() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        Flooder keeper = works.pumpOn(0);
        Flooder pump = works.pumpOn(2);
        Sink sink = works.sinkOn(1);
        works.client.await(pump.flood(keeper.dam(), new Flood(1_000, 64 << 10, 8)));
        works.world.settle();

        keeper.open(sink);

        assertBarelyDelayed(works, bystander, quiet);
        works.assertDrained();
        assertThat(works.assertAccountedFor(pump, sink, 1_000)).isEqualTo(1_000);
    }

    @Test
    void manyVatsThatBurstAtOnceDelayABystanderByLessThanFiftyMilliseconds() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        assertBarelyDelayed(works, bystander, quiet);
        List<Flooder> pumps = Stream.generate(() -> works.pumpOn(0)).limit(100).toList();
        List<Sink> sinks = Stream.generate(() -> works.sinkOn(1)).limit(100).toList();

        for (int i = 0; i < 100; i++) {
            pumps.get(i).flood(sinks.get(i), new Flood(8, 64 << 10, 8));
        }

        assertBarelyDelayed(works, bystander, quiet);
        works.assertDrained();
        assertThat(works.assertAccountedFor(pumps.getLast(), sinks.getLast(), 8))
                .isEqualTo(8);
    }

    /** In a second it sends more than any of them does in a round of the link's queues. */
    @Test
    void aBusyBystanderIsNotTakenForOneOfManyVatsThatBurst() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Sink quiet = works.sinkOn(1);
        List<Flooder> pumps = Stream.generate(() -> works.pumpOn(0)).limit(100).toList();
        List<Sink> sinks = Stream.generate(() -> works.sinkOn(1)).limit(100).toList();
        LongAccumulator worstNanos = new LongAccumulator(Math::max, 0);

        for (int i = 0; i < 100; i++) {
            pumps.get(i).flood(sinks.get(i), new Flood(8, 64 << 10, 8));
        }
        for (int call = 1; call <= 150; call++) {
            long startNanos = works.world.nowNanos();
            var _ = works.client
                    .future(quiet.take(call, new byte[100]))
                    .thenRun(() -> worstNanos.accumulate(works.world.nowNanos() - startNanos));
            works.world.run(Duration.ofMillis(3));
        }

        works.assertDrained();
        assertThat(worstNanos.get() / 1_000_000).isBetween(80L, 80L + 30);
    }

    /** It has all left, so no flow has a queue of its own, and the next grant is a round trip away. */
    @Test
    void aBurstThatJustFillsTheAllowanceDoesNotHoldABystanderBack() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);

        works.pumpOn(0).flood(works.sinkOn(1), new Flood(11, 100_000, 11));

        assertBarelyDelayed(works, bystander, quiet);
    }

    @Test
    void aFloodOfAnswersDelaysABystanderByLessThanFiftyMilliseconds() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        assertBarelyDelayed(works, bystander, quiet);
        Sink generous = works.sinkOn(1);

        List<Promise<byte[]>> answers =
                Stream.generate(() -> generous.give(256 << 10)).limit(200).toList();

        assertBarelyDelayed(works, bystander, quiet);
        assertThat(answers).allMatch(answer -> works.client.await(answer).length == 256 << 10);
    }

    @Test
    void aClientsFloodDelaysABystanderByLessThanFiftyMilliseconds() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        assertBarelyDelayed(works, bystander, quiet);
        Sink target = works.sinkOn(1);
        var client = works.world
                .clientProcess("flooder", "east", options -> options.withUnsavedBytes(64 << 20))
                .client();
        Sink sink = client.await(client.lookup("vat 2", Sink.class));

        for (int number = 1; number <= 56 * 16; number++) {
            sink.take(number, new byte[64 << 10]);
        }

        assertBarelyDelayed(works, bystander, quiet);
        works.world.settle();
        assertThat(works.client.await(target.taken())).isEqualTo(56 * 16);
    }

    /** Each is slowed only once it has sent, and one packet from each would already be too much. */
    @Test
    void manyClientsThatSendAtOnceDelayABystanderByLessThanFiftyMilliseconds() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder bystander = works.pumpOn(0);
        Sink quiet = works.sinkOn(1);
        assertBarelyDelayed(works, bystander, quiet);
        List<Sink> sinks = Stream.generate(() -> newSink(works, works.world.client("east"), 1))
                .limit(20)
                .toList();

        sinks.forEach(sink -> sink.take(1, new byte[2 << 20]));

        assertBarelyDelayed(works, bystander, quiet);
        for (int vat = 2; vat < 2 + sinks.size(); vat++) {
            assertThat(works.client.await(
                            works.client.lookup("vat " + vat, Sink.class).taken()))
                    .isEqualTo(1);
        }
    }

    @Test
    void aJammedLinkDoesNotSlowAClientThatSendsElsewhere() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Client known = works.world.client("east");
        Client unknown = works.world.client("east");
        Sink first = newSink(works, works.world.client("east"), 0);
        Sink one = newSink(works, known, 0);
        Sink another = newSink(works, unknown, 0);
        Flooder pump = works.pumpOn(0);
        Sink far = works.sinkOn(1);
        byte[] large = new byte[32 << 10];
        one.take(1, large);
        works.world.settle();
        works.world
                .network()
                .setDelay(
                        works.world.leaderOf(0).host(), works.world.leaderOf(1).host(), Duration.ofMillis(800));
        pump.flood(far, new Flood(40, 1 << 20, 40));
        works.world.run(Duration.ofMillis(100));
        first.take(1, large);
        works.world.run(Duration.ofMillis(10));

        one.take(2, large);
        another.take(1, large);
        var knownSaved = known.saved();
        var unknownSaved = unknown.saved();

        works.world.run(Duration.ofMillis(100));
        assertThat(knownSaved).isDone();

        assertThat(unknownSaved).isDone();
        assertThat(works.world.kernel(0).census().unacknowledgedFrames()).isGreaterThan(10);
    }

    /** Far below the soft limit, a longer queue would already push the calls' rows out of memory. */
    @Test
    void aVatThatFallsBehindSlowsItsCallerBeforeItsInboxIsLong() {
        Waterworks works = new Waterworks(Caps.DEFAULT);
        Flooder pump = works.pumpOn(0);
        Sink sink = works.sinkOn(0);
        LongAccumulator mostHeld = new LongAccumulator(Math::max, 0);

        Promise<Void> flooded = pump.flood(sink, new Flood(40_000, 10, 500));
        works.world.runUntil(() -> {
            mostHeld.accumulate(works.world.kernel(0).census().heldFrames());
            return flooded.isSettled();
        });

        assertThat(mostHeld.get()).isBetween(8_000L, 16_000L);
        works.assertDrained();
        assertThat(works.assertAccountedFor(pump, sink, 40_000)).isEqualTo(40_000);
    }

    private static Sink newSink(Waterworks works, Client client, int kernel) {
        String name = works.nextName();
        var _ = works.sinkOn(kernel);
        return client.await(client.lookup(name, Sink.class));
    }

    private static void assertBarelyDelayed(Waterworks works, Flooder bystander, Sink quiet) {
        List<Long> millis = new ArrayList<>();
        for (int call = 0; call < 10; call++) {
            works.world.run(Duration.ofMillis(10));
            long startNanos = works.world.nowNanos();
            works.client.await(bystander.ask(quiet));
            millis.add((works.world.nowNanos() - startNanos) / 1_000_000);
        }
        assertThat(millis).allMatch(time -> time < 80 + 50);
    }

    @Test
    void aVatThatIsCutLeavesItsNeighboursAndItsOtherConnectionsAlone() {
        Waterworks works = new Waterworks(SMALL);
        Flooder pump = works.pumpOn(0);
        Flooder neighbour = works.pumpOn(0);
        Sink sameKernel = works.sinkOn(1);
        Sink otherKernel = works.sinkOn(2);

        works.client.await(pump.flood(works.pumpOn(1).dam(), new Flood(500, 1_000, 10)));

        assertThat(works.backlogs(0)).filteredOn(Backlog::isCut).hasSize(1);
        assertThat(works.client.await(neighbour.ask(sameKernel))).isZero();
        assertThat(works.client.await(pump.ask(otherKernel))).isZero();
    }

    /** The sender's own kernel takes each request at once, and passes it on. */
    @Test
    void aFloodThroughTheDirectoryIsSlowedAndCutLikeAnyOther() {
        assertFoundingIsCut(new Waterworks(SMALL), false);
    }

    @Test
    void aFloodThatPausesBetweenItsRequestsIsSlowedAndCut() {
        assertFoundingIsCut(
                new Waterworks(
                        World.plan()
                                .replicas(1)
                                .delays(Duration.ZERO, Duration.ofMillis(40))
                                .instantDisks(),
                        SMALL),
                true);
    }

    @Test
    @ExpectedToFail(value = "a node that reaches no other sets no timer", withExceptions = AssertionError.class)
    void aFloodThatPausesInARegionOfOneNodeIsSlowedAndCut() {
        assertFoundingIsCut(new Waterworks(SMALL), true);
    }

    private static void assertFoundingIsCut(Waterworks works, boolean pauses) {
        Flooder pump = works.pumpOn(0);
        works.world.isolate("west");
        works.world.isolate("south");

        pump.found(3_000, 10_000, pauses);
        works.world.run(Duration.ofMinutes(1));

        assertThat(works.backlogs(0)).anyMatch(Backlog::isCut);
        assertThat(works.world.allRows(0).stream()
                        .mapToLong(row -> row.value().length)
                        .sum())
                .isLessThan(2 * SMALL.hardBytes());
    }

    /** Pacing acts between turns, so only the cap can stop this. */
    @Test
    void oneHugeTurnIsCutAtTheCap() {
        Waterworks works = new Waterworks(SMALL);
        Flooder pump = works.pumpOn(0);
        Sink sink = works.sinkOn(1);

        works.client.await(pump.flood(sink, new Flood(5_000, 1_000, 5_000)));

        works.assertDrained();
        assertThat(works.assertAccountedFor(pump, sink, 5_000)).isBetween(200, 256);
    }

    /** Each of many vats stays under its own cap, and together they would fill the disk. */
    @Test
    void manyVatsTogetherAreCutAtTheCapOfTheirLink() {
        Waterworks works = new Waterworks(SMALL);
        List<Flooder> pumps = new ArrayList<>();
        List<Sink> sinks = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            pumps.add(works.pumpOn(0));
            sinks.add(works.sinkOn(1));
        }
        Cut cut = works.world.isolate("west");

        for (int i = 0; i < 20; i++) {
            pumps.get(i).flood(sinks.get(i), new Flood(150, 1_000, 5));
        }
        works.world.run(Duration.ofSeconds(30));
        cut.mend();

        works.assertDrained();
        int taken = 0;
        for (int i = 0; i < 20; i++) {
            taken += works.assertAccountedFor(pumps.get(i), sinks.get(i), 150);
        }
        assertThat(taken).isBetween(900, 1_100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"vat 0", "vat 1", "vat 2"})
    void endingTheSourceTheHolderOrTheTargetOfAFloodLeavesNothing(String ended) {
        Waterworks works = new Waterworks(SMALL);
        Flooder pump = works.pumpOn(0);
        Flooder keeper = works.pumpOn(1);
        Sink sink = works.sinkOn(2);
        var _ = works.client.future(pump.flood(keeper.dam(), new Flood(200, 1_000, 5)));
        works.world.run(Duration.ofSeconds(3));
        assertThat(works.backlogs(0)).anyMatch(Backlog::isPaced);

        works.client.await(works.client.end(ended));
        keeper.open(sink);

        works.assertDrained();
    }

    @Test
    void aClientThatFloodsIsMadeToWaitAndLosesNothing() {
        Waterworks works = new Waterworks(new Caps(16 << 10, 1 << 20, 1 << 20, 16 << 10, 1_000_000));
        Flooder keeper = works.pumpOn(1);
        Sink sink = works.sinkOn(2);
        var client = works.world
                .clientProcess("flooder", "east", options -> options.withUnsavedBytes(8 << 10))
                .client();
        Sink dam = client.lookup("vat 0", Flooder.class).dam();

        long startNanos = works.world.nowNanos();
        for (int number = 1; number <= 300; number++) {
            dam.take(number, new byte[1_000]);
        }
        Duration waited = Duration.ofNanos(works.world.nowNanos() - startNanos);
        keeper.open(sink);

        assertThat(waited).isBetween(Duration.ofSeconds(15), Duration.ofSeconds(22));
        works.assertDrained();
        assertThat(works.client.await(sink.taken())).isEqualTo(300);
    }
}
