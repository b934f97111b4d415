package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.RegionDrills;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.TokenDrill;
import dev.vatline.audit.trial.Trial;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Each kernel has a replica in each region, so all must serve without one of them. */
record Spread(String name, boolean runsAhead) implements Setting {
    @Override
    public String shape() {
        return "--nodes 3 --regions 3 --spread --kernels-per-node 2 --delay 40 --jitter 5";
    }

    @Override
    public List<Trial> trials() {
        return Moves.withMoves(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Runnable expectService = () -> RegionDrills.expectService(stage, IntStream.range(0, stage.cluster.kernels()));
        Changes.whileChanging(stage, () -> faults.during("partition us", expectService));
        new TokenDrill(stage, random)
                .checkRevocation(revoke -> faults.during("destroy asia", () -> {
                    revoke.run();
                    expectService.run();
                }));
        Changes.whileChanging(stage, () -> faults.inflict("destroy us", "partition eu"));
    }
}
