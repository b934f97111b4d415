package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.ClientTrials;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Three nodes that each hold a replica of everything. Each fault comes alone, and then with others. */
final class OneRegion implements Setting {
    @Override
    public String name() {
        return "faults";
    }

    @Override
    public String shape() {
        return "--nodes 3 --kernels-per-node 2";
    }

    @Override
    public void prepare(Stage stage, Random random) {
        // The way round by eu-2 is quicker than the direct one, so a later message can come first.
        stage.cluster.control("set --between eu-1 eu-3 --delay 100 --jitter 20 --loss 1");
    }

    @Override
    public List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(Setting.super.trials());
        trials.addAll(Collections.nCopies(4, OrderTrial::race));
        return trials;
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> nodes = faults.victims("eu");
        String a = nodes.get(0);
        String b = nodes.get(1);
        String c = nodes.get(2);
        faults.shuffled(List.of(
                        "kill " + a,
                        "pause " + b,
                        "destroy " + c,
                        "partition " + a + " any",
                        "partition " + b + " " + c + " --one-way",
                        "kill eu"))
                .forEach(faults::inflict);

        // Every client's requests arrive and their answers are lost, and one of those is the news of a cut.
        stage.unread.add(
                ClientTrials.cut(stage, random, flood -> faults.during("partition any client --one-way", flood)));

        // Only one disk is ever lost at a time, which is all that three replicas allow.
        faults.inflict("destroy " + a, "pause " + b);
        faults.inflict("partition " + a + " any", "destroy " + b, "kill " + c);
        faults.inflict(List.of(Fault.oldDisk(stage.cluster, c), Fault.of(stage.cluster, "kill " + a)));
        faults.inflict(List.of(Fault.damage(stage.cluster, b, random), Fault.of(stage.cluster, "stop " + c)));
    }
}
