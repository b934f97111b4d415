package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Refusal;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.Heap;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that have leaked entries, or circulated for ever. */
@Isolated("it weighs the heap")
class LeakAndLoopTest extends Scenario {
    private static final int PASSES_PER_TURN = 1_000;

    /** Both ends of each of the four links in use keep a skip for each loss of power. */
    private static final int SKIP_ROWS_PER_RESTART = 8;

    @Test
    void case17_promisesWhoseValuesHoldEachOtherComeToRest() {
        a.promises("p", b, c);
        b.promises("q", a);

        stage.together(() -> {
            a.does(turn -> turn.resolver("p").resolve(List.of(turn.get("q").thing())));
            b.does(turn -> turn.resolver("q").resolve(List.of(turn.get("p").thing())));
        });
        c.does(turn -> turn.get("D").unpack(turn.get("p"), atD -> {
            atD.keep("p", atD.argument(0));
            atD.get("E").unpack(atD.argument(0), atE -> atE.note(atE.argument(0).fate()));
        }));
        stage.world().settle();

        assertThat(heardBy("E")).containsExactly("fulfilled");
        assertThat(stage.world().census().promiseEntries()).isZero();
    }

    @Test
    void case18_promisesThatResolveToEachOtherBothBreak() {
        a.promises("p", b, c);
        b.promises("q", a, c);
        c.awaits("p");
        c.awaits("q");

        stage.together(() -> {
            a.resolves("p", "q");
            b.resolves("q", "p");
        });

        assertThat(heardBy("C")).hasSize(2).allMatch(fate -> fate.contains("Cycle"));
    }

    @Test
    void case18_aCallThatWaitsBehindItsOwnResultIsRejected() {
        b.promises("p", a);
        a.does(turn -> turn.keep("r", turn.get("p").ask(callee -> callee.get("A"))));
        a.passes("r", b);
        a.awaits("r");

        b.resolves("p", "r");

        assertThat(heardBy("A")).singleElement().asString().contains("NOT_RUN", "Cycle");
    }

    @Test
    void case18_aCallThatReturnsItsOwnResultIsRejected() {
        b.promises("p", a);
        a.does(turn -> turn.keep("r", turn.get("p").ask(atC -> atC.get("r"))));
        a.passes("r", c);
        a.awaits("r");

        b.resolves("p", "C");

        assertThat(heardBy("A")).singleElement().asString().contains("Cycle").doesNotContain("NOT_RUN");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 39, 41, 100, 140})
    void case19_aDropThatCrossesANewCopyDoesNoHarm(int millisAfterDropping) {
        a.makes("x", a, b);

        stage.together(() -> {
            b.does(turn -> turn.forget("x"));
            stage.waitMillis(millisAfterDropping);
            a.passes("x", b);
            a.does(turn -> turn.forget("x"));
        });
        stage.world().settle();
        b.says("x", "m1");

        assertThat(heardBy("x")).containsExactly("m1");
    }

    /** A million times when spread. To keep the build short, the other layouts stop at fifty thousand, unless {@code -Dmillion} is given. */
    @Test
    void case20_passingTheSameThingsOverAndOverGrowsNothing() {
        // Turn it on after a change to retirement, to show a slower leak. Its gain was not measured. See
        // journal/design/switches.md.
        int turns = layout == Layout.SPREAD || Boolean.getBoolean("million") ? 1_000 : 50;
        c.makes("x", a);
        c.promises("p", a);
        c.resolves("p", "D");
        int[] received = {0};
        Turn.Script receive = atB -> {
            atB.keep("x", atB.argument(0));
            atB.keep("p", atB.argument(1));
            received[0]++;
        };

        pass(turns / 5, receive);
        Census early = stage.world().census();
        long earlyRows = stage.rowCount();
        long earlySkips = stage.rowCount(Space.OLD_SKIPS);
        long earlyHeapBytes = Heap.liveBytes();
        pass(turns - turns / 5, receive);

        assertThat(received[0]).isEqualTo(turns * PASSES_PER_TURN);
        assertThat(stage.world().census()).isEqualTo(early);
        long restarts = layout == Layout.RESTARTING ? turns - turns / 5 : 0;
        long skips = stage.rowCount(Space.OLD_SKIPS) - earlySkips;
        assertThat(skips).isBetween(0L, SKIP_ROWS_PER_RESTART * restarts);
        assertThat(stage.rowCount()).isEqualTo(earlyRows + skips);
        assertThat(Heap.liveBytes() - earlyHeapBytes).isLessThan(8 << 20);
    }

    private void pass(int turns, Turn.Script receive) {
        Turn.Script burst = turn -> {
            for (int pass = 0; pass < PASSES_PER_TURN; pass++) {
                turn.get("B").tell(receive, turn.get("x"), turn.get("p"));
            }
        };
        for (int turn = 0; turn < turns; turn++) {
            a.does(burst);
        }
        stage.world().settle();
    }

    @Test
    void case21_callsToABrokenPromiseAreEachRejectedOnce() {
        b.promises("p", a);
        c.makes("x", a);
        d.promises("q", a);

        callCarryingReferences("p", "waiting");
        stage.together(() -> {
            b.does(turn -> turn.resolver("p").reject(new Refusal("no")));
            callCarryingReferences("p", "crossing");
        });
        callCarryingReferences("p", "late");

        assertThat(heardBy("A"))
                .containsExactlyInAnyOrder(
                        "waiting NOT_RUN Refusal", "crossing NOT_RUN Refusal", "late NOT_RUN Refusal");
    }

    @Test
    void case21_callsToAVatThatHasEndedAreEachRejectedOnce() {
        c.makes("x", a);
        d.promises("q", a);
        d.promises("p", a);
        Cut slow = stage.freeze(d, b);

        callCarryingReferences("p", "waiting");
        stage.end(b);
        d.resolves("p", "B");
        stage.mend(slow);
        callCarryingReferences("B", "late");

        assertThat(heardBy("A"))
                .satisfiesExactly(
                        first -> assertThat(first).startsWith("waiting NOT_RUN").contains("Ended"),
                        second -> assertThat(second).startsWith("late NOT_RUN").contains("Ended"));
    }

    private void callCarryingReferences(String target, String name) {
        a.does(turn -> {
            Ref result = turn.get(target)
                    .ask(callee -> callee.argument(0), turn.get("x"), turn.get("q"), turn.newObject("new"));
            turn.when(result, told -> told.note(name + " " + told.argument(0).fate()));
        });
    }

    @Test
    void case22_aDroppedResolverBreaksItsPromise() {
        a.does(turn -> turn.keep("r", turn.get("B").ask(atB -> atB.newPromise("answer"))));
        a.awaits("r");
        assertThat(heardBy("A")).isEmpty();

        b.does(turn -> turn.forget("answer"));

        assertThat(heardBy("A")).singleElement().asString().doesNotContain("fulfilled", "NOT_RUN");
    }
}
