package dev.vatline.audit.setting;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Newcomer;
import dev.vatline.audit.trial.ClientTrials;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.TokenDrill;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.WebTrials;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Nodes are added, drained and replaced, each time during a fault, until no founder is left. So all the evidence is read
 * from machines that had none of it at first.
 */
final class Membership implements Setting {
    @Override
    public String name() {
        return "nodes";
    }

    @Override
    public String shape() {
        return "--nodes 3";
    }

    @Override
    public List<Trial> trials() {
        return withLateKeys(Setting.super.trials());
    }

    /** Keys and named sessions must still be found after the kernels have changed. */
    static List<Trial> withLateKeys(List<Trial> usual) {
        List<Trial> trials = new ArrayList<>(usual);
        for (int millis : List.of(6000, 9000, 12_000)) {
            trials.add((stage, random) -> WebTrials.posts(stage, random, millis));
            trials.add((stage, random) -> ClientTrials.keys(stage, random, millis));
        }
        return trials;
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Changes.whileChanging(stage, () -> changeNodes(stage, faults, random));
    }

    private static void changeNodes(Stage stage, Faults faults, Random random) {
        Cluster cluster = stage.cluster;
        Crew crew = new Crew(stage, faults, random);
        List<String> founders = faults.victims("eu");
        String drained = founders.get(0);
        String destroyed = founders.get(1);
        String last = founders.get(2);
        Newcomer four = cluster.prepare("eu-4", "eu");
        Newcomer five = cluster.prepare("eu-5", "eu");
        Newcomer six = cluster.prepare("eu-6", "eu");
        Newcomer seven = cluster.prepare("eu-7", "eu");

        crew.expectRefusal("drain", drained);
        crew.expectRefusal("replace", destroyed, "eu-4", four.node.address());
        crew.expectRefusal("add", last, "eu", four.node.address());

        four.start();
        crew.add(four, Fault.suddenKill(cluster, destroyed));
        crew.drain(drained, new Fault("kill eu-4", four::kill, four::start));
        crew.expectRefusal("add", drained, "eu", five.node.address());

        new TokenDrill(stage, random).checkRevocation(revoke -> {
            cluster.control("destroy " + destroyed);
            revoke.run();
            crew.replace(destroyed, five, Fault.of(cluster, "pause " + last));
        });

        // The last founder dies, and nobody does anything about it.
        crew.add(six, new Fault("destroy eu-5", five::destroy, five::start));
        cluster.control("destroy " + last);
        crew.awaitRebuilding(last);

        // The nodes that eu-7's configuration names are all gone.
        crew.replace(last, seven, new Fault("kill eu-6", six::kill, six::start));
        crew.drain("eu-4", new Fault("kill eu-7", seven::kill, seven::start));
        stage.expect(Claim.MEMBERSHIP, "a drained node's exit code", 0, four.awaitExit());

        List<Newcomer> region = Stream.of("us-1", "us-2", "us-3")
                .map(name -> cluster.prepare(name, "us"))
                .toList();
        crew.addRegion(region);
        // The map has three replicas too, and now spans both regions, so only one of its keepers may lose a disk.
        List<String> keepers = cluster.keepers();
        Newcomer other = region.stream()
                .filter(newcomer -> !keepers.contains(newcomer.node.name()))
                .findFirst()
                .orElseThrow();
        faults.inflict(List.of(
                new Fault("destroy eu-6", six::destroy, six::start),
                new Fault("destroy " + other.node.name(), other::destroy, other::start)));
    }
}
