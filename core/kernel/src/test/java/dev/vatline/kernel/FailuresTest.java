package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Failures that nobody is waiting for. */
class FailuresTest {
    private static final Outcome.Failure OOPS =
            new Outcome.Failure(Outcome.Certainty.THREW, "Oops", "x".repeat(5000), "ann");

    private final Script script = new Script();
    private final long ann = script.vat("ann", 0);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aFailedTurnIsListedAndCanBeRetriedWithItsReferences() {
        script.on("work", play -> play.returns(OOPS));
        script.on("start", play -> play.tell(play.self(), "work", play.makeObject()));
        script.client.tell(ann, "start");
        script.settle();
        Unobserved failure = script.kernel(0).failures().getFirst();
        assertThat(failure.vatName()).isEqualTo("ann");
        assertThat(failure.object()).isEqualTo(ann);
        assertThat(failure.failure().message()).hasSizeLessThan(2100).endsWith("...");

        script.on("work", play -> play.tell(play.argument(0), "continuation " + play.delivery.isContinuation()));
        script.rig.machines.getFirst().use(kernel -> {
            assertThat(kernel.retry(failure.id())).isTrue();
            assertThat(kernel.retry(failure.id())).isFalse();
            assertThat(kernel.dismiss(failure.id())).isFalse();
        });
        script.settle();
        assertThat(script.seen).containsExactly("continuation false");
    }

    @Test
    void aFailedContinuationIsListedAndAnObservedFailureIsNot() {
        script.on("work", play -> play.returns(OOPS));
        script.on("start", play -> play.await(play.self(), value("work")));
        assertThat(script.client.ask(ann, "work")).isEqualTo(OOPS);
        script.client.tell(ann, "start");
        script.settle();
        assertThat(script.kernel(0).failures()).hasSize(1);

        script.on("work", play -> play.tell(play.self(), "continuation " + play.delivery.isContinuation()));
        script.rig
                .machines
                .getFirst()
                .use(kernel -> kernel.retry(kernel.failures().getFirst().id()));
        script.settle();
        assertThat(script.seen).containsExactly("continuation true");
    }

    @Test
    void aOneWayCallThatReachesNoObjectIsListedAndCannotBeRetried() {
        script.end("ann");
        script.client.tell(ann, "hello");
        script.settle();
        Unobserved failure = script.kernel(0).failures().getFirst();
        assertThat(failure.failure().type()).isEqualTo("VatEnded");
        assertThat(script.kernel(0).retry(failure.id())).isFalse();
    }

    @Test
    void everyFailureStaysThroughACrashAndRetriesKeepTheirOrder() {
        script.on(
                "work",
                play -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "Oops", "" + play.number(), "ann")));
        numbered("work", 1500).forEach(text -> script.client.tell(ann, text));
        script.settle();
        script.rig.machines.getFirst().crash(10);
        script.settle();
        List<Unobserved> failures = script.kernel(0).failures();
        assertThat(failures).hasSize(1500);

        script.on("work", play -> script.seen.add("work " + play.number()));
        script.rig.machines.getFirst().use(kernel -> failures.forEach(failure -> kernel.retry(failure.id())));
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("work", 1500));
    }
}
