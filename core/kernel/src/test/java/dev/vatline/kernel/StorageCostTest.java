package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How much a kernel writes and reads, with no cache to hide it. */
class StorageCostTest {
    private static final int LARGE_BYTES = 100_000;
    private static final int ROWS = 250;

    private final Script script = new Script(new Settings(0, 100, 900, 600_000, 600_000, 600_000));
    private final long ann = script.vat("ann", 1);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aLargeCallAndItsAnswerAreWrittenOnceEachInTheCallersKernel() {
        Outcome answer = new Outcome.Data(padded("answer", LARGE_BYTES));
        script.on("echo", play -> play.returns(answer));

        assertThat(script.client.await(script.client.call(ann, padded("echo", LARGE_BYTES))))
                .isEqualTo(answer);
        script.settle();

        assertThat(rowsOf(0).writtenBytes() / LARGE_BYTES).isEqualTo(2);
    }

    @Test
    void plainRowsArePutAndRemovedUnread() {
        long before = rowsOf(1).reads();
        putAll(value("plain"));
        putAll(null);

        assertThat(rowsOf(1).reads() - before).isLessThan(ROWS / 2);
        List<Object> left = new ArrayList<>();
        Space.OBJECT_ROWS.forEach(rowsOf(1), (key, _) -> left.add(key.major()));
        assertThat(left).doesNotContain(ann);
    }

    @Test
    void anObjectThatRemovesRowsTellsTheStoreWhichAreNew() {
        putAll(null);
        long before = rowsOf(1).inserts();
        putAll(value("plain"));

        assertThat(rowsOf(1).inserts() - before).isGreaterThanOrEqualTo(ROWS);
    }

    @Test
    void distantTimersAreCancelledWithOneReadEach() {
        List<Long> timers = new ArrayList<>();
        script.on(
                "set",
                play -> IntStream.range(0, ROWS).forEach(_ -> {
                    timers.add(play.delivery.fresh(Names.Kind.RECORD));
                    play.act(new Act.Await(
                            timers.getLast(),
                            ann,
                            value("ring"),
                            new long[0],
                            1,
                            play.delivery.timeMillis() + 3_600_000));
                }));
        script.on("cancel", play -> timers.forEach(timer -> play.act(new Act.Cancel(timer))));
        script.client.ask(ann, "set");
        script.settle();
        long before = rowsOf(1).reads();
        script.client.ask(ann, "cancel");
        script.settle();

        assertThat(rowsOf(1).reads() - before).isBetween((long) ROWS, ROWS * 3L / 2);
        assertThat(script.rig.total(Census::continuations)).isZero();
    }

    @Test
    void aRemovedRowLetsGoOfWhatItMentioned() {
        long objects = script.rig.total(Census::objects);
        script.on("keep", play -> play.act(new Act.Put(ann, new byte[] {0}, value("", play.makeObject()))));
        script.on("plain", play -> play.act(new Act.Put(ann, new byte[] {1}, value(""))));
        script.client.ask(ann, "keep");
        script.client.ask(ann, "plain");
        script.settle();
        assertThat(script.rig.total(Census::objects)).isEqualTo(objects + 1);

        putAll(null);
        assertThat(script.rig.total(Census::objects)).isEqualTo(objects);
    }

    private void putAll(Value row) {
        script.on(
                "put",
                play -> IntStream.range(0, ROWS)
                        .forEach(key -> play.act(new Act.Put(ann, new byte[] {(byte) key}, row))));
        script.client.ask(ann, "put");
        script.settle();
    }

    private MemoryRows rowsOf(int kernel) {
        return script.rig.machines.get(kernel).rows;
    }
}
