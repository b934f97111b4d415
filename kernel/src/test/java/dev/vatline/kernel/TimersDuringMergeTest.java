package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Timers of kernel 1's host ring there, and run at its heir, whose time has not reached them. */
class TimersDuringMergeTest {
    private static final int TIMERS = 2_000;

    private final Script script = new Script();

    @Test
    void theHeirsOwnTimersStillFire() {
        long ann = script.vat("ann", 0);
        long startMillis = script.rig.clock.wallMillis();
        script.on("set", play -> {
            long id = play.delivery.fresh(Names.Kind.RECORD);
            long dueMillis = startMillis + play.number();
            play.act(new Act.Await(id, play.self(), value("at " + play.number()), new long[0], 1, dueMillis));
        });
        script.on("at", play -> script.seen.add("at " + play.number()));
        for (int timer = 0; timer < TIMERS; timer++) {
            script.client.tell(Names.host(1), "set 20000");
        }
        script.client.ask(Names.host(1), "set 20000");
        Machine retiring = script.rig.machines.get(1);
        retiring.crawl();
        retiring.use(kernel -> {
            kernel.setTime(startMillis + 20_000, script.rig.clock.steadyMillis());
            kernel.mergeInto(0, List.of(0, 1, 2));
        });
        script.rig.clock.runUntil("the merge was done", () -> script.kernel(1).mergeProgress() == MergeProgress.DONE);

        for (int timer = 0; timer < TIMERS; timer++) {
            script.client.tell(ann, "set 30000");
        }
        script.rig.clock.runFor(60_000);

        assertThat(script.seen.stream().filter("at 20000"::equals).count()).isEqualTo(TIMERS + 1);
        assertThat(script.seen.stream().filter("at 30000"::equals).count()).isEqualTo(TIMERS);
    }
}
