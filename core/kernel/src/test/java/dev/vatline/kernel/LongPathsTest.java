package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Limits;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each round of a loop resolves its promise to the next round's, and the programs hold only the newest. */
class LongPathsTest {
    private static final int ROUNDS = Limits.PATH_PROMISES + 500;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);

    @Test
    void aLoopThatKeepsEachResultUntilTheNextGivesItsValue() {
        assertEndsAtAnn(startLoopThatKeepsEachResult());
    }

    private long startLoopThatKeepsEachResult() {
        long bob = script.vat("bob", 1);
        script.on("go", play -> {
            if (play.number() == 0) {
                play.returns(play.self());
                return;
            }
            long result = play.call(play.argument(0), value("go " + (play.number() - 1), play.self()));
            play.act(new Act.Save(play.self(), value("", result)));
            play.returns(result);
        });
        return client.call(ann, value("go " + ROUNDS, bob));
    }

    @Test
    void aLoopThatForwardsItsResolversBetweenTwoKernelsGivesItsValue() {
        long bob = script.vat("bob", 2);
        script.on("go", play -> {
            Act.MakePromise made = play.makePromise();
            play.tell(play.self(), "decide " + play.number(), made.resolver(), play.argument(0));
            play.returns(made.promise());
        });
        script.on("decide", play -> {
            long next = play.number() == 0
                    ? play.self()
                    : play.call(play.argument(1), value("go " + (play.number() - 1), play.self()));
            play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(next)));
        });
        assertEndsAtAnn(client.call(ann, value("go " + ROUNDS / 2, bob)));
    }

    /** Each kernel can take only its own promises out of a path. */
    @Test
    void aLoopThatGoesRoundManyKernelsGivesItsValue() {
        int kernels = 12;
        Script wide = new Script(Settings.DEFAULT, kernels);
        long[] ring = IntStream.range(0, kernels)
                .mapToLong(it -> wide.vat("vat" + it, it))
                .toArray();
        wide.on("link", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        wide.on("again", play -> {
            if (play.number() > 0) {
                long next = play.delivery.state().references()[0];
                play.tell(next, "again " + (play.number() - 1), forward(play).resolver());
            } else {
                play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.self())));
            }
        });
        IntStream.range(0, kernels).forEach(it -> wide.client.ask(ring[it], "link", ring[(it + 1) % kernels]));
        Act.MakePromise first = wide.client.makePromise();
        wide.client.tell(first.promise(), "through");
        wide.client.tell(ring[0], "again " + 600 * kernels, first.resolver());
        wide.rig.clock.runFor(50L * 600 * kernels);

        assertThat(wide.client.await(first.promise())).isEqualTo(new Outcome.Reference(ring[0]));
        wide.settle();
        assertThat(wide.seen).containsExactly("through");
    }

    @Test
    void aLoopThatBeginsAfterALossHasBeenRepairedGivesItsValue() {
        script.rig.machines.subList(0, 2).forEach(machine -> machine.use(kernel -> kernel.abandon(2, true)));

        long result = startLoopThatKeepsEachResult();
        client.tell(result, "first");

        assertThat(client.await(result)).isEqualTo(new Outcome.Reference(ann));
        client.ask(result, "second");
        assertThat(script.seen).containsExactly("first", "second");
    }

    /** Promises that programs do hold would each send a watch along the path, which takes minutes. */
    @Test
    void aPathFailsClearlyIfTooManyOfItsPromisesMayBeHeld() {
        script.rig.machines.subList(0, 2).forEach(machine -> machine.use(kernel -> kernel.abandon(2, false)));
        script.on("again", play -> {
            if (play.number() > 0) {
                play.tell(
                        play.self(),
                        "again " + (play.number() - 1),
                        forward(play).resolver());
            } else {
                play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.self())));
            }
        });
        Act.MakePromise first = client.makePromise();
        long result = client.call(first.promise(), value("lost"));
        client.tell(ann, "again " + (Limits.PATH_PROMISES + 1), first.resolver());

        assertThat(errorOf(client.await(first.promise()))).isEqualTo("PathTooLong");
        assertThat(errorOf(client.await(result))).isEqualTo("PathTooLong");
        assertThat(script.seen).isEmpty();
    }

    /** Ann awaits one promise far along the path, and the answer to her own watch is held up. */
    @Test
    void aPromiseThatIsStillHeldIsToldFirst() {
        long bob = script.vat("bob", 2);
        long cy = script.vat("cy", 0);
        script.on("hand", play -> play.tell(play.argument(0), "await", play.argument(1)));
        script.on("await", play -> play.await(play.argument(0), value("step")));
        script.on("again", play -> {
            Act.MakePromise next = forward(play);
            if (play.number() == 500) {
                play.tell(play.argument(2), "hand", play.argument(1), next.promise());
            }
            if (play.number() > 0) {
                play.tell(
                        play.self(),
                        "again " + (play.number() - 1),
                        next.resolver(),
                        play.argument(1),
                        play.argument(2));
            } else {
                play.act(new Act.Save(play.self(), value("", next.resolver(), play.argument(1))));
            }
        });
        script.on("resolve", play -> {
            long[] saved = play.delivery.state().references();
            play.act(new Act.Resolve(saved[0], new Outcome.Reference(saved[1])));
        });
        Act.MakePromise first = client.makePromise();
        script.rig.network.freeze(2, 0, 60_000);
        client.tell(cy, "again 1000", first.resolver(), ann, bob);
        script.rig.clock.runFor(10_000);
        client.tell(first.promise(), "through");
        client.tell(cy, "resolve");
        script.rig.clock.runFor(10_000);

        assertThat(script.seen).containsExactly("step", "through");
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, ROUNDS})
    void aCycleFarAlongThePathIsFound(int length) {
        script.on("again", play -> {
            if (play.number() == 0) {
                long start = play.delivery.state().references()[0];
                play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(start)));
                play.act(new Act.Save(play.self(), value("")));
                return;
            }
            Act.MakePromise next = forward(play);
            if (play.number() == length) {
                play.act(new Act.Save(play.self(), value("", next.promise())));
            }
            play.tell(play.self(), "again " + (play.number() - 1), next.resolver());
        });
        Act.MakePromise first = client.makePromise();
        client.tell(ann, "again " + (length + 300), first.resolver());

        assertThat(errorOf(client.await(first.promise()))).isEqualTo("Cycle");
        script.finish();
    }

    @Test
    void aCallThatNeverRanSaysSoAfterHundredsOfRounds() {
        long bob = script.vat("bob", 2);
        List<Outcome> outcomes = new ArrayList<>();
        script.on("go", play -> {
            Act.MakePromise made = play.makePromise();
            play.await(play.self(), value("step " + play.number(), made.resolver(), play.argument(0)));
            play.returns(made.promise());
        });
        script.on("step", play -> {
            long target =
                    play.number() > 0 ? play.argument(1) : play.call(play.argument(1), value("find", play.self()));
            long result = play.call(target, value("go " + (play.number() - 1), play.self()));
            play.await(result, value("look " + play.number(), result));
            play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(result)));
            play.decides(play.argument(0));
        });
        script.on("find", play -> play.returns(play.call(play.argument(0), value("fail"))));
        script.on("fail", play -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "Nobody", "", "")));
        script.on("look", play -> {
            Outcome outcome = Objects.requireNonNull(play.delivery.outcome(play.argument(0)));
            outcomes.addAll(play.number() == 0 ? List.of(outcome) : List.of());
        });
        client.ask(ann, "go 270", bob);
        script.settle();

        assertThat(outcomes).containsExactly(new Outcome.Failure(Outcome.Certainty.NOT_RUN, "Nobody", "", ""));
        script.finish();
    }

    @Test
    void aLongPathThatNobodyHoldsGivesItsValueLater() {
        assertLongPathResolvesAfter(() -> {});
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anUnheldLongPathGivesItsValueAfterALossHasBeenRepaired() {
        assertLongPathResolvesAfter(() ->
                script.rig.machines.subList(0, 2).forEach(machine -> machine.use(kernel -> kernel.abandon(2, true))));
    }

    /** All of the path's promises are made before the interlude, and joined after it. */
    private void assertLongPathResolvesAfter(Runnable interlude) {
        Act.MakePromise start = client.makePromise();
        script.on("again", play -> {
            Act.MakePromise next = play.makePromise();
            play.await(
                    play.argument(1),
                    value("join", play.argument(0), play.number() > 0 ? next.promise() : play.self()));
            if (play.number() > 0) {
                play.tell(play.self(), "again " + (play.number() - 1), next.resolver(), play.argument(1));
            }
        });
        script.on("join", play -> play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.argument(1)))));
        Act.MakePromise first = client.makePromise();
        client.tell(ann, "again " + ROUNDS, first.resolver(), start.promise());
        script.settle();
        interlude.run();
        client.tell(ann, "join", start.resolver(), ann);

        assertThat(client.await(first.promise())).isEqualTo(new Outcome.Reference(ann));
    }

    private void assertEndsAtAnn(long result) {
        client.tell(result, "first");
        assertThat(client.await(result)).isEqualTo(new Outcome.Reference(ann));
        client.ask(result, "second");
        assertThat(script.seen).containsExactly("first", "second");
        script.finish();
    }

    private static Act.MakePromise forward(Play play) {
        Act.MakePromise next = play.makePromise();
        play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(next.promise())));
        return next;
    }
}
