package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.RegionDrills;
import dev.vatline.audit.trial.Stage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Each zone of a region is lost in turn, and every kernel must serve without it. */
final class LostZone implements Setting {
    @Override
    public String name() {
        return "zones";
    }

    /** The last node and the first share a zone, so replicas on neighbouring nodes would not do. */
    @Override
    public String shape() {
        return "--nodes 7 --regions 1 --zones 3";
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Runnable expectService = () -> RegionDrills.expectService(stage, IntStream.range(0, stage.cluster.kernels()));
        List<String> zones = faults.shuffled(List.of("eu/a", "eu/b", "eu/c"));
        faults.during("kill " + zones.get(0), expectService);
        faults.during("partition " + zones.get(1), expectService);
        faults.during("destroy " + zones.get(2), expectService);
    }
}
