package dev.vatline.kernel;

import static dev.vatline.kernel.LongStepsTest.count;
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
import dev.vatline.wire.session.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test builds a backlog, starts a leader that has none of it in memory, and holds each of its steps to a budget. */
@Tag("long")
class BacklogsTest {
    private static final int MANY = 6000;
    private static final int BUDGET_ROWS = 2500;

    private final Script script = new Script(
            Settings.DEFAULT.with(new Caps(2 << 20, 1L << 30, 1L << 30, 1L << 30, 100_000).forHeap(20 << 20, 1)));
    private final Caller client = script.client;

    BacklogsTest() {
        script.on("child", play -> play.returns(play.makeObject()));
        script.on("park", Play::parks);
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("lend", play -> play.returns(play.delivery.state().references()[0]));
        script.on("round", play -> play.tell(play.self(), "keep", play.call(play.self(), value("lend"))));
        script.on("use", play -> play.tell(play.delivery.state().references()[0], "call"));
        script.on("nothing", _ -> {});
        script.on("start", play -> {
            Act.MakePromise head = play.makePromise();
            play.tell(play.argument(0), "stream", head.promise());
            play.act(new Act.Save(play.self(), value("", head.resolver())));
        });
        script.on("grow", play -> {
            Act.MakePromise next = play.makePromise();
            long last = play.delivery.state().references()[0];
            play.act(new Act.Resolve(last, new Outcome.Data(value("link", next.promise()))));
            play.act(new Act.Save(play.self(), value("", next.resolver())));
        });
    }

