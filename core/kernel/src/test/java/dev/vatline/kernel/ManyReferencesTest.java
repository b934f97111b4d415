package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Leftovers;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Registry;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row that a batch touches takes a few hundred bytes of heap until the batch ends, and a vat can hold millions of references. */
class ManyReferencesTest {
    private static final int REFERENCES = 20_000;
    private static final int ROWS = 200;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final MemoryRows rows = script.rig.machines.get(1).rows;

    ManyReferencesTest() {
        script.on("gatherFields", play -> play.act(new Act.Save(play.self(), value("", objects(play, REFERENCES)))));
        script.on("dropFields", play -> play.act(new Act.Save(play.self(), value(""))));
        script.on(
                "gatherRows",
                play -> IntStream.range(0, ROWS)
                        .forEach(row -> play.act(
                                new Act.Put(play.self(), key(row), value("", objects(play, REFERENCES / ROWS))))));
        script.on(
                "dropRows",
                play -> IntStream.range(0, ROWS).forEach(row -> play.act(new Act.Put(play.self(), key(row), null))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Fields", "Rows"})
    void aTurnThatDropsManyReferencesWritesFewRowsAtOnce(String holder) {
        long objectsBefore = objects();
        gather(holder);
        client.tell(ann, "drop" + holder);

        assertThat(mostAtOnce(rows::writes, objectsBefore)).isLessThan(REFERENCES / 2);
        script.finish();
    }

    @Test
    void aVatThatEndsWritesFewRowsAtOnce() {
        long objectsBefore = objects();
        gather("Fields");
        client.call(Names.host(1), Registry.end("ann"));

        assertThat(mostAtOnce(rows::writes, objectsBefore)).isLessThan(REFERENCES / 2);
    }

    @Test
    void whatWasPutOffOutlastsACrash() {
        long objectsBefore = objects();
        gather("Fields");
        client.tell(ann, "dropFields");
        script.rig.clock.runUntil("some was put off", () -> settledPromises() > 5);
        script.rig.machines.get(1).crash(100);
        script.settle();

        assertThat(objects()).isEqualTo(objectsBefore);
        script.finish();
    }

    /** Bob's entry for the account lingers, since his call on it follows one from a kernel that is cut off. */
    @Test
    void whatWasPutOffDoesNotWaitBehindAnEntryWhoseCallIsStuck() {
        long account = script.vat("account", 1);
        long bob = script.vat("bob", 1);
        long messenger = script.vat("messenger", 0);
        long absent = script.vat("absent", 2);
        script.on("introduce", play -> {
            play.tell(play.argument(0), "open");
            play.tell(play.argument(1), "pass", play.argument(0), play.argument(2));
        });
        script.on("pass", play -> play.tell(play.argument(1), "use", play.argument(0)));
        script.on("use", play -> play.tell(play.argument(0), "deposit"));
        script.settle();
        long objectsBefore = objects();
        gather("Fields");
        script.rig.network.freeze(2, 1, 120_000);
        client.tell(absent, "introduce", account, messenger, bob);
        script.rig.clock.runFor(5000);
        client.tell(ann, "dropFields");
        script.rig.clock.runFor(5000);

        assertThat(script.seen).isEmpty();
        assertThat(objects()).isEqualTo(objectsBefore);
        script.rig.clock.runFor(120_000);
        assertThat(script.seen).containsExactly("open", "deposit");
        script.finish();
    }

    @Test
    void whatWasPutOffMovesWithItsVat() {
        long objectsBefore = objects();
        gather("Fields");
        long settledBefore = script.rig.total(Census::settledPromises) + 1;
        long moved = script.move(ann, 1, 2);
        script.rig.clock.runUntil(
                "the copy was nearly whole", () -> script.kernel(2).census().objectHandles() > REFERENCES - 100);
        client.tell(ann, "dropFields");
        client.await(moved);
        script.settle();

        assertThat(objects()).isEqualTo(objectsBefore);
        assertThat(script.rig.total(Census::settledPromises)).isEqualTo(settledBefore);
        Leftovers.recount(script.rig);
    }

    @Test
    void savingFieldsAgainFetchesOnlyTheNewReferences() {
        script.on("add", play -> {
            long[] held = Objects.requireNonNull(play.delivery.state()).references();
            long[] more = LongStream.concat(Arrays.stream(held), LongStream.of(play.makeObject()))
                    .toArray();
            play.act(new Act.Save(play.self(), value("", more)));
        });
        gather("Fields");
        script.rig.machines.get(1).crash(100);
        script.settle();
        long readsBefore = rows.reads();
        long objectsBefore = objects();
        client.ask(ann, "add");

        assertThat(rows.reads() - readsBefore).isLessThan(REFERENCES / 100);
        assertThat(objects()).isEqualTo(objectsBefore + 1);
    }

    @Test
    void aValueThatContainsItselfIsWholeIfItComesAgainMeanwhile() {
        Act.MakePromise made = client.makePromise();
        Outcome whole = new Outcome.Data(value("loop", made.promise()));
        List<String> seen = new ArrayList<>();
        script.on("keep", play -> {
            long[] held = objects(play, 3000);
            held[0] = play.argument(0);
            play.act(new Act.Save(play.self(), value("", held)));
        });
        script.on("look", play -> {
            Outcome outcome = play.delivery.outcome(play.argument(0));
            seen.add(outcome instanceof Outcome.Data data ? Wording.text(data.value()) : "no data");
        });
        client.send(new Act.Resolve(made.resolver(), whole));
        client.await(made.promise());
        client.ask(ann, "keep", made.promise());
        script.settle();
        client.tell(ann, "dropFields");
        client.tell(ann, "look", made.promise());
        script.settle();

        assertThat(seen).containsExactly("loop");
        script.finish();
    }

    private void gather(String holder) {
        client.ask(ann, "gather" + holder);
        script.settle();
    }

    private long mostAtOnce(LongSupplier count, long objectsLeft) {
        long[] before = {count.getAsLong()};
        long[] most = {0};
        script.rig.clock.runUntil("the objects were collected", () -> {
            most[0] = Math.max(most[0], count.getAsLong() - before[0]);
            before[0] = count.getAsLong();
            return objects() <= objectsLeft;
        });
        return most[0];
    }

    private long objects() {
        return script.rig.total(Census::objects);
    }

    private long settledPromises() {
        return script.kernel(1).census().settledPromises();
    }

    private static long[] objects(Play play, int count) {
        return LongStream.range(0, count).map(_ -> play.makeObject()).toArray();
    }

    private static byte[] key(int row) {
        return new byte[] {(byte) row};
    }
}
