package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kernel 2 is cut off from one neighbour and soon from the other. Which calls between those two then wait? */
class CutOffKernelTest {
    private static final int VATS = 12;
    private static final int CUT_OFF = 2;
    private static final long CUT_MILLIS = 120_000;

    /** @param earlier the calls that send order and forks put before it, as the programs saw them */
    private record Sent(int from, int to, BitSet earlier, BitSet passedAfter) {}

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long[] vats = IntStream.range(0, VATS)
            .mapToLong(number -> script.vat("vat" + number, number % 3))
            .toArray();
    private final List<Sent> calls = new ArrayList<>();
    private final BitSet delivered = new BitSet();

    /** By holder and target: the calls that the holder's next one must follow. */
    private final Map<List<Integer>, BitSet> followed = new HashMap<>();

    private boolean isOpenedFirst;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aCallOnAnObjectWaitsOnlyIfItMustFollowOneThatNeverGotOut(long seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        script.on("meet", play -> play.act(new Act.Save(play.self(), value("", vats))));
        script.on("start", play -> {
            int account = dice.nextInt(VATS);
            send(play, account, "call", new BitSet());
            send(
                    play,
                    dice.nextInt(VATS),
                    "take",
                    (BitSet) followed(play, account).clone(),
                    vats[account]);
        });
        script.on("call", play -> delivered.set(play.number()));
        script.on("take", play -> {
            int account = numberOf(play.argument(0));
            delivered.set(play.number());
            followed(play, account).or(calls.get(play.number()).passedAfter);
            send(play, account, "call", new BitSet());
        });
        for (long vat : vats) {
            client.ask(vat, "meet", vats);
        }
        script.settle();

        for (int round = 0; round < 1500; round++) {
            if (round == 200 || round == 260) {
                script.rig.network.freeze(CUT_OFF, round == 200 ? 1 : 0, CUT_MILLIS);
            }
            client.tell(vats[dice.nextInt(VATS)], "start");
            script.rig.clock.runFor(5);
        }
        script.rig.clock.runFor(10_000);

        List<Integer> waiting = IntStream.range(0, calls.size())
                .filter(id -> !delivered.get(id) && isHealthy(calls.get(id).from) && isHealthy(calls.get(id).to))
                .boxed()
                .toList();
        assertThat(waiting).isNotEmpty().allMatch(this::followsOneThatNeverGotOut);
        script.rig.clock.runFor(CUT_MILLIS);
        assertThat(delivered.cardinality()).isEqualTo(calls.size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"hand", "handTwice", "handOn", "resolve"})
    void aCallOnAPromiseDoesNotWaitForTheKernelThatPassedItOn(String way) {
        passWhileCutOff(way);

        assertThat(script.seen).containsExactly("deposit");
        healAndFinish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hand", "handTwice", "handOn", "resolve"})
    void aCallOnAPromiseStillFollowsItsGiversCall(String way) {
        isOpenedFirst = true;
        passWhileCutOff(way);

        assertThat(script.seen).isEmpty();
        healAndFinish();
        assertThat(script.seen).containsExactly("open", "deposit");
    }

    /** Its copy follows another's call, so its direct call waits for its close along the old path. */
    @Test
    void aHolderThatLearnsTheValueFromAnotherDoesNotWaitForItsGiver() {
        Act.MakePromise made = client.makePromise();
        script.on("hand", play -> play.tell(play.argument(0), "keep", play.argument(1)));
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("use", play -> play.tell(play.argument(0), "deposit"));
        script.rig.network.freeze(CUT_OFF, 0, CUT_MILLIS);
        client.tell(made.promise(), "open");
        client.tell(vats[CUT_OFF], "hand", vats[1], made.promise());
        script.rig.clock.runFor(1000);
        client.resolve(made, vats[0]);
        client.await(made.promise());

        client.tell(vats[1], "use", made.promise());
        script.rig.clock.runFor(1000);

        assertThat(script.seen).containsExactly("open", "deposit");
        healAndFinish();
    }

    @Test
    void aStepThatAwaitsAPromiseDoesNotWaitForTheKernelThatPassedItOn() {
        Act.MakePromise made = client.makePromise();
        script.on("hand", play -> play.tell(play.argument(0), "wait", play.argument(1)));
        script.on("wait", play -> {
            script.seen.add("given");
            play.await(play.argument(0), value("settled"));
        });
        script.rig.network.freeze(CUT_OFF, 0, CUT_MILLIS);
        client.tell(vats[CUT_OFF], "hand", vats[1], made.promise());
        script.rig.clock.runFor(1000);

        client.resolve(made, vats[0]);
        script.rig.clock.runFor(CUT_MILLIS / 2);

        assertThat(script.seen).containsExactly("given", "settled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"handOn", "crash", "move", "lateOutcome"})
    void aStepThatHearsOfItsPromisePastACutRunsOnceAndLeavesNothing(String twist) {
        Act.MakePromise made = client.makePromise();
        script.on(
                "hand", play -> play.tell(play.argument(0), twist.equals("handOn") ? twist : "wait", play.argument(1)));
        script.on("handOn", play -> play.tell(play.makeObject(), "wait", play.argument(0)));
        script.on("wait", play -> play.await(play.argument(0), value("settled")));
        script.rig.network.freeze(CUT_OFF, 0, CUT_MILLIS);
        client.tell(vats[CUT_OFF], "hand", vats[1], made.promise());
        script.rig.clock.runFor(1000);
        switch (twist) {
            case "crash" -> script.rig.machines.get(1).crash(100);
            case "move" -> client.await(script.move(vats[1], 1, 0));
            case "lateOutcome" -> script.rig.clock.runFor(CUT_MILLIS + 10_000);
            default -> {}
        }

        client.resolve(made, vats[0]);
        script.rig.clock.runFor(CUT_MILLIS / 4);

        assertThat(script.seen).containsExactly("settled");
        script.rig.clock.runFor(CUT_MILLIS);
        if (twist.equals("move")) {
            client.await(script.move(vats[1], 0, 1));
        }
        script.finish();
        assertThat(script.seen).containsExactly("settled");
    }

    @Test
    @ExpectedToFail(
            value = "a move settles only once every kernel that holds the vat has answered",
            withExceptions = AssertionError.class)
    void aVatMovesTwiceBetweenTheOtherTwoKernels() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        client.ask(vats[CUT_OFF], "keep", vats[0]);
        script.settle();
        script.on("greet", play -> play.tell(play.argument(0), "hello"));
        script.rig.network.freeze(CUT_OFF, 0, CUT_MILLIS);
        script.rig.network.freeze(CUT_OFF, 1, CUT_MILLIS);
        client.ask(vats[0], "greet", vats[CUT_OFF]);
        Outcome first = client.await(script.move(vats[0], 0, 1));

        long startMillis = script.rig.clock.wallMillis();
        Outcome second = client.await(script.move(vats[0], 1, 0));

        assertThat(List.of(first, second)).hasOnlyElementsOfType(Outcome.Data.class);
        assertThat(script.rig.clock.wallMillis() - startMillis).isLessThan(CUT_MILLIS / 2);
    }

    /** The giver's frames reach kernel 1, but not the promise's home. */
    private void passWhileCutOff(String way) {
        Act.MakePromise made = client.makePromise();
        script.on("start", play -> {
            Act.MakePromise own = play.makePromise();
            if (way.equals("resolve")) {
                play.tell(own.promise(), "deposit");
            }
            play.tell(play.argument(0), "give", play.self(), play.argument(1), own.resolver());
        });
        script.on("give", play -> {
            long promise = play.argument(1);
            if (isOpenedFirst) {
                play.tell(promise, "open");
            }
            if (way.equals("handTwice")) {
                play.tell(play.argument(0), "ignore", promise);
            }
            if (way.equals("resolve")) {
                play.act(new Act.Resolve(play.argument(2), new Outcome.Reference(promise)));
            } else {
                play.tell(play.argument(0), way.equals("handOn") ? "handOn" : "use", promise);
            }
        });
        script.on("ignore", _ -> {});
        script.on("handOn", play -> play.tell(play.makeObject(), "use", play.argument(0)));
        script.on("use", play -> play.tell(play.argument(0), "deposit"));
        script.rig.network.freeze(CUT_OFF, 0, CUT_MILLIS);
        client.tell(vats[1], "start", vats[CUT_OFF], made.promise());
        script.rig.clock.runFor(1000);
        client.resolve(made, vats[0]);
        script.rig.clock.runFor(10_000);
    }

    private void healAndFinish() {
        script.rig.clock.runFor(CUT_MILLIS);
        script.finish();
    }

    private void send(Play play, int to, String word, BitSet passedAfter, long... references) {
        BitSet earlier = followed(play, to);
        play.tell(vats[to], word + " " + calls.size(), references);
        calls.add(new Sent(numberOf(play.self()), to, (BitSet) earlier.clone(), passedAfter));
        earlier.set(calls.size() - 1);
    }

    private boolean followsOneThatNeverGotOut(int id) {
        return calls.get(id).earlier.stream()
                .anyMatch(earlier -> !delivered.get(earlier) && !isHealthy(calls.get(earlier).from));
    }

    private BitSet followed(Play play, int target) {
        return followed.computeIfAbsent(List.of(numberOf(play.self()), target), _ -> new BitSet());
    }

    private int numberOf(long vat) {
        return IntStream.range(0, VATS)
                .filter(number -> vats[number] == vat)
                .findFirst()
                .orElseThrow();
    }

    private static boolean isHealthy(int vat) {
        return vat % 3 != CUT_OFF;
    }
}
