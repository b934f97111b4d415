package dev.vatline.audit.drive;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Breaks the cluster in each way once, and mends it. */
final class Faults {
    private final Cluster cluster;
    private final Verdict verdict;
    private final Random random;

    Faults(Cluster cluster, Verdict verdict, Random random) {
        this.cluster = cluster;
        this.verdict = verdict;
        this.random = random;
    }

    void inflict() {
        // The way round by eu-2 is quicker than the direct one, so a later message can come first.
        cluster.run("cluster", "set", "--between", "eu-1", "eu-3", "--delay", "100", "--jitter", "20", "--loss", "1");
        List<String> nodes = new ArrayList<>(Cluster.NODES);
        Collections.shuffle(nodes, random);
        List<List<String>> faults = new ArrayList<>(List.of(
                List.of("kill " + nodes.get(0), "restart " + nodes.get(0)),
                List.of("pause " + nodes.get(1), "resume " + nodes.get(1)),
                List.of("destroy " + nodes.get(2), "restart " + nodes.get(2)),
                List.of("partition " + nodes.get(0) + " any", "heal"),
                List.of("partition " + nodes.get(1) + " " + nodes.get(2) + " --one-way", "heal"),
                List.of("kill eu", "restart eu")));
        Collections.shuffle(faults, random);
        for (List<String> fault : faults) {
            Stage.sleep(3000);
            noteOverload();
            System.out.println("fault: " + fault.getFirst());
            cluster.run(("cluster " + fault.getFirst()).split(" ", -1));
            Stage.sleep(2000 + random.nextInt(3000));
            cluster.run(("cluster " + fault.getLast()).split(" ", -1));
            try {
                cluster.run("status", "--wait", "90");
                verdict.saw(Claim.RECOVERY);
            } catch (IllegalStateException error) {
                // A further fault could now take more replicas than the guarantees allow.
                verdict.check(Claim.RECOVERY, false, () -> "after " + fault + ": " + error.getMessage());
                return;
            }
        }
    }

    private void noteOverload() {
        cluster.status().findValues("backlogs").forEach(sources -> sources.forEach(_ -> verdict.saw(Claim.SAW_PACING)));
    }
}
