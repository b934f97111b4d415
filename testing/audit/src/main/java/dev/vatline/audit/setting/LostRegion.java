package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.AbandonDrill;
import dev.vatline.audit.trial.MoveTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A region is lost and abandoned. The trials then run on what is left, while the region is founded afresh. */
final class LostRegion implements Setting {
    private static final int FIRST_NEW_KERNEL = 9;

    @Override
    public String name() {
        return "abandon";
    }

    @Override
    public String shape() {
        return "--nodes 9 --delay 40";
    }

    @Override
    public List<Trial> trials() {
        return Moves.withMoves(Setting.super.trials());
    }

    @Override
    public void prepare(Stage stage, Random random) {
        new AbandonDrill(stage, random).run();
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        faults.recover();
        Changes.whileChanging(stage, () -> {
            new Crew(stage, faults, random)
                    .addRegion(Stream.of("asia-4", "asia-5", "asia-6")
                            .map(name -> stage.cluster.prepare(name, "asia"))
                            .toList());
            MoveTrial.visit(stage, FIRST_NEW_KERNEL);
            faults.inflict("kill us");
        });
    }
}
