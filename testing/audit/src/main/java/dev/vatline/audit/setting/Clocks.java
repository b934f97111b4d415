package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.ClockDrill;
import dev.vatline.audit.trial.Stage;
import java.util.List;
import java.util.Random;

/** One node's clock is an hour ahead, and later another's is an hour behind. Each takes over the kernels of a killed node. */
final class Clocks implements Setting {
    @Override
    public String name() {
        return "clocks";
    }

    @Override
    public String shape() {
        return "--nodes 3 --kernels-per-node 2";
    }

    /** It needs the program {@code faketime}. */
    @Override
    public boolean runsUnasked() {
        // It checks timers and keys on real nodes whose clocks are an hour wrong. Off, since few machines have that
        // program. Name it after a change to how time is kept. Its gain was not measured. See journal/design/clocks.md.
        return false;
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> nodes = faults.victims("eu");
        for (String offset : List.of("+1h", "-1h")) {
            String wrong = offset.startsWith("+") ? nodes.get(0) : nodes.get(1);
            ClockDrill drill = new ClockDrill(stage);
            faults.during(List.of(Fault.wrongClock(stage.cluster, wrong, offset)), () -> {
                drill.expectNamed(wrong);
                Fault kill = Fault.of(stage.cluster, "kill " + nodes.get(2));
                faults.begin(kill);
                drill.expectTimersOnTime();
                faults.end(kill);
            });
        }
    }
}
