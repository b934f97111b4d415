package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.LargeValueTrial;
import dev.vatline.audit.trial.MoveTrial;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.SettledValueTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Values of up to 3 MiB are always under way, on slow paths, so that a fault finds some of their parts stored. */
final class LargeValues implements Setting {
    @Override
    public String name() {
        return "large";
    }

    @Override
    public String shape() {
        return "--nodes 3 --heap 512";
    }

    @Override
    public String limits() {
        return "";
    }

    @Override
    public void prepare(Stage stage, Random random) {
        stage.cluster.control("set --between eu eu --delay 20 --jitter 10");
    }

    @Override
    public List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(Collections.nCopies(6, new LargeValueTrial(3 << 20)));
        trials.addAll(Collections.nCopies(2, SettledValueTrial::run));
        trials.addAll(Collections.nCopies(4, OrderTrial::run));
        trials.addAll(Collections.nCopies(2, MoveTrial::run));
        return trials;
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> nodes = faults.victims("eu");
        nodes.forEach(node -> faults.inflict(List.of(Fault.suddenKill(stage.cluster, node))));
        Changes.whileChanging(stage, () -> {
            faults.inflict("kill eu");
            faults.inflict("destroy " + nodes.get(0), "pause " + nodes.get(1));
            faults.inflict("partition " + nodes.get(2) + " any");
        });
    }
}
