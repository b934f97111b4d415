package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loop that changes kernel in every round costs the same in each, and is still searched for cycles. */
class LoopCostsTest {
    private static final int KERNELS = 4;
    private static final int ROUNDS = 300;
    private static final long ROUND_BYTES = 2_000;

    private final Script script = new Script(Settings.DEFAULT, KERNELS);
    private final Caller client = script.client;
    private final long[] ring = IntStream.range(0, KERNELS)
            .mapToLong(it -> script.vat("vat" + it, it))
            .toArray();

    LoopCostsTest() {
        script.on("link", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        IntStream.range(0, KERNELS).forEach(it -> client.ask(ring[it], "link", ring[(it + 1) % KERNELS]));
    }

    @Test
    void aLoopCostsNoMoreIfItForwardsItsResolversWhileItsCallersWatchLags() {
        script.on("again", play -> {
            if (play.number() > 0) {
                play.tell(
                        next(play),
                        "again " + (play.number() - 1),
                        forward(play).resolver());
            } else {
                play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.self())));
            }
        });
        Act.MakePromise first = client.makePromise();
        long bytesBefore = script.rig.network.bytes();
        script.rig.network.freeze(1, 0, 300);
        client.tell(ring[0], "again " + ROUNDS, first.resolver());

        assertThat(client.await(first.promise())).isEqualTo(new Outcome.Reference(ring[0]));
        script.finish();
        assertThat(script.rig.network.bytes() - bytesBefore).isLessThan(ROUNDS * ROUND_BYTES);
    }

    /** The last round closes the cycle. Its search can come to a promise whose own resolution is held up. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aCycleOfSuchRoundsThatNobodyHoldsIsFreed(int lateMillis) {
        script.on("start", play -> {
            Act.MakePromise first = play.makePromise();
            play.tell(next(play), "again 2", first.resolver(), first.promise());
        });
        script.on("again", play -> {
            if (play.number() > 0) {
                play.tell(
                        next(play),
                        "again " + (play.number() - 1),
                        forward(play).resolver(),
                        play.argument(1));
            } else {
                play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.argument(1))));
            }
        });
        script.settle();
        script.rig.network.freeze(2, 1, lateMillis);
        client.tell(ring[0], "start");
        script.rig.clock.runFor(10_000);
        script.settle();

        assertThat(script.rig.total(Census::places)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {ROUNDS, 10 * ROUNDS})
    void aLoopThatKeepsEachResultUntilTheNextIsLinear(int rounds) {
        keepEachResult();
        long bytesBefore = script.rig.network.bytes();

        assertThat(client.ask(ring[1], "go " + rounds, ring[2], ring[0])).isEqualTo(new Outcome.Reference(ring[0]));
        script.finish();

        assertThat(script.rig.network.bytes() - bytesBefore).isLessThan(rounds * ROUND_BYTES);
    }

    @Test
    void aLoopThatKeepsEachResultAndReturnsItsFirstIsFreed() {
        keepEachResult();
        script.on("start", play -> {
            Act.MakePromise first = play.makePromise();
            long result = play.call(ring[1], value("go 20", play.argument(0), first.promise()));
            play.act(new Act.Resolve(first.resolver(), new Outcome.Reference(result)));
        });

        client.ask(ring[0], "start", ring[2]);
        script.rig.clock.runFor(20_000);

        assertThat(script.rig.total(Census::places)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "each round's promise stays as a forwarder while the first is held",
            withExceptions = AssertionError.class)
    void aLoopThatForwardsItsResultRunsInConstantSpace() {
        script.on("again", play -> {
            if (play.number() > 0) {
                play.tell(
                        next(play),
                        "again " + (play.number() - 1),
                        forward(play).resolver());
            } else {
                play.act(new Act.Save(play.self(), value("", play.argument(0))));
            }
        });

        client.tell(ring[0], "again " + ROUNDS, client.makePromise().resolver());
        script.rig.clock.runFor(60_000);

        assertThat(script.rig.total(Census::places)).isLessThan(ROUNDS / 4);
    }

    @Test
    @ExpectedToFail(
            value = "each round's watch follows the loop through all later rounds",
            withExceptions = AssertionError.class)
    void aLoopThatKeepsEveryResultIsLinear() {
        script.on("go", play -> {
            long result = play.argument(1);
            if (play.number() > 0) {
                result = play.call(play.argument(0), value("go " + (play.number() - 1), play.self(), result));
                play.act(
                        new Act.Put(play.self(), value("round " + play.number()).bytes(), value("", result)));
            }
            play.returns(result);
        });
        long bytesBefore = script.rig.network.bytes();

        client.ask(ring[1], "go " + ROUNDS, ring[2], ring[0]);
        script.settle();

        assertThat(script.rig.network.bytes() - bytesBefore).isLessThan(ROUNDS * ROUND_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "each call is forwarded round the whole ring, and leaves places as it goes",
            withExceptions = AssertionError.class)
    void aRingOfCallsThatWaitForEachOthersResultsIsFoundInLinearSpace() {
        int calls = 40;
        script.on("tie", play -> {
            long result = play.call(play.argument(0), value("never"));
            play.act(new Act.Resolve(play.argument(1), new Outcome.Reference(result)));
        });
        List<Act.MakePromise> made =
                IntStream.range(0, calls).mapToObj(_ -> client.makePromise()).toList();
        for (int i = 0; i < calls; i++) {
            client.tell(
                    ring[i % KERNELS],
                    "tie",
                    made.get(i).promise(),
                    made.get((i + 1) % calls).resolver());
        }

        long[] mostPlaces = {0};
        script.rig.clock.runUntil("all had failed", () -> {
            mostPlaces[0] = Math.max(mostPlaces[0], script.rig.total(Census::places));
            return made.stream().allMatch(it -> client.isTold(it.promise()));
        });

        assertThat(mostPlaces[0]).isLessThan(20L * calls);
    }

    private void keepEachResult() {
        script.on("go", play -> {
            long result = play.argument(1);
            if (play.number() > 0) {
                result = play.call(play.argument(0), value("go " + (play.number() - 1), play.self(), result));
                play.act(new Act.Save(play.self(), value("", result)));
            }
            play.returns(result);
        });
    }

    private static long next(Play play) {
        return play.delivery.state().references()[0];
    }

    private static Act.MakePromise forward(Play play) {
        Act.MakePromise next = play.makePromise();
        play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(next.promise())));
        return next;
    }
}
