package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.MoveTrial;
import dev.vatline.audit.trial.ParkedTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.UpgradeTrial;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Vats move all the time between two regions, so that a fault of either finds it as a source and as a target. */
final class Moves implements Setting {
    static List<Trial> withMoves(List<Trial> trials) {
        Stream<Trial> moves = Stream.of(MoveTrial::run, MoveTrial::run, MoveTrial::run, ParkedTrial::run);
        return Stream.concat(trials.stream(), moves).toList();
    }

    @Override
    public String name() {
        return "moves";
    }

    @Override
    public String shape() {
        return "--nodes 6 --regions 2 --delay 100 --jitter 5";
    }

    @Override
    public List<Trial> trials() {
        return withMoves(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> eu = faults.victims("eu");
        List<String> us = faults.victims("us");
        faults.shuffled(List.of("kill eu", "kill us", "partition eu us --one-way"))
                .forEach(faults::inflict);
        Changes.whileChanging(stage, () -> {
            faults.inflict("destroy " + eu.get(0), "kill " + us.get(0));
            faults.inflict("pause " + eu.get(1), "kill us");
        });
        UpgradeTrial.outliveRollback(stage, random, () -> faults.inflict("kill eu us"));
    }
}
