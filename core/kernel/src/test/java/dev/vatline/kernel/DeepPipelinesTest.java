package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of a pipeline grows with its depth, and not with the square of it. */
class DeepPipelinesTest {
    private static final long HOP_MILLIS = 40;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);
    private final List<Integer> ran = new ArrayList<>();
    private IntUnaryOperator messageBytes = _ -> 16;
    private long mostPlaces;

    DeepPipelinesTest() {
        script.on("hop", play -> {
            ran.add(play.number());
            mostPlaces = Math.max(mostPlaces, script.rig.total(Census::places));
            play.returns(play.argument(0));
        });
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachHopCarriesAsMuchHoweverDeepThePipelineIs(boolean isFolded) {
        long shallow = bytesOfRing(150, isFolded);
        long deep = bytesOfRing(600, isFolded);

        assertThat(deep).as("for four times the depth").isLessThan(5 * shallow);
    }

    @Test
    void callsThatHaveWaitedLongerThanAHaltStillLeaveInConvoys() {
        long shallow = bytesOfRing(256, false);
        long deep = bytesOfRing(1536, false);

        assertThat(deep).as("for six times the depth").isLessThan(7 * shallow);
    }

    @ParameterizedTest
    @CsvSource({"3000,true", "3000,false", "100000,true", "100000,false"})
    void aChainMovesEachLargeArgumentOnlyAFewTimes(int bytes, boolean isFolded) {
        messageBytes = _ -> bytes;
        script.settle();
        long bytesBefore = script.rig.network.bytes();

        client.await(send(bob, 40, this::ring, isFolded));

        assertThat(ran).isEqualTo(IntStream.range(0, 40).boxed().toList());
        assertThat(script.rig.network.bytes() - bytesBefore).isLessThan(5L * 40 * bytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeArgumentAtTheEndOfASmallChainWaitsForItsAddress(boolean isFolded) {
        messageBytes = hop -> hop == 39 ? 1_000_000 : 16;
        script.settle();
        long bytesBefore = script.rig.network.bytes();

        client.await(send(bob, 40, this::ring, isFolded));

        assertThat(script.rig.network.bytes() - bytesBefore).isLessThan(2_500_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tenHopsWithSmallArgumentsTakeElevenDelays(boolean isFolded) {
        messageBytes = _ -> 1_500;
        script.settle();
        long startMillis = script.rig.clock.wallMillis();

        client.await(send(bob, 10, this::ring, isFolded));

        assertThat((script.rig.clock.wallMillis() - startMillis) / HOP_MILLIS).isEqualTo(11);
    }

    @Test
    void aLargeCallKeepsItsTurnAmongSmallOnesOnTheSameResult() {
        long last = send(bob, 20, this::ring, true);
        client.tell(last, "before");
        client.call(last, padded("large" + " ".repeat(24), 10_000));
        client.tell(last, "after");

        client.tell(client.await(last).references()[0], "direct");
        script.settle();

        assertThat(script.seen).containsExactly("before", "large", "after", "direct");
    }

    @Test
    void aPipelineWithinOneKernelHasOnePlaceACall() {
        script.settle();
        assertThat(client.await(send(bob, 500, _ -> bob, false))).isEqualTo(new Outcome.Reference(bob));

        assertThat(ran).isEqualTo(IntStream.range(0, 500).boxed().toList());
        assertThat(mostPlaces).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noCallBehindAFailureSaysThatItRan(boolean isFolded) {
        Act.MakePromise abandoned = client.makePromise();
        long last = send(bob, 200, hop -> hop == 30 ? abandoned.promise() : ring(hop), isFolded);
        client.send(new Act.Release(abandoned.resolver(), 1));

        Outcome.Failure failure = (Outcome.Failure) client.await(last);
        assertThat(failure.type()).isEqualTo("ResolverDropped");
        assertThat(failure.certainty()).isEqualTo(Outcome.Certainty.NOT_RUN);
        assertThat(ran).hasSize(31);
    }

    @Test
    void aPipelineThatWaitsLongerThanAHaltStillRunsInOrder() {
        Act.MakePromise slow = client.makePromise();
        long last = send(bob, 200, hop -> hop == 3 ? slow.promise() : ring(hop), false);
        script.rig.clock.runFor(60_000);
        assertThat(ran).hasSize(4);
        client.resolve(slow, cy);

        assertThat(client.await(last)).isEqualTo(new Outcome.Reference(ring(199)));
        assertThat(ran).isEqualTo(IntStream.range(0, 200).boxed().toList());
    }

    @Test
    void aCallThatWaitsForItselfIsFoundAcrossAHalt() {
        Act.MakePromise loop = client.makePromise();
        long last = send(bob, 80, hop -> hop == 1 ? loop.promise() : ring(hop), false);
        script.settle();
        client.resolve(loop, last);

        assertThat(errorOf(client.await(last))).isEqualTo("Cycle");
        assertThat(ran).containsExactly(0, 1);
    }

    /** The call's own watcher comes back to the halted place, where the caller's waits. */
    @Test
    void aHaltedResultThatResolvesToItselfTellsItsCaller() {
        Act.MakePromise own = client.makePromise();
        long last = send(bob, 66, hop -> hop == 65 ? own.promise() : ring(hop), false);
        client.resolve(own, last);

        assertThat(errorOf(client.await(last))).isEqualTo("Cycle");
    }

    private long bytesOfRing(int depth, boolean isFolded) {
        script.settle();
        ran.clear();
        long bytes = script.rig.network.bytes();
        long startMillis = script.rig.clock.wallMillis();

        assertThat(client.await(send(bob, depth, this::ring, isFolded))).isEqualTo(new Outcome.Reference(bob));

        assertThat(ran).isEqualTo(IntStream.range(0, depth).boxed().toList());
        assertThat(script.rig.clock.wallMillis() - startMillis).isLessThan(HOP_MILLIS * (depth + 2) * 21 / 20);
        return script.rig.network.bytes() - bytes;
    }

    private long ring(int hop) {
        return hop % 2 == 0 ? cy : bob;
    }

    /** Each call returns what {@code next} gives for its number. If they are folded, only the last result is kept. */
    private long send(long first, int depth, IntToLongFunction next, boolean isFolded) {
        List<Act> acts = new ArrayList<>();
        long target = first;
        for (int hop = 0; hop < depth; hop++) {
            long result = client.line.fresh(Names.Kind.PROMISE);
            acts.add(new Act.Send(
                    target, padded("hop " + hop + " ", messageBytes.applyAsInt(hop), next.applyAsLong(hop)), result));
            if (!isFolded || hop == depth - 1) {
                acts.add(new Act.Keep(result));
            }
            target = result;
        }
        client.send(acts.toArray(Act[]::new));
        return target;
    }
}
