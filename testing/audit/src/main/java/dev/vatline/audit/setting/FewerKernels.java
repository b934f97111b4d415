package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Newcomer;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Kernels are retired during faults, and at last all those of a region, whose nodes are then drained. New nodes there reopen them. */
final class FewerKernels implements Setting {
    @Override
    public String name() {
        return "retire";
    }

    @Override
    public String shape() {
        return "--nodes 6 --regions 2 --delay 40 --jitter 5";
    }

    @Override
    public List<Trial> trials() {
        return Membership.withLateKeys(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Cluster cluster = stage.cluster;
        Crew crew = new Crew(stage, faults, random);
        List<String> eu = faults.victims("eu");
        List<String> us = faults.victims("us");
        Changes.whileChanging(stage, () -> {
            // Kernel 2 has the session of the audit's main client, and eu-3 leads it.
            crew.retire(List.of(2), Fault.suddenKill(cluster, "eu-3").and(Fault.of(cluster, "pause eu-1")));
            crew.retire(
                    List.of(4), Fault.suddenKill(cluster, eu.get(0)).and(Fault.of(cluster, "destroy " + us.get(0))));
            crew.empty("us", List.of(3, 5), "eu", Fault.of(cluster, "partition eu us"));
        });
        us.forEach(node -> crew.drain(node, Fault.suddenKill(cluster, eu.get(1))));
        faults.inflict("kill eu");
        List<Newcomer> returning = Stream.of("us-4", "us-5", "us-6")
                .map(name -> cluster.prepare(name, "us"))
                .toList();
        Changes.whileChanging(stage, () -> crew.reopen("us", List.of(3, 4, 5), returning));
    }
}
