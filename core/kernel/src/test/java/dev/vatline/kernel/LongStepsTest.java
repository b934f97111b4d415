package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that a step touches stays in the heap until its batch ends, so no step may grow with what a vat has saved. */
class LongStepsTest {
    private static final int MANY = 6000;

    private final Script script =
            new Script(Settings.DEFAULT.withChunkBytes(4 << 10).with(Caps.DEFAULT.forHeap(20 << 20, 1)));
    private final Caller client = script.client;

    @Test
    void aMoveFailsWhileItsKernelHasMoreSeamsThanOneStepCanHandOver() {
        long ann = script.vat("ann", 1);
        offerPromises(ann);
        script.rig.network.freeze(1, 2, 100_000);
        for (int done = 0; done < MANY; done += 1000) {
            client.ask(ann, "resolve " + done, ann);
        }
        script.rig.clock.runUntil("the calls had come", () -> script.seen.size() == MANY);
        assertThat(script.kernel(1).census().seams()).isEqualTo(MANY);

        assertThat(client.await(script.move(ann, 1, 0)))
                .isInstanceOfSatisfying(
                        Outcome.Failure.class, it -> assertThat(it.type()).isEqualTo("MoveFailed"));

        script.rig.clock.runFor(100_000);
        assertThat(client.await(script.move(ann, 1, 0))).isInstanceOf(Outcome.Data.class);
        client.await(script.move(ann, 0, 1));
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutIsWithinTheLimitOnSeamsThoughManyComeAfterItsVatHasStopped(boolean areItsOwn) {
        cutAfterManySeams(areItsOwn, Caps.DEFAULT.forHeap(20 << 20, 1).seamsAtOnce());
    }

    private void cutAfterManySeams(boolean areItsOwn, long budgetRows) {
        long ann = script.vat("ann", 1);
        long bob = script.vat("bob", 1);
        offerPromises(ann);
        script.on("park", Play::parks);
        client.tell(ann, "park");
        IntStream.range(0, MANY / 1000)
                .forEach(lot -> client.tell(ann, "resolve " + lot * 1000, areItsOwn ? bob : ann));
        script.settle();
        long parked = script.kernel(1).parkedTurns().getFirst().id();
        Machine source = script.rig.machines.get(1);
        long moved = stopWithBacklog(bob);
        script.rig.network.freeze(1, 2, 100_000);
        source.use(kernel -> kernel.retry(parked));
        script.rig.clock.runUntil("the seams had come", () -> count(source, Space.SEAMS) == MANY);
        long commits = source.commits();
        script.rig.clock.runUntil("they were saved", () -> source.commits() > commits + 1);
        assertThat(count(source, Space.STALLED_CALLS)).isPositive();

        // A new leader has none of them in memory.
        source.crash(10);
        source.crawlWithin(budgetRows);
        script.rig.clock.runUntil(
                "it had left",
                () -> source.isUp() && !source.kernel().takeDepartures().isEmpty());
        source.crawlWithin(Long.MAX_VALUE);

        assertThat(client.await(moved)).isInstanceOf(Outcome.Data.class);
        script.rig.clock.runFor(100_000);
        script.settle();
        assertThat(script.seen).filteredOn("tick"::equals).hasSize(MANY);
        client.await(script.move(bob, 0, 1));
        script.finish();
    }

    @Test
    void keptChainsTakeInNoAnswersOnceTheirVatHasStopped() {
        long ann = script.vat("ann", 1);
        long carol = script.vat("carol", 1);
        script.on("trip", play -> play.returns(Errors.notCallable().asRan()));
        script.on("page", Play::parks);
        script.on("chain", play -> play.tell(play.call(play.argument(0), value("trip")), "then", play.argument(1)));
        long page = client.call(carol, value("page"));
        long bob = script.vat("bob", 2);
        IntStream.range(0, 200).forEach(_ -> client.tell(bob, "chain", ann, page));
        script.settle();
        long parked = script.kernel(1).parkedTurns().getFirst().id();
        Machine source = script.rig.machines.get(1);
        long moved = stopWithBacklog(ann);

        script.on("page", play -> play.returns(new Outcome.Data(padded("it", 400))));
        source.use(kernel -> kernel.retry(parked));
        script.rig.clock.runUntil("it had nearly left", () -> count(source, Space.STALLED_CALLS) < MANY / 10);

        assertThat(source.kernel().parkedTurns()).noneMatch(turn -> turn.id() == parked);
        long[] bytes = {0};
        Space.TICKETS.forEach(source.rows, (_, row) -> bytes[0] += row.remaining());
        assertThat(bytes[0]).as("what the cut must send").isLessThan(200 * 400);
        client.await(moved);
        client.await(script.move(ann, 0, 1));
        script.finish();
    }

    /** Starts to move a vat from kernel 1 to 0, and runs until it has stopped. It takes many steps to hand over what waits for it. */
    private long stopWithBacklog(long vat) {
        script.on("park", Play::parks);
        client.tell(vat, "park");
        IntStream.range(0, MANY).forEach(_ -> client.send(new Act.Send(vat, padded("later", 3000), Names.NONE)));
        script.settle();
        long moved = script.move(vat, 1, 0);
        script.rig.clock.runUntil(
                "it had stopped", () -> count(script.rig.machines.get(1), Space.STALLED_CALLS) < MANY);
        script.on("park", _ -> {});
        return moved;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveFailsWhileItsVatKeepsMoreFailedChainsThanOneStepCanHandOver(boolean isInTheAnswer) {
        long ann = script.vat("ann", 1);
        Act.MakePromise promised = client.makePromise();
        script.on("trip", play -> play.returns(Errors.notCallable().asRan()));
        script.on(
                "chain",
                play -> IntStream.range(0, 20).forEach(_ -> {
                    long result = play.call(play.argument(0), value("trip"));
                    Value then = new Value(new byte[isInTheAnswer ? 10 : 3000], new long[] {play.argument(1)});
                    play.act(new Act.Send(result, then, Names.NONE));
                }));
        long bob = script.vat("bob", 2);
        IntStream.range(0, 10).forEach(_ -> client.ask(bob, "chain", ann, promised.promise()));
        script.settle();
        client.send(new Act.Resolve(promised.resolver(), new Outcome.Data(padded("it", isInTheAnswer ? 3000 : 10))));
        script.settle();
        Machine source = script.rig.machines.get(1);
        assertThat(source.kernel().failures()).hasSize(200);

        assertThat(client.await(script.move(ann, 1, 0)).toString()).contains("MoveFailed", "dismiss");

        source.use(kernel -> kernel.failures().subList(0, 100).forEach(failure -> kernel.dismiss(failure.id())));
        assertThat(client.await(script.move(ann, 1, 0))).isInstanceOf(Outcome.Data.class);
        client.await(script.move(ann, 0, 1));
        script.finish();
    }

    @Test
    void theAnswersThatWaitingCallsHaveGotAreHandedOverAPageAtATime() {
        long ann = script.vat("ann", 1);
        Act.MakePromise promised = client.makePromise();
        script.on("park", Play::parks);
        client.tell(ann, "park");
        IntStream.range(0, 300).forEach(_ -> client.tell(ann, "later", promised.promise()));
        script.settle();
        client.send(new Act.Resolve(promised.resolver(), new Outcome.Data(padded("it", 3000))));
        script.settle();
        Machine source = script.rig.machines.get(1);
        source.crawl();
        long moved = script.move(ann, 1, 2);

        assertThat(mostRemovedAtOnce(source, Space.STALLED_CALLS, false)).isLessThan(50);
        client.await(moved);
        client.await(script.move(ann, 2, 1));
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWaitedForAVatThatWasLostInMidMoveIsDroppedAPageAtATime(boolean crashes) {
        long ann = script.vat("ann", 1);
        script.on("park", Play::parks);
        client.tell(ann, "park");
        IntStream.range(0, MANY).forEach(_ -> client.tell(ann, "later"));
        script.settle();
        Machine target = script.rig.machines.get(2);
        script.rig.machines.get(1).crawl();
        script.move(ann, 1, 2);
        script.rig.clock.runUntil("most had come", () -> count(target, Space.STALLED_CALLS) > MANY / 2);
        target.use(kernel -> kernel.abandon(1, false));
        target.crawl();

        long most = mostRemovedAtOnce(target, Space.STALLED_CALLS, crashes);
        script.rig.clock.runFor(10_000);

        assertThat(most).isLessThan(MANY / 4);
        assertThat(target.kernel().moves()).isEmpty();
        assertThat(target.kernel().census().heldFrames()).isZero();
        assertThat(count(target, Space.STALLS) + count(target, Space.STATES)).isZero();
    }

    @Test
    void aCutReadsFewOfItsVatsWaitsAtOnce() {
        Script small = new Script(Settings.DEFAULT.with(new Caps(10_000, 50_000, 1_000_000, 1_000_000, 100)));
        long ann = small.vat("ann", 1);
        small.on(
                "watch",
                play -> IntStream.range(0, MANY)
                        .forEach(_ -> play.act(new Act.AwaitCut(
                                play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0)))));
        small.on(
                "flood",
                play -> IntStream.range(0, 60)
                        .forEach(_ -> play.act(new Act.Send(play.argument(0), padded("m", 1000), Names.NONE))));
        small.client.ask(ann, "watch", small.vat("calm", 0));
        long sink = small.vat("sink", 2);
        Machine machine = small.rig.machines.get(1);
        machine.crash(10);
        small.settle();
        machine.crawl();
        long[] reads = {machine.rows.reads(), 0};

        long flooded = small.client.call(ann, value("flood", sink));
        small.rig.clock.runUntil("it was cut", () -> {
            reads[1] = Math.max(reads[1], machine.rows.reads() - reads[0]);
            reads[0] = machine.rows.reads();
            return small.client.isTold(flooded);
        });

        assertThat(reads[1]).isLessThan(MANY / 4);
    }

    /** Each promise that "resolve" decides then leaves a seam in kernel 1, until kernel 2 has heard. */
    private void offerPromises(long ann) {
        long holder = script.vat("holder", 2);
        List<Long> resolvers = new ArrayList<>();
        script.on("offer", play -> {
            List<Act.MakePromise> made =
                    IntStream.range(0, 1000).mapToObj(_ -> play.makePromise()).toList();
            made.forEach(it -> resolvers.add(it.resolver()));
            play.act(new Act.Save(
                    play.self(),
                    value("", resolvers.stream().mapToLong(it -> it).toArray())));
            play.tell(
                    play.argument(0),
                    "hold",
                    made.stream().mapToLong(Act.MakePromise::promise).toArray());
        });
        script.on("hold", play -> {
            play.act(new Act.Save(play.makeObject(), play.delivery.message()));
            LongStream.of(play.delivery.message().references()).forEach(promise -> play.tell(promise, "tick"));
        });
        script.on(
                "resolve",
                play -> resolvers
                        .subList(play.number(), play.number() + 1000)
                        .forEach(resolver ->
                                play.act(new Act.Resolve(resolver, new Outcome.Reference(play.argument(0))))));
        for (int done = 0; done < MANY; done += 1000) {
            client.ask(ann, "offer", holder);
        }
        script.settle();
    }

    /** Runs until a space is empty. With {@code crashes}, the leader changes when it has begun to shrink. */
    private long mostRemovedAtOnce(Machine machine, Space space, boolean crashes) {
        long[] left = {count(machine, space)};
        long[] most = {0};
        BooleanSupplier isEmpty = () -> {
            long now = count(machine, space);
            most[0] = Math.max(most[0], left[0] - now);
            left[0] = now;
            return now == 0;
        };
        if (crashes) {
            script.rig.clock.runUntil("it had begun", () -> isEmpty.getAsBoolean() || most[0] > 0);
            long commits = machine.commits();
            script.rig.clock.runUntil("that was saved", () -> isEmpty.getAsBoolean() || machine.commits() > commits);
            assertThat(left[0]).isPositive();
            machine.crash(10);
        }
        script.rig.clock.runUntil(space + " was empty", isEmpty);
        return most[0];
    }

    static long count(Machine machine, Space space) {
        return machine.rows
                .scan(new byte[] {space.code()}, new byte[] {(byte) (space.code() + 1)}, Integer.MAX_VALUE, false)
                .size();
    }
}
