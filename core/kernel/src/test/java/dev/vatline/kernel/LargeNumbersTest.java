package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the kernel does in steps, in windows or with weights is only tested by more than one step's worth. */
@Tag("long")
class LargeNumbersTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 0);
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aLongQueueDrainsInOrderWhileMoreCallsCome() {
        Act.MakePromise later = client.makePromise();
        List<String> calls = numbered("m", 600);
        calls.subList(0, 500).forEach(text -> client.tell(later.promise(), text));
        client.resolve(later, cy);
        calls.subList(500, 600).forEach(text -> client.tell(later.promise(), text));
        script.settle();
        assertThat(script.seen).isEqualTo(calls);
    }

    @Test
    void everyOneOfManyWaitersAndWatchersIsToldOnce() {
        script.on("wait", play -> play.await(play.argument(0), value("woken " + play.number())));
        Act.MakePromise later = client.makePromise();
        List<Long> vats =
                IntStream.range(0, 40).mapToObj(i -> script.vat("v" + i, i % 3)).toList();
        IntStream.range(0, 200).forEach(i -> client.tell(vats.get(i % 40), "wait " + i, later.promise()));
        script.settle();
        client.resolve(later, cy);
        script.settle();
        assertThat(script.seen).containsExactlyInAnyOrderElementsOf(numbered("woken", 200));
    }

    @Test
    void aWaitingCallerFollowsTailCallsInConstantSpace() {
        long[] mostPlaces = {0};
        script.on("down", play -> {
            mostPlaces[0] = Math.max(mostPlaces[0], script.rig.total(Census::places));
            play.returns(
                    play.number() == 0
                            ? play.self()
                            : play.call(play.argument(0), value("down " + (play.number() - 1), play.self())));
        });
        long result = client.call(bob, value("down 1000", cy));
        client.tell(result, "behind");
        assertThat(client.await(result)).isEqualTo(new Outcome.Reference(bob));
        script.settle();
        assertThat(script.seen).containsExactly("behind");
        assertThat(mostPlaces[0]).isLessThan(300);
    }

    @Test
    void anObjectCanBePassedUntilItsWeightRunsOutWithItsHomeOutOfReach() {
        script.on("make", play -> play.returns(play.makeObject()));
        script.on(
                "spread",
                play -> IntStream.range(0, 400)
                        .forEach(i -> play.tell(play.argument(1), "use " + i, play.argument(0))));
        script.on("use", play -> play.tell(play.argument(0), "used " + play.number()));
        long object = client.ask(cy, "make").references()[0];
        script.rig.network.freeze(0, 2, 5000);
        script.rig.network.freeze(1, 2, 2000);
        client.tell(ann, "spread", object, bob);
        client.send(new Act.Release(object, 1));
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("used", 400));
    }

    /** Bob gives back each share that he gets, and those would use up the count before ann's refill reached it. */
    @Test
    void weightThatTheHomeHasNotCountedCannotBeGivenBackFirst() {
        script.on("make", play -> play.returns(play.makeObject()));
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on(
                "lend",
                play -> play.tell(
                        play.argument(0), "drop", play.delivery.state().references()[0]));
        script.on("drop", _ -> {});
        script.on("use", play -> play.tell(play.delivery.state().references()[0], "used"));
        long object = client.ask(cy, "make").references()[0];
        client.tell(ann, "keep", object);
        client.send(new Act.Release(object, 1));
        script.settle();

        script.rig.network.freeze(0, 2, 5000);
        IntStream.range(0, 400).forEach(_ -> client.tell(ann, "lend", bob));
        script.rig.clock.runFor(4000);
        client.tell(ann, "use");
        script.settle();
        assertThat(script.seen).containsExactly("used");
    }

    @Test
    void passingAnIdleObjectSendsNothingToItsHome() {
        script.on("use", play -> play.tell(play.argument(0), "used"));
        script.settle();
        script.rig.network.freeze(0, 2, 5000);
        client.tell(bob, "use", cy);
        script.rig.clock.runFor(80);
        assertThat(script.seen).containsExactly("used");
    }

    @Test
    void receivingAnIdleObjectSendsNothingToItsHome() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.settle();
        script.rig.network.freeze(1, 2, 5000);
        client.tell(bob, "keep", cy);
        script.rig.clock.runFor(2000);
        assertThat(script.kernel(1).census().unacknowledgedFrames()).isZero();
    }

    /** Bob is the third to hold it, so he has little weight and asks for more. */
    @Test
    void aGiverThatStillHasWeightDoesNotMakeItsRecipientWaitForARefill() {
        script.on("make", play -> play.returns(play.makeObject()));
        script.on("first", play -> play.tell(play.argument(0), "second", play.self(), play.argument(1)));
        script.on("second", play -> play.tell(play.argument(0), "use", play.argument(1)));
        script.on("use", play -> play.tell(play.argument(0), "used"));
        long object = client.ask(cy, "make").references()[0];
        script.settle();
        script.rig.network.freeze(1, 2, 5000);
        client.tell(ann, "first", bob, object);
        script.rig.clock.runFor(120);
        assertThat(script.seen).containsExactly("used");
    }

    @Test
    void aHolderThatIsGivenAnObjectManyTimesKeepsOneEntry() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on(
                "give",
                play -> IntStream.range(0, 5000).forEach(_ -> play.tell(play.argument(0), "keep", play.self())));
        client.tell(cy, "give", bob);
        script.settle();
        assertThat(script.kernel(1).census().objectHandles()).isEqualTo(2);
    }

    @Test
    void oneAcknowledgmentRetiresAnyNumberOfLingeringEntries() {
        script.on(
                "give",
                play -> play.tell(
                        play.argument(0),
                        "use",
                        LongStream.range(0, 500).map(_ -> play.makeObject()).toArray()));
        script.on(
                "use",
                play -> LongStream.of(play.delivery.message().references()).forEach(each -> play.tell(each, "used")));
        script.settle();
        long handles = script.kernel(1).census().objectHandles();
        client.tell(cy, "give", bob);
        script.settle();
        assertThat(script.seen).hasSize(500);
        assertThat(script.kernel(1).census().objectHandles()).isEqualTo(handles);
    }

    @Test
    void anObjectOrAVatWithManyRowsIsRemovedInSteps() {
        script.on("fill", play -> {
            long owner = play.number() == 0 ? play.self() : play.makeObject();
            IntStream.range(0, 700)
                    .forEach(i -> play.act(new Act.Put(owner, value("key" + i).bytes(), value("", play.makeObject()))));
        });
        client.tell(bob, "fill 1");
        script.settle();
        assertThat(script.kernel(1).census().objects()).isEqualTo(1);
        client.tell(bob, "fill 0");
        script.settle();
        assertThat(script.kernel(1).census().objects()).isEqualTo(701);
    }

    @Test
    void largeMessagesCrossALinkOnceAndInOrder() {
        long before = script.rig.network.bytes();
        numbered("m", 40).forEach(text -> client.send(new Act.Send(bob, padded(text, 500_000), Names.NONE)));
        script.rig.clock.runFor(400);
        assertThat(script.seen).isEqualTo(numbered("m", 40));
        assertThat(script.rig.network.bytes() - before).isBetween(20_000_000L, 20_100_000L);
    }

    @Test
    @Tag("heavy")
    void aLongPathMadeInOneTurnIsWalkedBetweenABystandersTurns() {
        long bystander = script.vat("bystander", 0);
        List<Long> framesStillToDo = new ArrayList<>();
        script.on("chain", play -> {
            Act.MakePromise last = play.makePromise();
            for (int made = 1; made < Limits.PATH_PROMISES + 2; made++) {
                Act.MakePromise next = play.makePromise();
                play.act(new Act.Resolve(last.resolver(), new Outcome.Reference(next.promise())));
                last = next;
            }
            play.tell(play.argument(0), "look");
        });
        script.on("look", play -> {
            framesStillToDo.add(script.kernel(0).census().heldFrames());
            if (framesStillToDo.getLast() > 0) {
                play.tell(play.self(), "look");
            }
        });
        client.tell(ann, "chain", bystander);
        script.settle();

        assertThat(framesStillToDo.getFirst())
                .as("put off at the bystander's first turn")
                .isGreaterThan(4000);
        assertThat(framesStillToDo.getLast()).isZero();
        int longestWait = IntStream.range(1, framesStillToDo.size())
                .map(i -> (int) (framesStillToDo.get(i - 1) - framesStillToDo.get(i)))
                .max()
                .orElseThrow();
        assertThat(longestWait).as("frames done between two of its turns").isLessThanOrEqualTo(4);
    }

    @Test
    void aValueThatIsTooLargeWithItsSettledPromisesFailsClearly() {
        script.on("large", play -> play.returns(new Outcome.Data(padded("", 11 << 20))));
        script.on("echo", play -> play.returns(new Outcome.Data(play.delivery.message())));
        long[] results = LongStream.range(0, 3)
                .map(_ -> client.call(ann, value("large")))
                .toArray();
        LongStream.of(results).forEach(client::await);
        Outcome.Failure failure = client.refusal(
                null, new Act.Send(ann, new Value(padded("echo", 20_000).bytes(), results), Names.NONE));
        assertThat(script.kernel(0).backlogs(1))
                .as("what is still charged for it")
                .isEmpty();
        assertThat(failure.type()).isEqualTo("TooLarge");
        assertThat(failure.certainty()).isEqualTo(Outcome.Certainty.NOT_RUN);
    }

    @Test
    void aCallThatRanAndWhoseResultIsTooLargeDoesNotSayThatItDidNotRun() {
        // Each has a reference, which would be left over at the end if a refusal did not release it.
        script.on(
                "large",
                play -> play.returns(new Outcome.Data(new Value(new byte[11 << 20], new long[] {play.makeObject()}))));
        script.on(
                "gather",
                play -> play.act(new Act.Save(
                        play.self(),
                        value(
                                "",
                                LongStream.range(0, 3)
                                        .map(_ -> play.call(play.self(), value("large")))
                                        .toArray()))));
        script.on("return", play -> play.returns(new Outcome.Data(play.delivery.state())));
        script.on("pass", play -> play.returns(play.call(play.self(), play.delivery.state())));
        client.tell(ann, "gather");
        script.settle();
        for (String way : List.of("return", "pass")) {
            Outcome.Failure failure = (Outcome.Failure) client.ask(ann, way);
            assertThat(failure.type()).isEqualTo("TooLarge");
            assertThat(failure.certainty()).isEqualTo(Outcome.Certainty.THREW);
        }
    }

    @Test
    void aChainCostsOnePacketAHopAndItsBookkeepingComesLater() {
        script.on("hop", play -> play.returns(play.argument(0)));
        script.on("start", play -> {
            long next = play.argument(0);
            for (int hop = 1; hop <= 10; hop++) {
                next = play.call(next, value("hop", play.argument(hop % 2)));
            }
            play.await(next, value("done"));
        });
        script.settle();
        long before = script.rig.network.packets();
        client.tell(ann, "start", bob, cy);
        script.rig.clock.runFor(11 * 40);
        assertThat(script.seen).containsExactly("done");
        assertThat(script.rig.network.packets() - before).isLessThanOrEqualTo(11 + 6);
    }
}
