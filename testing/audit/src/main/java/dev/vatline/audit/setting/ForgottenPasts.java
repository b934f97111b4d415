package dev.vatline.audit.setting;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Twin;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Something that has forgotten its past comes back under its old name: a replica, a process, and every folder at once. */
final class ForgottenPasts implements Setting {
    @Override
    public String name() {
        return "pasts";
    }

    @Override
    public String shape() {
        return "--nodes 4 --regions 1";
    }

    @Override
    public boolean isDue(String error) {
        return error.contains("Two processes are running under the name");
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> nodes = faults.victims("eu");
        startTwin(stage, faults, nodes.get(0), true);
        startTwin(stage, faults, nodes.get(1), false);
        rebuildOnFormerHolder(stage, faults, random, nodes);
        faults.during(List.of(Fault.unmounted(stage.cluster, nodes)), () -> {
            // Longer than a new cluster takes to begin.
            Waiting.sleep(8000);
            List<Boolean> led = stage.cluster
                    .liveKernels()
                    .map(kernel -> kernel.hasNonNull("leader"))
                    .toList();
            stage.expect(
                    Claim.EMPTY_FOLDERS,
                    "whether each kernel has a leader",
                    Collections.nCopies(stage.cluster.kernels(), false),
                    led);
        });
    }

    private static void startTwin(Stage stage, Faults faults, String name, boolean hasData) {
        faults.say("start a twin of " + name + (hasData ? ", on a copy of its data" : ", with no data"));
        try (Twin twin = new Twin(stage.cluster, name, hasData)) {
            String lastWords = twin.awaitLoser();
            stage.expect(
                    Claim.TWINS,
                    "whether one ended for that reason, with: " + lastWords,
                    true,
                    lastWords.contains("another process under the name " + name));
        }
        faults.recover();
    }

    /** One node's replicas are rebuilt elsewhere, and it deletes its own. Another's are then rebuilt on it, across a blackout. */
    private static void rebuildOnFormerHolder(Stage stage, Faults faults, Random random, List<String> nodes) {
        Cluster cluster = stage.cluster;
        Crew crew = new Crew(stage, faults, random);
        String former = nodes.get(2);
        String lost = nodes.get(3);
        Fault absence = Fault.of(cluster, "kill " + former);
        faults.begin(absence);
        crew.awaitRebuilding(former);
        faults.end(absence);
        faults.recover();

        Fault loss = Fault.of(cluster, "destroy " + lost);
        faults.begin(loss);
        crew.awaitRebuilding(lost);
        Fault blackout = Fault.of(cluster, "kill " + String.join(" ", nodes.subList(0, 3)));
        faults.begin(blackout);
        faults.end(blackout);
        faults.end(loss);
        faults.recover();
    }
}
