package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.Test;

/** A kernel on old rows passes on a reference that its lost commits had let go. The object's home has lost nothing. */
class StaleReferencesTest {
    private static final int HOLDER = 1;
    private static final int HOME = 2;

    private final Script script = new Script(Settings.DEFAULT, 3);
    private long object;

    @Test
    void aCallThroughAThirdKernelFailsAndTheHomeServesOn() {
        script.on("share", play -> play.tell(play.argument(0), "keep", play.makeObject()));
        script.on("keep", play -> {
            object = play.argument(0);
            play.act(new Act.Save(play.self(), play.delivery.message()));
        });
        script.on("drop", play -> play.act(new Act.Save(play.self(), value("nothing"))));
        script.on("give", play -> play.returns(object));
        long aide = script.vat("aide", HOLDER);
        long maker = script.vat("maker", HOME);
        Caller caller = script.caller(HOLDER, "caller", false);
        script.find(caller, "aide");
        script.client.ask(maker, "share", aide);
        script.settle();
        Machine holder = script.rig.machines.get(HOLDER);
        MemoryRows old = holder.rows.copy();

        caller.ask(aide, "drop");
        script.settle();
        caller.line.leave();
        script.rig.clock.runFor(20);
        script.rig.network.capture(HOME, HOLDER);
        script.rig.network.capture(HOLDER, HOME);
        script.rig.machines.get(HOME).expectsAnomalies = true;
        holder.goBackTo(old, 1_000);
        long given = script.client.call(aide, value("give"));
        script.client.await(given);
        script.seen.clear();

        assertThat(errorOf(script.client.ask(given, "m"))).isEqualTo("NoSuchTarget");
        assertThat(script.kernel(HOME).census().anomalies()).isPositive();
        script.client.ask(maker, "sound");
        assertThat(script.seen).containsExactly("sound");
    }
}
