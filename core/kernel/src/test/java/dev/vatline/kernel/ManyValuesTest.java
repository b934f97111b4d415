package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small turns that stand for many saved values. No batch may read or write them all. */
class ManyValuesTest {
    private static final int TOTAL_BYTES = 40 << 20;
    private static final long MOST_BATCH_BYTES = TOTAL_BYTES / 3;
    private static final long[] NONE = {};

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(64 << 20, 80 << 20, 1L << 34, 64 << 10, 1_000_000)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long archive = script.vat("archive", 2);
    private long largestBatchBytes;
    private int taken;

    ManyValuesTest() {
        script.on("page", play -> play.returns(new Outcome.Data(padded("text", play.number()))));
        script.on("fetch", play -> {
            long[] pages = LongStream.range(0, TOTAL_BYTES / play.number())
                    .map(_ -> play.call(play.argument(0), value("page " + play.number())))
                    .toArray();
            play.act(new Act.Save(play.self(), value("", pages)));
        });
        script.on(
                "one",
                play -> play.act(new Act.Save(
                        play.self(), value("", play.call(play.argument(0), value("page " + play.number()))))));
        script.on("count", play -> {
            long[] pages = play.delivery.state().references();
            play.act(new Act.Await(
                    play.delivery.fresh(Names.Kind.RECORD),
                    play.self(),
                    value("counted"),
                    pages,
                    pages.length,
                    Act.Await.NEVER));
        });
        script.on("broadcast", play -> {
            for (int i = 0; i < play.number(); i++) {
                play.tell(play.argument(0), "take", play.delivery.state().references()[0]);
            }
        });
        script.on("take", play -> {
            Value page = ((Outcome.Data) play.delivery.outcome(play.argument(0))).value();
            assertThat(Arrays.equals(
                            page.bytes(), padded("text", page.sizeBytes()).bytes()))
                    .isTrue();
            taken++;
        });
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {8 << 10, 100 << 10, 1 << 20})
    void aStepWaitsForResultsAndDropsThemWithoutReadingAny(int pageBytes) {
        script.on("drop", play -> play.act(new Act.Save(play.self(), value(""))));
        client.ask(ann, "fetch " + pageBytes, archive);
        script.settle();

        measure(client.call(ann, value("count")));
        measure(client.call(ann, value("drop")));

        assertThat(script.seen).containsExactly("counted");
        assertThat(largestBatchBytes).isLessThan(MOST_BATCH_BYTES);
    }

    @Test
    void resultsThatHaveMovedWithTheirVatAreNotReadEither() {
        script.on(
                "show",
                play -> play.tell(
                        play.argument(0), "take", play.delivery.state().references()[0]));
        client.ask(ann, "fetch " + (1 << 20), archive);
        script.settle();

        measure(script.move(ann, 1, 0));
        measure(client.call(ann, value("count")));
        client.ask(ann, "show", archive);
        client.await(script.move(ann, 0, 1));
        script.settle();

        assertThat(taken).isEqualTo(1);
        assertThat(largestBatchBytes).isLessThan(MOST_BATCH_BYTES);
    }

    @Test
    void aMoveFailsIfOneTurnTouchesMoreThanCanBeCopiedAtOnce() {
        script.on("more", play -> {
            LongStream pages =
                    LongStream.range(0, 40).map(_ -> play.call(play.argument(0), value("page " + (1 << 20))));
            play.act(new Act.Save(
                    play.self(),
                    value(
                            "",
                            LongStream.concat(
                                            Arrays.stream(play.delivery.state().references()), pages)
                                    .toArray())));
        });
        client.ask(ann, "more", archive);
        client.ask(ann, "more", archive);
        script.settle();
        long move = script.move(ann, 1, 0);
        script.rig.clock.runFor(500);

        measure(client.call(ann, value("count")));

        assertThat(errorOf(client.await(move))).isEqualTo("MoveFailed");
        assertThat(script.seen).containsExactly("counted");
        assertThat(largestBatchBytes).isLessThan(MOST_BATCH_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {8 << 10, 100 << 10})
    void aTurnCancelsTimersWithoutReadingTheirMessages(int letterBytes) {
        List<Long> timers = new ArrayList<>();
        script.on("remind", play -> {
            for (int i = 0; i < 20; i++) {
                timers.add(remind(play, padded("due", letterBytes)));
            }
        });
        script.on("cancel", play -> timers.forEach(id -> play.act(new Act.Cancel(id))));
        while (timers.size() < TOTAL_BYTES / letterBytes) {
            client.ask(ann, "remind");
        }

        measure(client.call(ann, value("cancel")));

        assertThat(script.kernel(1).census().continuations()).isZero();
        assertThat(largestBatchBytes).isLessThan(MOST_BATCH_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneResultIsPassedInManyCallsWithoutACopyForEach(int kernel) {
        int pageBytes = 12 << 10;
        long reader = script.vat("reader", kernel);
        client.ask(ann, "one " + pageBytes, archive);
        script.settle();

        measure(client.call(ann, value("broadcast " + 5000, reader)));
        script.settle();

        assertThat(taken).isEqualTo(5000);
        assertThat(largestBatchBytes).isLessThan(5000L * pageBytes / 3);
    }

    @Test
    void settledPromisesCountAgainstATurnsLimit() {
        script.on("all", play -> {
            for (int i = 0; i <= Limits.TURN_BYTES / Limits.SHARED_BYTES / 400; i++) {
                play.tell(play.argument(0), "take", play.delivery.state().references());
            }
        });
        client.ask(ann, "fetch " + TOTAL_BYTES / 400, archive);
        script.settle();

        assertThat(errorOf(client.ask(ann, "all", archive))).isEqualTo("TooLarge");
        assertThat(taken).isZero();
    }

    @Test
    void settledPromisesCountAgainstTheHardCap() {
        Act.MakePromise dam = client.makePromise();
        client.ask(ann, "one " + (1 << 20), archive);
        script.settle();

        client.ask(ann, "broadcast 100", dam.promise());

        assertThat(script.kernel(1).backlogs(1).getFirst().isCut()).isTrue();
        client.resolve(dam, archive);
        script.settle();
        assertThat(taken).isEqualTo(80);
    }

    private static long remind(Play play, Value letter) {
        long id = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(id, play.self(), letter, NONE, 1, play.delivery.timeMillis() + 86_400_000));
        return id;
    }

    /** Waits for a result, and notes the most that the kernels read and write in one go. */
    private void measure(long result) {
        long[] before = {touchedBytes()};
        script.rig.clock.runUntil("the result came", () -> {
            largestBatchBytes = Math.max(largestBatchBytes, touchedBytes() - before[0]);
            before[0] = touchedBytes();
            return client.isTold(result);
        });
    }

    private long touchedBytes() {
        return script.rig.machines.stream()
                .mapToLong(machine -> machine.rows.readBytes() + machine.rows.writtenBytes())
                .sum();
    }
}
