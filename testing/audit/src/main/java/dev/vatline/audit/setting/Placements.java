package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.RegionDrills;
import dev.vatline.audit.trial.Stage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A cluster is spread, loses a region, gains a node and is gathered again. Two faults overlap in each change. */
final class Placements implements Setting {
    @Override
    public String name() {
        return "placement";
    }

    @Override
    public String shape() {
        return "--nodes 9 --delay 40";
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Cluster cluster = stage.cluster;
        Crew crew = new Crew(stage, faults, random);
        List<String> eu = faults.victims("eu");
        List<String> us = faults.victims("us");

        crew.place("spread", 3, Fault.suddenKill(cluster, eu.get(0)).and(Fault.of(cluster, "partition asia")));
        faults.during("destroy asia", () -> RegionDrills.expectService(stage, IntStream.range(0, cluster.kernels())));
        cluster.launcher.run("nodes", "accept", "asia-1", "asia-2", "asia-3");
        crew.add(
                cluster.prepare("us-4", "us"),
                Fault.suddenKill(cluster, us.get(0)).and(Fault.of(cluster, "pause " + eu.get(1))));
        crew.place("region", 1, Fault.suddenKill(cluster, us.get(1)).and(Fault.of(cluster, "partition eu")));
    }
}
