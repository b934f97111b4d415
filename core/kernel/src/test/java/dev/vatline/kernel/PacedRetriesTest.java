package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that is let go all at once is slowed like any other, and not cut. */
class PacedRetriesTest {
    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(10_000, 100_000, Long.MAX_VALUE, 20_000, 1000)));
    private boolean isMended;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogThatSendsMuchLosesNothing(boolean isParked) {
        long ann = script.vat("ann", 0);
        long sink = script.vat("sink", 1);
        script.on("work", play -> {
            if (isMended) {
                play.tell(play.argument(0), "work" + play.number() + " ".repeat(2000));
            } else if (isParked) {
                play.parks();
            } else {
                play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "Oops", "", ""));
            }
        });
        List<String> work = numbered("work", 300);
        work.forEach(text -> script.client.tell(ann, text, sink));
        script.rig.clock.runFor(60_000);

        isMended = true;
        script.rig.machines.getFirst().use(kernel -> {
            kernel.parkedTurns().forEach(turn -> kernel.retry(turn.id()));
            kernel.failures().forEach(failure -> kernel.retry(failure.id()));
        });
        script.rig.clock.runFor(120_000);
        assertThat(script.seen)
                .isEqualTo(work.stream().map(text -> text.replace(" ", "")).toList());
        script.finish();
    }
}
