package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vat moves while many timers wait behind a parked one. Their deadlines go against the order of their ids. */
class OverdueTimersTest {
    private static final int TIMERS = 12_000;

    private final Script script = new Script();
    private final long ann = script.vat("ann", 1);
    private final Machine target = script.rig.machines.get(2);
    private final List<Integer> fired = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTargetTakesThemUpAPageAtATimeAndInOrder(boolean crashes) {
        script.on("set", play -> {
            for (int number = TIMERS - 1; number >= 0; number--) {
                long id = play.delivery.fresh(Names.Kind.RECORD);
                long deadlineMillis = play.delivery.timeMillis() + 100 + number;
                play.act(new Act.Await(id, play.self(), value("ring " + number), new long[0], 1, deadlineMillis));
            }
        });
        script.on("ring", play -> play.parks());
        script.client.ask(ann, "set");
        script.rig.clock.runFor(2 * TIMERS);
        long moved = script.move(ann, 1, 2);
        script.rig.clock.runUntil(
                "it had been cut", () -> script.kernel(1).moves().stream().anyMatch(VatMove::hasMoved));
        long[] before = {target.rows.writes()};
        long[] most = {0};
        script.rig.clock.runUntil("the target had arrived", () -> {
            most[0] = Math.max(most[0], target.rows.writes() - before[0]);
            before[0] = target.rows.writes();
            return target.kernel().moves().stream().anyMatch(VatMove::hasMoved);
        });
        if (crashes) {
            target.crash(10);
        }
        script.rig.clock.runUntil("it had moved", () -> {
            most[0] = Math.max(most[0], target.rows.writes() - before[0]);
            before[0] = target.rows.writes();
            return script.client.isTold(moved);
        });
        script.settle();
        script.on("ring", play -> fired.add(play.number()));
        target.use(kernel -> kernel.retry(kernel.parkedTurns().getFirst().id()));
        script.settle();

        assertThat(most[0]).isLessThan(TIMERS);
        assertThat(fired).isEqualTo(IntStream.range(0, TIMERS).boxed().toList());
        script.client.await(script.move(ann, 2, 1));
        script.finish();
    }
}
