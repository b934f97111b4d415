package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Network;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Meetings of events that random runs reach too seldom to rely on. */
class RareOrdersTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSettledPromiseLingersUntilItsDirectCallsHavePassed(boolean isAwaited) {
        script.on("answered", _ -> {});
        script.on("use", play -> {
            if (isAwaited) {
                play.await(play.call(play.argument(0), value("m " + play.number())), value("answered"));
            } else {
                play.tell(play.argument(0), "m " + play.number());
            }
        });
        script.on("pass", play -> play.tell(play.argument(0), "use 1", play.argument(1)));
        script.rig.network.freeze(2, 1, 500);
        // Or the answer would be waiting when the unresolved copy came, and settle it before bob's turn.
        script.rig.network.freeze(2, 0, 1000);
        script.rig.network.freeze(1, 2, 3000);
        Act.MakePromise made = client.makePromise();
        client.tell(cy, "pass", bob, made.promise());
        script.rig.clock.runFor(50);
        client.resolve(made, cy);
        client.await(made.promise());
        client.tell(bob, "use 0", made.promise());
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    /** The last holder learns the value from a settled copy, so no answer to a watch puts it behind the first call. */
    @Test
    void aPromiseThatIsPassedOnUncalledStillFollowsItsFirstHoldersCalls() {
        long middle = script.vat("middle", 1);
        long last = script.vat("last", 1);
        script.on("start", play -> {
            play.tell(play.argument(0), "m 0");
            play.tell(play.argument(1), "pass", play.argument(2), play.argument(0));
        });
        script.on("pass", play -> play.tell(play.argument(0), "keep", play.argument(1)));
        script.on("keep", play -> play.act(new Act.Save(play.self(), play.delivery.message())));
        script.on("use", play -> play.tell(play.argument(0), "m 1"));
        Act.MakePromise made = client.makePromise();
        script.rig.network.freeze(1, 0, 3000);
        client.tell(bob, "start", made.promise(), middle, last);
        script.rig.clock.runFor(100);
        client.resolve(made, cy);
        client.await(made.promise());
        client.tell(last, "use", made.promise());
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    @Test
    void aCycleThatNobodyWatchesIsStillBroken() {
        script.on("knot", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Resolve(made.resolver(), new Outcome.Reference(made.promise())));
        });
        script.on("lend", play -> {
            Act.MakePromise made = play.makePromise();
            play.tell(play.argument(0), "tie", made.resolver(), made.promise());
        });
        script.on("tie", play -> play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.argument(1)))));
        client.tell(bob, "knot");
        client.tell(bob, "lend", cy);
        script.settle();
        assertThat(script.rig.total(Census::promiseEntries)).isZero();
    }

    /** Ann closes a ring of bob's promise and cy's. Her last watch is withdrawn before her resolution arrives. */
    @Test
    void aCycleThatClosesAfterItsLastWatchHasGoneIsStillBroken() {
        long ann = script.vat("ann", 0);
        script.on("second", play -> {
            Act.MakePromise made = play.makePromise();
            play.tell(play.argument(0), "first", play.argument(1), made.resolver(), made.promise());
        });
        script.on("first", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Resolve(made.resolver(), new Outcome.Reference(play.argument(2))));
            play.tell(play.argument(0), "tie", play.argument(1), made.promise());
        });
        script.on("tie", play -> {
            script.rig.network.freeze(0, 2, 2000);
            play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.argument(1))));
        });
        client.tell(cy, "second", bob, ann);
        script.settle();
        assertThat(script.rig.total(Census::promiseEntries)).isZero();
    }

    @Test
    void aSenderHearsThatItsParkedCallHasPassedWithoutAskingAgain() {
        script.on("use", play -> play.tell(play.argument(0), "second"));
        script.settle();
        long handles = script.kernel(1).census().objectHandles();
        script.rig.network.freeze(0, 2, 4000);
        client.tell(cy, "first");
        client.tell(bob, "use", cy);
        script.rig.clock.runFor(4000);
        assertThat(script.kernel(1).census().objectHandles())
                .as("with the one that lingers")
                .isEqualTo(handles + 1);

        script.rig.clock.runFor(Settings.DEFAULT.quietAcknowledgmentMillis() + 2 * Network.DELAY_MILLIS);
        assertThat(script.seen).containsExactly("first", "second");
        assertThat(script.kernel(1).census().objectHandles()).isEqualTo(handles);
    }

    @Test
    void aValueThatContainsItsOwnPromiseComesToRest() {
        script.on("nest", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Resolve(made.resolver(), new Outcome.Data(value("list", made.promise()))));
            play.tell(play.self(), "inside", made.promise());
        });
        client.tell(bob, "nest");
        script.settle();
        assertThat(script.seen).containsExactly("inside");
        Census census = script.kernel(1).census();
        assertThat(census.promiseEntries() + census.settledPromises()).isZero();
    }

    @Test
    void aWatchIsWithdrawnAlongThePathThatItTook() {
        script.on("defer", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(play.self(), value("", made.resolver())));
            play.returns(made.promise());
        });
        script.on(
                "finish",
                play -> play.act(new Act.Resolve(play.delivery.state().references()[0], Outcome.Data.NOTHING)));
        long result = client.call(cy, value("defer"));
        script.settle();
        numbered("ignore", 100).forEach(text -> client.tell(bob, text, result));
        client.send(new Act.Release(result, 1));
        script.settle();
        long before = script.rig.network.bytes();
        client.tell(cy, "finish");
        script.settle();
        assertThat(script.rig.network.bytes() - before)
                .as("no answers for holders that have gone")
                .isLessThan(200);
    }

    @Test
    void aClientsPromiseThatItResolvesAtOnceIsOneReferenceWithItsValue() {
        Act.MakePromise made =
                new Act.MakePromise(client.line.fresh(Names.Kind.PROMISE), client.line.fresh(Names.Kind.RESOLVER));
        client.send(made, new Act.Keep(made.promise()), new Act.Resolve(made.resolver(), new Outcome.Reference(cy)));
        List<String> calls = numbered("m", 4);
        IntStream.range(0, 4).forEach(i -> client.tell(i % 2 == 0 ? made.promise() : cy, calls.get(i)));
        script.settle();
        assertThat(script.seen).isEqualTo(calls);
    }

    @Test
    void aClientHearsOfItsOwnPromiseBeforeACallThatCameThroughIt() {
        long own = client.export();
        Act.MakePromise made =
                new Act.MakePromise(client.line.fresh(Names.Kind.PROMISE), client.line.fresh(Names.Kind.RESOLVER));
        client.send(
                made,
                new Act.Keep(made.promise()),
                new Act.Resolve(made.resolver(), new Outcome.Reference(own)),
                new Act.Send(made.promise(), value("m"), Names.NONE));
        script.settle();

        assertThat(client.events(Event.class).reversed().subList(0, 2))
                .hasExactlyElementsOfTypes(Event.Deliver.class, Event.Told.class);
    }

    @Test
    void aClientIsToldWhetherAResultCameThroughPromisesThatOthersMayHold() {
        script.on("same", play -> play.returns(play.argument(0)));
        Act.MakePromise made = client.makePromise();
        long direct = client.call(bob, value("same", cy));
        long indirect = client.call(bob, value("same", made.promise()));
        long data = client.call(bob, value("m"));
        script.settle();
        client.resolve(made, cy);
        script.settle();

        assertThat(client.events(Event.Told.class))
                .extracting(Event.Told::promise, Event.Told::isThroughOthers)
                .contains(
                        tuple(direct, false), tuple(data, false), tuple(made.promise(), false), tuple(indirect, true));
    }

    @Test
    void aResultThatIsRacedOrAskedAboutCanStillBeCalled() {
        script.on("self", play -> play.returns(play.self()));
        script.on("use", play -> play.tell(play.argument(0), "m " + play.number()));
        script.on("start", play -> {
            long[] results = LongStream.range(0, 4)
                    .map(_ -> play.call(play.argument(0), value("self")))
                    .toArray();
            long[] either = {results[0], play.self()};
            play.act(new Act.Await(
                    play.delivery.fresh(Names.Kind.RECORD),
                    play.self(),
                    value("use 0", results[0]),
                    either,
                    1,
                    Act.Await.NEVER));
            play.act(new Act.Await(
                    play.delivery.fresh(Names.Kind.RECORD),
                    play.self(),
                    value("use 1", results[1]),
                    new long[] {results[1]},
                    1,
                    0));
            play.act(new Act.AwaitRoom(results[2], play.delivery.fresh(Names.Kind.PROMISE)));
            long fear = play.delivery.fresh(Names.Kind.RECORD);
            play.act(new Act.AwaitCut(fear, play.self(), value("never"), results[3]));
            play.act(new Act.Cancel(fear));
        });
        client.tell(bob, "start", cy);
        script.settle();

        assertThat(script.seen).containsExactlyInAnyOrder("m 0", "m 1");
    }

    @Test
    void aVatThatEndsWithAnswersAndDeadObjectsInItsInboxLeavesNothing() {
        script.on("new", play -> play.returns(play.makeObject()));
        script.on("flood", play -> {
            numbered("m", 2000).forEach(text -> play.tell(play.self(), text));
            play.await(play.call(play.argument(0), value("new")), value("never"));
            play.tell(play.argument(0), "forget", play.makeObject());
            play.tell(Names.host(1), "kill", play.self());
        });
        script.on("kill", play -> play.tell(play.self(), "countdown 8", play.argument(0)));
        script.on("countdown", play -> {
            if (play.number() == 0) {
                play.act(new Act.EndVat(play.argument(0)));
            } else {
                play.tell(play.self(), "countdown " + (play.number() - 1), play.argument(0));
            }
        });
        client.tell(bob, "flood", script.vat("ann", 1));
        script.settle();

        assertThat(script.seen).contains("forget").doesNotContain("never", "m 1999");
    }

    @Test
    void aResolverCannotBeCalled() {
        assertThat(errorOf(client.ask(client.makePromise().resolver(), "hello")))
                .isEqualTo("NotCallable");
    }
}