    @Test
    void aCallThroughALongPathPassesManyStalledSteps() {
        long carol = script.vat("carol", 2);
        long pool = lendOften(script.vat("pool", 1), carol);
        stallSteps(make(carol), pool);
        withinBudget(2);

        client.tell(pool, "use");
        script.settle();

        assertThat(script.seen).containsExactly("call");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallFollowsAStepWhosePromiseComesToLeadToItsObjectAfterASearch(boolean stallsFirst) {
        long carol = script.vat("carol", 2);
        long pool = lendOften(script.vat("pool", 1), carol);
        long other = make(carol);
        Act.MakePromise late = client.makePromise();
        Act.MakePromise sooner = client.makePromise();
        script.on(
                "race",
                play -> play.act(new Act.Await(
                        play.delivery.fresh(Names.Kind.RECORD),
                        play.self(),
                        value("step"),
                        play.delivery.message().references(),
                        1,
                        Act.Await.NEVER)));
        client.ask(other, "race", late.promise(), sooner.promise());
        stallSteps(other, pool);
        if (stallsFirst) {
            client.send(new Act.Resolve(sooner.resolver(), Outcome.Data.NOTHING));
        }
        client.tell(pool, "use");
        script.settle();
        assertThat(script.seen).containsExactly("call");

        client.resolve(late, carol);
        script.settle();
        client.tell(pool, "use");
        script.settle();
        assertThat(script.seen).containsExactly("call");

        mend(2);
        assertThat(script.seen).containsExactly("call", "step", "call");
        script.finish();
    }

    @Test
    void allObjectsWhoseCallsFollowedALostPromiseAreWoken() {
        long carol = script.vat("carol", 2);
        long pool = script.vat("pool", 1);
        long[] pools = LongStream.range(0, 70)
                .map(_ -> lendOften(make(pool), make(carol)))
                .toArray();
        Act.MakePromise lost = client.makePromise();
        script.on("wait", play -> play.await(play.argument(0), value("park")));
        client.ask(carol, "wait", lost.promise());
        client.send(new Act.Resolve(lost.resolver(), Errors.outcomeLost()));
        script.settle();
        LongStream.of(pools).forEach(each -> client.tell(each, "use"));
        script.settle();
        assertThat(script.seen).isEmpty();

        mend(2);

        assertThat(script.seen).hasSize(pools.length);
        script.finish();
    }

    @Test
    void manyCallsThatFollowALostOneAreStranded() {

        long carol = script.vat("carol", 2);
        long bob = script.vat("bob", 0);
        script.on(
                "introduce",
                play -> IntStream.range(0, 500).forEach(_ -> {
                    play.tell(play.argument(0), "lost");
                    play.tell(play.argument(1), "meet", play.argument(0));
                }));
        script.on("meet", play -> play.tell(play.argument(0), "late"));
        long ann = script.vat("ann", 1);
        script.rig.network.freeze(1, 2, 1_000_000);
        IntStream.range(0, MANY / 500).forEach(_ -> client.ask(ann, "introduce", carol, bob));
        script.rig.clock.runFor(5000);
        Machine machine = withinBudget(2);
        assertThat(count(machine, Space.PARKED)).isGreaterThanOrEqualTo(MANY);

        machine.use(kernel -> kernel.abandon(1, true));
        script.rig.clock.runFor(60_000);

        assertThat(count(machine, Space.PARKED)).isZero();
        assertThat(script.seen).isEmpty();
    }

    @Test
    void manyCallsThatWereRelayedToALostKernelAreStrandedThoughTheLeaderChanges() {
        strandRelayedCalls();
    }

    @Test
    void relayedCallsAreStrandedInStepsThatAreAsLongAsANodes() {
        relayManyCalls();
        Machine machine = withinBudget(2);

        machine.use(kernel -> kernel.abandon(1, true));
        machine.use(kernel -> kernel.work(4096));
        machine.use(kernel -> kernel.work(4096));
        script.rig.clock.runFor(60_000);

        assertThat(count(machine, Space.PARKED)).isZero();
    }

    @Test
    void aNewLeaderSpreadsManySmallTasksOverSeveralStepsThoughNoTimePasses() {

        long[] vats = IntStream.range(0, 2000)
                .mapToLong(number -> script.vat("vat-" + number, 2))
                .toArray();
        Machine machine = script.rig.machines.get(2);
        machine.crawl();
        Arrays.stream(vats).forEach(vat -> client.tell(vat, "nothing"));
        script.rig.clock.runFor(200);
        machine.crash(10);
        machine.crawlWithin(BUDGET_ROWS);
        script.rig.clock.runFor(20);
        assertThat(count(machine, Space.INBOXES)).isGreaterThan(1500);

        machine.use(kernel -> kernel.work(4096));
        script.settle();

        assertThat(count(machine, Space.INBOXES)).isZero();
    }

    private void relayManyCalls() {
        long carol = script.vat("carol", 2);
        long bob = script.vat("bob", 0);
        client.ask(bob, "keep", carol);
        script.settle();
        script.rig.network.freeze(2, 0, 20_000);
        script.move(carol, 2, 1);
        script.rig.clock.runFor(3000);
        script.rig.network.freeze(2, 1, 1_000_000);
        IntStream.range(0, MANY).forEach(_ -> client.tell(bob, "use"));
        script.rig.clock.runFor(30_000);
    }

    private void strandRelayedCalls() {
        relayManyCalls();
        Machine machine = withinBudget(2);
        assertThat(count(machine, Space.PARKED)).isGreaterThanOrEqualTo(MANY);

        machine.use(kernel -> kernel.abandon(1, true));
        script.rig.clock.runFor(5);
        machine.crash(10);
        script.rig.clock.runFor(60_000);

        assertThat(count(machine, Space.PARKED)).isZero();
        assertThat(count(machine, Space.STRANDED)).isGreaterThanOrEqualTo(MANY);
    }

    @Test
    void manySmallBatchesForALostKernelAreDiscardedInShortSteps() {
        // A small heap would end the step sooner.
        Script script = new Script(Settings.DEFAULT);
        Caller client = script.client;
        long carol = script.vat("carol", 1);
        long bob = script.vat("bob", 2);
        script.on("use", play -> play.tell(play.argument(0), "lost"));
        script.settle();
        script.rig.network.freeze(2, 1, 100_000_000);
        IntStream.range(0, MANY).forEach(_ -> client.ask(bob, "use", carol));
        Machine machine = script.rig.machines.get(2);

        machine.use(kernel -> {
            long frames = kernel.census().unacknowledgedFrames();
            kernel.abandon(1, true);
            // A node gives each step this budget.
            kernel.work(4096);
            assertThat(frames - kernel.census().unacknowledgedFrames()).isBetween(1L, (long) BUDGET_ROWS);
        });
        script.rig.clock.runFor(60_000);

        assertThat(machine.kernel().census().unacknowledgedFrames()).isZero();
    }

    @Test
    void manyWaitsForRoomMoveWithTheirVatAndEndInTheirOrder() {
        long ann = script.vat("ann", 1);
        long sink = script.vat("sink", 0);
        Act.MakePromise queue = waitForRoom(ann);
        Machine source = withinBudget(1);
        // It takes whole packets, which hold many pages.
        Machine target = script.rig.machines.get(2);

        long moved = script.move(ann, 1, 2);
        script.rig.clock.runUntil("some had gone", () -> count(source, Space.CONNECTION_WAITERS) < MANY / 2);
        source.crash(2000);
        client.resolve(queue, sink);
        script.rig.clock.runFor(1000);
        assertThat(count(target, Space.CONNECTION_WAITERS)).isPositive();
        script.rig.clock.runUntil("all had gone", () -> count(source, Space.CONNECTION_WAITERS) == 0);
        // From here on it takes whole packets too.
        source.crawlWithin(Long.MAX_VALUE);
        assertThat(client.await(moved)).isInstanceOf(Outcome.Data.class);
        script.settle();

        assertThat(script.seen)
                .isEqualTo(IntStream.range(0, MANY).mapToObj(i -> "room " + i).toList());
        client.await(script.move(ann, 2, 1));
        script.finish();
    }

    @Test
    void theWaitsForRoomOfAVatThatWasLostInMidMoveGo() {
        long ann = script.vat("ann", 1);
        var _ = waitForRoom(ann);
        Machine source = withinBudget(1);
        Machine target = script.rig.machines.get(2);
        script.move(ann, 1, 2);
        script.rig.clock.runUntil("some had gone", () -> count(source, Space.CONNECTION_WAITERS) < MANY / 2);
        source.crash(1_000_000);
        script.rig.clock.runFor(1000);
        assertThat(count(target, Space.CONNECTION_WAITERS)).isPositive();

        target.use(kernel -> kernel.abandon(1, true));
        script.rig.clock.runFor(60_000);

        assertThat(count(target, Space.CONNECTION_WAITERS) + count(target, Space.CONNECTIONS))
                .isZero();
    }

    @Test
    void aTurnCancelsManyJoins() {
        long ann = script.vat("ann", 1);
        Act.MakePromise queue = client.makePromise();
        List<Long> joins = new ArrayList<>();
        script.on("join", play -> {
            long[] results = LongStream.range(0, 500)
                    .map(_ -> play.call(play.argument(0), value("nothing")))
                    .toArray();
            joins.add(play.delivery.fresh(Names.Kind.RECORD));
            play.act(new Act.Await(joins.getLast(), play.self(), value("all"), results, 500, Act.Await.NEVER));
        });
        script.on("cancel", play -> joins.forEach(id -> play.act(new Act.Cancel(id))));
        IntStream.range(0, MANY / 500).forEach(_ -> client.ask(ann, "join", queue.promise()));
        script.settle();
        withinBudget(1);

        assertThat(client.ask(ann, "cancel")).isInstanceOf(Outcome.Data.class);
    }

    /** The joins' deadlines pass first, so they are cancelled as they wait behind a parked turn. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150, 300, 3000})
    void cancelledJoinsNeverRunAndLeaveNothingThoughTheirVatMoves(int movingMillis) {
        long ann = script.vat("ann", 1);
        long joiner = make(ann);
        Act.MakePromise queue = client.makePromise();
        List<Long> joins = new ArrayList<>();
        script.on("join", play -> {
            long[] results = LongStream.range(0, 500)
                    .map(_ -> play.call(play.argument(0), value("nothing")))
                    .toArray();
            joins.add(play.delivery.fresh(Names.Kind.RECORD));
            long deadlineMillis = play.delivery.timeMillis() + play.number();
            play.act(new Act.Await(joins.getLast(), play.self(), value("all", results), results, 500, deadlineMillis));
        });
        script.on("cancel", play -> joins.forEach(id -> play.act(new Act.Cancel(id))));
        IntStream.range(0, 6)
                .forEach(i -> client.ask(joiner, i % 2 == 0 ? "join 20000" : "join 9000000", queue.promise()));
        client.tell(joiner, "park");
        script.rig.clock.runFor(30_000);

        long moved = script.move(ann, 1, 2);
        script.rig.clock.runFor(movingMillis);
        client.ask(ann, "cancel");
        script.rig.machines.get(1).crash(10);
        client.await(moved);
        client.resolve(queue, ann);
        mend(2);

        assertThat(script.seen).isEmpty();
        client.await(script.move(ann, 2, 1));
        script.finish();
    }

    @Test
    void aCallHasWaitedWhileTheStreamInItGrew() {
        long ann = script.vat("ann", 1);
        long carol = script.vat("carol", 2);
        client.tell(carol, "park");
        script.settle();
        client.ask(ann, "start", carol);
        IntStream.range(0, MANY).forEach(_ -> client.ask(ann, "grow"));
        script.settle();
        withinBudget(2);

        mend(2);

        assertThat(script.seen).containsExactly("stream");
    }

    @ParameterizedTest
    @ValueSource(strings = {"give", "hear"})
    void aVatThatHoldsALongStreamDoesNotReadItAll(String use) {
        long ann = script.vat("ann", 0);
        long carol = script.vat("carol", 1);
        long bob = script.vat("bob", 2);
        script.on("stream", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on(
                "give",
                play -> play.tell(
                        play.argument(0), "keep", play.delivery.state().references()));
        script.on("wrap", play -> play.returns(new Outcome.Data(play.delivery.state())));
        script.on("hear", play -> play.await(play.call(play.argument(0), value("wrap")), value("heard")));
        client.ask(ann, "start", carol);
        script.settle();
        client.ask(carol, "give", bob);
        script.settle();
        script.rig.network.freeze(0, 2, 100_000_000);
        IntStream.range(0, MANY).forEach(_ -> {
            client.ask(ann, "grow");
            script.rig.clock.runFor(5);
        });
        script.rig.clock.runFor(10_000);
        assertThat(script.kernel(1).census().settledPromises()).isGreaterThanOrEqualTo(MANY);

        // A turn may send about 4,500 references with this heap.
        withinBudget(1).crawlWithin(2 * BUDGET_ROWS);
        Outcome outcome = client.ask(carol, use, bob);
        script.rig.clock.runFor(1000);

        assertThat(outcome + " " + script.seen).contains(use.equals("give") ? "TooLarge" : "heard");
    }

    @Test
    void aClientWithManyLabelsComesBack() {
        Caller first = script.caller(1, "worker", true);
        long object = first.export();
        IntStream.range(0, MANY).forEach(label -> first.send(new Act.Publish("label " + label, object)));
        script.settle();
        withinBudget(1);

        Caller second = script.caller(1, "worker", true);
        script.settle();

        assertThat(second.events(Event.Published.class)).hasSize(MANY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"calm", "crash"})
    void callsOnItsManyObjectsWaitForTheirClaimsAndThenComeOnce(String meanwhile) {
        int labels = 10_000;
        long ann = script.vat("caller", 2);
        script.on(
                "keep",
                play -> play.act(new Act.Save(
                        play.self(), value("", play.delivery.message().references()))));
        script.on(
                "call",
                play -> LongStream.of(play.delivery.state().references()).forEach(it -> play.tell(it, "job")));
        Caller first = script.caller(1, "worker", true);
        long[] objects = LongStream.generate(first::export).limit(labels).toArray();
        IntStream.range(0, labels).forEach(i -> first.send(new Act.Publish("label " + i, objects[i])));
        first.ask(script.find(first, "caller"), "keep", Arrays.copyOfRange(objects, labels - 600, labels));
        script.settle();
        withinBudget(1);

        script.rig.clock.after(15, () -> client.tell(ann, "call"));
        if (meanwhile.equals("crash")) {
            script.rig.clock.after(25, () -> script.rig.machines.get(1).crash(10));
        }
        Caller next = script.caller(1, "worker", true);
        script.rig.clock.runFor(5000);
        script.settle();
        assertThat(next.events(Event.Published.class)).hasSize(labels).doesNotHaveDuplicates();
        assertThat(next.events(Event.Deliver.class)).isEmpty();

        for (Event.Published each : next.events(Event.Published.class)) {
            next.send(new Act.Publish(each.label(), each.object()));
        }
        script.settle();
        assertThat(next.events(Event.Deliver.class).stream()
                        .map(Event.Deliver::object)
                        .toList())
                .hasSize(600)
                .doesNotHaveDuplicates();
    }

    /** Fills a vat's connection behind the promise that this returns, and has many steps wait for room. */
    private Act.MakePromise waitForRoom(long vat) {
        Act.MakePromise queue = client.makePromise();
        script.on("fill", play -> play.act(new Act.Send(play.argument(0), padded("nothing", 100_000), Names.NONE)));
        script.on(
                "wait",
                play -> IntStream.range(play.number(), play.number() + 500).forEach(i -> {
                    long room = play.delivery.fresh(Names.Kind.PROMISE);
                    play.act(new Act.AwaitRoom(play.argument(0), room));
                    play.await(room, value("room " + i));
                }));
        IntStream.range(0, 15).forEach(_ -> client.ask(vat, "fill", queue.promise()));
        IntStream.range(0, MANY / 500).forEach(lot -> client.ask(vat, "wait " + lot * 500, queue.promise()));
        script.settle();
        assertThat(script.seen).isEmpty();
        return queue;
    }

    /** Parks an object, and has many of its steps become ready behind that. */
    private void stallSteps(long object, long callee) {
        Act.MakePromise queue = client.makePromise();
        script.on(
                "ask",
                play -> IntStream.range(0, 500)
                        .forEach(_ -> play.await(play.call(play.argument(0), value("nothing")), value("nothing"))));
        IntStream.range(0, MANY / 500).forEach(_ -> client.ask(object, "ask", queue.promise()));
        client.tell(object, "park");
        script.settle();
        client.resolve(queue, callee);
        script.settle();
        assertThat(script.kernel(2).census().stalledTurns()).isGreaterThan(MANY);
    }

    /** Leaves a pool with a promise for an object, whose path is so long that it has been pruned. Returns the pool. */
    private long lendOften(long pool, long object) {
        Act.MakePromise first = client.makePromise();
        client.tell(pool, "keep", first.promise());
        client.resolve(first, object);
        IntStream.range(0, 100).forEach(_ -> client.ask(pool, "round"));
        return pool;
    }

    private long make(long vat) {
        return client.ask(vat, "child").references()[0];
    }

    private void mend(int id) {
        script.on("park", _ -> {});
        script.rig
                .machines
                .get(id)
                .use(kernel -> kernel.retry(kernel.parkedTurns().getFirst().id()));
        script.settle();
    }

    private Machine withinBudget(int id) {
        Machine machine = script.rig.machines.get(id);
        machine.crash(10);
        machine.crawlWithin(BUDGET_ROWS);
        script.rig.clock.runFor(1000);
        return machine;
    }
}
