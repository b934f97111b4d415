package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One turn makes many small calls, and the kernel adds something large to each. */
class TurnSizeTest {
    private final Script script = new Script(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(45 << 20, 1)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private long list;

    TurnSizeTest() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("call", play -> times(play, () -> play.tell(kept(play), "called")));
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @CsvSource({"promises, 100, true", "promises, 300, false", "objects, 300, true", "objects, 1500, false"})
    void eachCallsCopiesOfTheReferencesInASettledValueAreCounted(String kind, int calls, boolean fits) {
        Outcome outcome = share(kind, bob, calls);

        assertThat(script.seen).hasSize(fits ? calls : 0);
        if (!fits) {
            assertThat(errorOf(outcome)).contains("TooLarge");
            Act[] sends = new Act[calls];
            Arrays.fill(sends, new Act.Send(bob, value("given", list), Names.NONE));
            assertThat(client.refusal(null, sends).type()).isEqualTo("TooLarge");
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 180, true", "1, 180, false", "1, 120, true"})
    void anUnresolvedPromiseWeighsMoreInItsOwnKernel(int home, int calls, boolean fits) {
        Outcome outcome = share("promises", script.vat("owner", home), calls);

        assertThat(script.seen).hasSize(fits ? calls : 0);
        if (!fits) {
            assertThat(errorOf(outcome)).contains("TooLarge");
        }
    }

    @ParameterizedTest
    @CsvSource({"500, true", "600, false"})
    void eachStepsWaitForEachUnresolvedPromiseIsCounted(int steps, boolean fits) {
        share("promises", bob, 0);
        script.on("wait", play -> {
            long[] awaited = play.delivery.outcome(kept(play)).references();
            times(play, () -> {
                long id = play.delivery.fresh(Names.Kind.RECORD);
                play.act(new Act.Await(id, play.self(), value("done"), awaited, awaited.length, Act.Await.NEVER));
            });
        });

        Outcome outcome = client.ask(ann, "wait " + steps);

        assertThat(outcome instanceof Outcome.Failure failure ? failure.type() : "")
                .isEqualTo(fits ? "" : "TooLarge");
    }

    @Test
    void aCallLeavesOutThePromisesThatHaveRetiredSinceItsTargetSettled() {
        settleThroughManyPromises(ann);
        long bytesBefore = script.rig.network.bytes();

        client.ask(ann, "call 5000");
        script.settle();

        assertThat(script.seen).hasSize(5000);
        assertThat((script.rig.network.bytes() - bytesBefore) / 5000).isLessThan(400);
    }

    @Test
    void aPathThatOnlyAnotherKernelCanShortenIsCountedUntilThatHasAnswered() {
        settleThroughManyPromises(script.vat("carol", 0));

        assertThat(errorOf(client.ask(ann, "call 5000"))).contains("TooLarge");
        script.settle();
        client.ask(ann, "call 5000");
        script.settle();

        assertThat(script.seen).hasSize(5000);
    }

    @Test
    void theCallsOnAFailedPromiseShareItsText() {
        Outcome.Failure failure = new Outcome.Failure(Outcome.Certainty.THREW, "Refusal", "x".repeat(4000), "bob")
                .withDetails("y".repeat(16_000));
        List<Outcome.Failure> read = new ArrayList<>();
        script.on("fail", play -> play.returns(failure));
        script.on("gather", play -> {
            long[] results = LongStream.range(0, 2000)
                    .map(_ -> play.call(kept(play), value("never")))
                    .toArray();
            play.act(new Act.Save(play.self(), value("", results)));
        });
        script.on(
                "read",
                play -> Arrays.stream(
                                Objects.requireNonNull(play.delivery.state()).references())
                        .forEach(result -> read.add((Outcome.Failure) play.delivery.outcome(result))));
        client.ask(ann, "keep", client.call(bob, value("fail")));
        script.settle();
        MemoryRows rows = script.rig.machines.get(1).rows;
        long bytesBefore = rows.writtenBytes();

        client.ask(ann, "gather");
        script.settle();
        assertThat((rows.writtenBytes() - bytesBefore) / 2000).isLessThan(1000);
        script.rig.machines.get(1).crash(10);
        client.ask(ann, "read");

        assertThat(read).hasSize(2000).containsOnly(failure.asNotRun());
        assertThat(read)
                .allMatch(it -> System.identityHashCode(it.details())
                        == System.identityHashCode(read.getFirst().details()));
    }

    @Test
    void aTurnJustWithinTheLimitIsDeliveredInShortSteps() {

        long owner = script.vat("owner", 1);
        Machine machine = script.rig.machines.get(1);
        prepare("promises", owner);
        // Bob's packets are taken whole, and are no part of the turn.
        script.rig.network.freeze(2, 1, 60_000);
        machine.crawlWithin(2500);
        try {
            client.ask(ann, "share 120", bob);
            machine.crash(10);
            script.rig.clock.runFor(1000);
            assertThat(script.kernel(1).census().heldFrames()).isPositive();
            script.rig.clock.runUntil(
                    "all had passed", () -> script.kernel(1).census().heldFrames() == 0);
        } finally {
            machine.crawlWithin(Long.MAX_VALUE);
        }

        script.rig.clock.runFor(60_000);
        script.settle();
        assertThat(script.seen).hasSize(120);
    }

    @Test
    void theRecipientsOfALargeTurnTakeTheirPacketsInShortSteps() {
        takeRepliesWithin(5000);
    }

    @Test
    @ExpectedToFail(value = "a packet is taken in one step", withExceptions = AssertionError.class)
    void theRepliesToALargeTurnTakeStepsAsShortAsItsOwn() {
        takeRepliesWithin(2500);
    }

    private void takeRepliesWithin(int rows) {
        long owner = script.vat("owner", 1);
        Machine machine = script.rig.machines.get(1);
        // A packet is taken whole, and its link's grant bounds it. The turn has 12,000 copies, each with several rows.
        machine.crawlWithin(rows);
        try {
            share("promises", owner, 120);
        } finally {
            machine.crawlWithin(Long.MAX_VALUE);
        }

        assertThat(script.seen).hasSize(120);
    }

    /** Ann gives Bob, in each of many calls, the promise of a list of 100 references that the owner has made. */
    private Outcome share(String kind, long owner, int calls) {
        prepare(kind, owner);
        Outcome outcome = client.ask(ann, "share " + calls, bob);
        script.settle();
        return outcome;
    }

    private void prepare(String kind, long owner) {
        script.on("objects", play -> list(play, LongStream.range(0, 100).map(_ -> play.makeObject())));
        script.on("promises", play -> {
            List<Act.MakePromise> made =
                    IntStream.range(0, 100).mapToObj(_ -> play.makePromise()).toList();
            long[] resolvers =
                    made.stream().mapToLong(Act.MakePromise::resolver).toArray();
            play.act(new Act.Save(play.self(), value("", resolvers)));
            list(play, made.stream().mapToLong(Act.MakePromise::promise));
        });
        script.on("share", play -> times(play, () -> play.tell(play.argument(0), "given", kept(play))));
        list = client.call(owner, value(kind));
        client.ask(ann, "keep", list);
        script.settle();
    }

    /** Ann is left with a promise for Bob that has come through 400 others, each of which the finder held meanwhile. */
    private void settleThroughManyPromises(long finder) {
        script.on("find", play -> {
            List<Act.MakePromise> made =
                    IntStream.range(0, 400).mapToObj(_ -> play.makePromise()).toList();
            for (int i = 0; i < made.size() - 1; i++) {
                play.act(new Act.Resolve(
                        made.get(i).resolver(),
                        new Outcome.Reference(made.get(i + 1).promise())));
            }
            LongStream held = made.stream().mapToLong(Act.MakePromise::promise);
            long[] all = LongStream.concat(LongStream.of(made.getLast().resolver()), held)
                    .toArray();
            play.act(new Act.Save(play.self(), value("", all)));
            play.returns(made.getFirst().promise());
        });
        script.on("found", play -> play.act(new Act.Resolve(kept(play), new Outcome.Reference(play.argument(0)))));
        script.on("helper", play -> play.returns(play.makeObject()));
        script.on(
                "ask",
                play -> play.act(new Act.Save(play.self(), value("", play.call(play.argument(0), value("find"))))));
        long helper = client.ask(finder, "helper").references()[0];
        client.ask(ann, "ask", helper);
        script.settle();
        client.ask(helper, "found", bob);
        script.settle();
        script.settle();
    }

    private static void list(Play play, LongStream references) {
        play.returns(new Outcome.Data(value("list", references.toArray())));
    }

    private static long kept(Play play) {
        return Objects.requireNonNull(play.delivery.state()).references()[0];
    }

    private static void times(Play play, Runnable action) {
        IntStream.range(0, play.number()).forEach(_ -> action.run());
    }
}
