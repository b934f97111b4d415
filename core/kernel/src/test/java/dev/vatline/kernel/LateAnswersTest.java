package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A result that settles after it was passed counts against the connection of the call that waits with it. */
class LateAnswersTest {
    private static final int HARD_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 100_000;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(HARD_BYTES / 2, HARD_BYTES, 1L << 34, 64 << 10, 1_000_000)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private final Act.MakePromise dam = client.makePromise();

    LateAnswersTest() {
        script.on("page", play -> play.returns(new Outcome.Data(padded("text", PAGE_BYTES))));
        script.on("wrap", play -> play.returns(new Outcome.Data(value("", play.call(play.self(), value("page"))))));
        script.on("pass", play -> play.tell(play.argument(0), "take", play.call(play.argument(1), value("page"))));
        script.on("nest", play -> play.tell(play.argument(0), "take", play.call(play.argument(1), value("wrap"))));
        script.on("give", play -> play.tell(play.argument(0), "take", play.argument(1)));
        script.on("dam", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(play.self(), value("", made.resolver())));
            play.returns(new Outcome.Data(value("", made.promise())));
        });
        script.on(
                "open",
                play -> play.act(new Act.Resolve(
                        play.delivery.state().references()[0], new Outcome.Reference(play.argument(0)))));
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass", "nest"})
    void aProducerIsCutAtTheHardCap(String method) {
        for (int round = 0; round < 50; round++) {
            client.ask(ann, method, dam.promise(), bob);
        }
        script.settle();

        assertThat(storedBytes(0)).isLessThan(2L * HARD_BYTES);
        assertThat(backlogs()).singleElement().returns(true, Backlog::isCut);
        assertDrains(undeliveredBytes() / PAGE_BYTES);
    }

    @Test
    void aClientIsChargedToo() {
        client.tell(dam.promise(), "take", client.call(bob, value("page")));
        script.settle();

        assertCountedAndDrains(1);
    }

    /** The call leaves before, during or after the round trip in which its source counts the answer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60, 100, 140, 180, 1_000})
    void theCountFollowsACallToItsNextPlace(int millis) {
        long first = client.ask(bob, "dam").references()[0];
        client.ask(ann, "pass", first, script.vat("carol", 0));
        script.rig.clock.runFor(millis);
        client.ask(bob, "open", dam.promise());
        script.settle();

        assertCountedAndDrains(1);
    }

    @Test
    void anAnswerIsChargedToASenderThatHasMoved() {
        Act.MakePromise page = client.makePromise();
        client.ask(ann, "give", dam.promise(), page.promise());
        client.await(script.move(ann, 1, 2));
        client.resolve(page, client.call(bob, value("page")));
        script.settle();

        assertCountedAndDrains(1);
        client.await(script.move(ann, 2, 1));
    }

    @Test
    void nothingIsChargedToASenderThatHasEnded() {
        Act.MakePromise page = client.makePromise();
        client.ask(ann, "give", dam.promise(), page.promise());
        script.end("ann");
        script.settle();
        client.resolve(page, client.call(bob, value("page")));
        script.settle();

        assertThat(backlogs()).isEmpty();
        assertDrains(1);
    }

    @Test
    void theCountOutlastsCrashes() {
        client.ask(ann, "pass", dam.promise(), bob);
        for (int crash = 0; crash < 6; crash++) {
            script.rig.machines.get(crash % 2).crash(10);
            script.rig.clock.runFor(50);
        }
        script.settle();

        assertCountedAndDrains(1);
    }

    @Test
    void aProducerOfSmallAnswersIsCutAtTheHardCap() {
        int lines = 100;
        int lineBytes = 450;
        script.on("line", play -> play.returns(new Outcome.Data(padded("text", lineBytes))));
        script.on(
                "lines",
                play -> play.tell(
                        play.argument(0),
                        "take",
                        LongStream.range(0, lines)
                                .map(_ -> play.call(play.argument(1), value("line")))
                                .toArray()));
        for (int round = 0; round < 80; round++) {
            client.ask(ann, "lines", dam.promise(), bob);
        }
        script.settle();

        client.resolve(dam, bob);
        script.settle();

        assertThat(script.seen.size() * lines * lineBytes)
                .as("the bytes of answers that were held")
                .isLessThan(2 * HARD_BYTES);
    }

    @Test
    @ExpectedToFail(value = "a cut refuses only new sends", withExceptions = AssertionError.class)
    void callsThatWereSentBeforeTheirAnswersCameStayWithinTheHardCap() {
        Act.MakePromise author = client.makePromise();
        for (int round = 0; round < 50; round++) {
            client.ask(ann, "pass", dam.promise(), author.promise());
        }
        client.resolve(author, bob);
        script.settle();
        long heldBytes = undeliveredBytes();
        client.resolve(dam, bob);

        assertThat(heldBytes).isLessThan(2L * HARD_BYTES);
    }

    private void assertCountedAndDrains(int calls) {
        assertThat(undeliveredBytes()).isBetween((long) calls * PAGE_BYTES, calls * (PAGE_BYTES + 1_000L));
        assertDrains(calls);
    }

    private void assertDrains(long calls) {
        client.resolve(dam, bob);
        script.settle();
        assertThat(script.seen).containsOnly("take").hasSize((int) calls);
        assertThat(backlogs()).isEmpty();
    }

    private long undeliveredBytes() {
        return backlogs().stream().mapToLong(Backlog::undeliveredBytes).sum();
    }

    private List<Backlog> backlogs() {
        return IntStream.range(0, 3)
                .boxed()
                .flatMap(id -> script.kernel(id).backlogs(100).stream())
                .toList();
    }

    private long storedBytes(int kernel) {
        return script.rig.machines.get(kernel).rows.all().stream()
                .mapToLong(row -> row.value().length)
                .sum();
    }
}
