package dev.vatline.kernel;

import static dev.vatline.kernel.LongStepsTest.count;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait for a cut follows its reference to whichever kernel that leads to. */
class CutWaitsTest {
    private static final int MANY = 2000;

    private final Script script = new Script(
            Settings.DEFAULT.withChunkBytes(16 << 10).with(new Caps(10_000, 50_000, 1_000_000, 1_000_000, 100)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long sink = script.vat("sink", 2);
    private final long leaves = script.vat("leaves", 2);

    CutWaitsTest() {
        script.on("watch", play -> {
            play.act(new Act.Save(play.self(), value("", play.argument(0))));
            play.act(new Act.AwaitCut(
                    play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0)));
        });
        script.on("flood", play -> {
            long target = play.delivery.message().references().length > 0
                    ? play.argument(0)
                    : play.delivery.state().references()[0];
            for (int i = 0; i < play.number(); i++) {
                play.act(new Act.Send(target, padded("m", 1000), Names.NONE));
            }
        });
        script.on("m", _ -> {});
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aWaitForACutRunsForAReferenceThatWasAPromise() {
        watchPromiseForSink();

        client.ask(ann, "flood 60");

        assertSeen("cut");
    }

    @Test
    void anOperatorFindsAWaitThatTheSecondReleaseSavedAndRunsItOnce() {
        client.ask(ann, "watch", sink);
        script.settle();
        Machine machine = script.rig.machines.get(1);
        machine.crash(10);
        Space.CONTINUATIONS.forEach(machine.rows.copy(), (key, in) -> {
            var out = new Encoder().name(in.name());
            // The message takes the reference over, so that its count stays right.
            Value.read(in).withReferences(in.names()).write(out);
            out.names(new long[0]);
            while (in.remaining() > 0) {
                out.tag(in.tag());
            }
            machine.rows.put(Key.toBytes(Space.CONTINUATIONS, key.major(), key.minor()), out.finish());
        });
        script.rig.clock.runFor(1000);
        client.ask(ann, "watch", leaves);
        List<Fact.Continuing> waits = new ArrayList<>();
        machine.use(kernel -> kernel.examine(Query.of(Range.all(Space.CONTINUATIONS)))
                .facts()
                .forEach(fact -> waits.add((Fact.Continuing) fact)));
        assertThat(waits)
                .extracting(Fact.Continuing::vatOfOldCutWait)
                .map(Optional::isPresent)
                .containsExactly(true, false);
        long vat = waits.getFirst().vatOfOldCutWait().orElseThrow();

        List<Boolean> areRun = new ArrayList<>();
        for (Fact.Continuing wait : List.of(waits.getFirst(), waits.getFirst(), waits.getLast())) {
            machine.use(kernel ->
                    areRun.add(kernel.breakPromise(new Breakage(Space.CONTINUATIONS, vat, wait.id(), wait.id(), ""))));
        }

        assertThat(areRun).containsExactly(true, true, false);
        assertSeen("cut");
        client.ask(ann, "flood 60", leaves);
        assertSeen("cut", "cut");
    }

    @Test
    void aWaitForACutRunsAfterItsObjectHasMoved() {
        client.ask(ann, "watch", sink);
        client.await(script.move(sink, 2, 0));
        client.ask(ann, "flood 1");
        script.settle();

        client.ask(ann, "flood 60");
        client.await(script.move(sink, 0, 2));

        assertSeen("cut");
    }

    @Test
    void aWaitForACutDoesNotRunForTheConnectionThatItsReferenceHasLeft() {
        watchPromiseForSink();

        client.ask(ann, "flood 60", script.vat("other", 0));

        assertSeen();
    }

    @Test
    void aWaitForACutRunsIfItsReferenceComesToAConnectionThatIsCutAlready() {
        Act.MakePromise promised = client.makePromise();
        client.ask(ann, "watch", promised.promise());
        script.rig.network.freeze(1, 2, 10_000);
        client.ask(ann, "flood 60", sink);
        client.resolve(promised, sink);
        script.rig.clock.runFor(1000);

        client.ask(ann, "flood 1");
        script.rig.clock.runFor(1000);

        assertThat(script.seen).containsExactly("cut");
    }

    /** The connection drains long before the last of the waits has been looked at. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofManyWaitsExactlyThoseForTheCutConnectionRun(boolean crashes) {
        awaitManyWhoseConnectionsChange();
        Machine machine = script.rig.machines.get(1);
        machine.crawl();

        client.tell(ann, "flood 60", sink);
        script.rig.clock.runUntil("the sweep was saved", () -> count(machine, Space.CUT_SWEEPS) == 1);
        if (crashes) {
            machine.crash(10);
        }

        assertOnlyThoseThatCameRun();
    }

    @Test
    void aVatThatMovesWhileItLooksAtItsWaitsGoesOnAtItsTarget() {
        awaitManyWhoseConnectionsChange();
        Machine target = script.rig.machines.get(0);
        List.of(target, script.rig.machines.get(1)).forEach(Machine::crawl);
        script.move(ann, 1, 0);
        script.rig.clock.runUntil("most were copied", () -> count(target, Space.CONTINUATIONS) > 2 * MANY - 400);

        // The flood arrives just ahead of the last page's receipt, at which the vat stops.
        script.rig.network.freeze(0, 1, 5000);
        client.tell(ann, "flood 60", sink);
        script.rig.clock.runFor(30);
        script.rig.network.freeze(0, 1, 5000);
        script.rig.clock.runUntil("the sweep had moved", () -> count(target, Space.CUT_SWEEPS) == 1);

        assertOnlyThoseThatCameRun();
        client.await(script.move(ann, 0, 1));
    }

    private void assertOnlyThoseThatCameRun() {
        script.rig.clock.runUntil("all were told", () -> script.seen.size() >= MANY);
        script.settle();
        assertThat(script.seen).hasSize(MANY).containsOnly("came");
        client.await(script.move(leaves, 0, 2));
    }

    /** Half are for a reference that comes to the sink's kernel, and half for one that leaves it. */
    private void awaitManyWhoseConnectionsChange() {
        for (String word : List.of("came", "left")) {
            script.on(
                    "await-" + word,
                    play -> IntStream.range(0, MANY)
                            .forEach(_ -> play.act(new Act.AwaitCut(
                                    play.delivery.fresh(Names.Kind.RECORD),
                                    play.self(),
                                    value(word),
                                    play.argument(0)))));
        }
        Act.MakePromise comes = client.makePromise();
        client.ask(ann, "await-came", comes.promise());
        client.ask(ann, "await-left", leaves);
        client.resolve(comes, script.vat("neighbour", 2));
        client.await(script.move(leaves, 2, 0));
        client.ask(ann, "flood 1", leaves);
        script.settle();
    }

    private void watchPromiseForSink() {
        Act.MakePromise promised = client.makePromise();
        client.ask(ann, "watch", promised.promise());
        client.resolve(promised, sink);
        script.settle();
    }

    private void assertSeen(String... words) {
        script.settle();
        assertThat(script.seen).containsExactly(words);
    }
}
