package dev.vatline.oracle;

import static dev.vatline.oracle.Histories.BOB;
import static dev.vatline.oracle.Histories.P;
import static dev.vatline.oracle.Histories.Q;
import static dev.vatline.oracle.Histories.called;
import static dev.vatline.oracle.Histories.got;
import static dev.vatline.oracle.Histories.sent;
import static dev.vatline.oracle.Histories.turn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Result.Certainty;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A backup is restored at 100 ms. Ann later calls a promise whose resolver nobody uses. */
class DroppedResolversTest {
    private static final Ref RESOLVER = new Ref(Ref.Kind.RESOLVER, "r");
    private static final String CAUSE = "it was let go";

    @Test
    void theCallHasNotRunIfThePromiseBrokeBeforeTheBackup() {
        Event look = new Event.Told(P, new Result.Failure(Certainty.UNKNOWN, CAUSE));

        assertThat(allowed(made(10), at(20, look))).containsExactly(Certainty.NOT_RUN);
    }

    @Test
    void theCallMayHaveRunIfTheResolverWasHeldAfterTheRestore() {
        assertThat(allowed(made(110))).containsExactly(Certainty.UNKNOWN);
        assertThat(allowed(made(10), at(20, sent("gift", BOB, RESOLVER)), at(110, got("gift", BOB, RESOLVER))))
                .containsExactly(Certainty.UNKNOWN);
    }

    @Test
    void eitherIsAllowedIfTheHistoryDoesNotTell() {
        assertThat(allowed(made(10))).containsExactly(Certainty.NOT_RUN, Certainty.UNKNOWN);
    }

    private static List<Certainty> allowed(Step... steps) {
        return Stream.of(Certainty.values())
                .filter(certainty -> {
                    List<Step> history = new ArrayList<>(List.of(steps));
                    history.add(turn("operator", new Event.Restored(100, CAUSE)));
                    history.add(at(200, called("m", P, Q)));
                    history.add(at(210, new Event.Told(Q, new Result.Failure(certainty, CAUSE))));
                    return Oracle.check(history).isEmpty();
                })
                .toList();
    }

    private static Step made(long millis) {
        return new Step(
                "ann", millis, new Event.Created(P), new Event.Decides(RESOLVER, P), new Event.Timed(millis, 0));
    }

    private static Step at(long millis, Event event) {
        return new Step("ann", millis, event, new Event.Timed(millis, 0));
    }
}
