package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.UpgradeTrial;
import java.util.List;
import java.util.Random;

/** Each kernel has one replica, so every fault but the loss of a disk must cost only time. */
final class OneReplica implements Setting {
    @Override
    public String name() {
        return "single";
    }

    @Override
    public String shape() {
        return "--nodes 3 --regions 3 --replicas 1 --kernels-per-node 2 --delay 10 --jitter 5";
    }

    @Override
    public List<Trial> trials() {
        return Moves.withMoves(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Changes.whileChanging(stage, () -> {
            faults.inflict("kill us");
            faults.inflict("pause eu", "partition us", "stop asia");
        });
        UpgradeTrial.outliveRollback(stage, random, () -> faults.inflict("kill eu us asia"));
    }
}
