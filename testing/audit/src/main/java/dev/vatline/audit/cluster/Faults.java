package dev.vatline.audit.cluster;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Verdict;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Breaks a cluster, mends it, and requires that it is whole again. */
public final class Faults {
    private final Cluster cluster;
    private final Verdict verdict;
    private final Random random;

    public Faults(Cluster cluster, Verdict verdict, Random random) {
        this.cluster = cluster;
        this.verdict = verdict;
        this.random = random;
    }

    /** These commands of {@code vatline cluster} take effect one after another, and overlap. */
    public void inflict(String... commands) {
        inflict(Arrays.stream(commands)
                .map(command -> Fault.of(cluster, command))
                .toList());
    }

    public void inflict(List<Fault> faults) {
        during(faults, () -> {});
    }

    public void during(String command, Runnable work) {
        during(List.of(Fault.of(cluster, command)), work);
    }

    /** Does the work while all the faults last. They are mended in a random order. */
    public void during(List<Fault> faults, Runnable work) {
        Waiting.sleep(1000);
        noteOverload();
        for (Fault fault : faults) {
            begin(fault);
            Waiting.sleep(random.nextInt(1500));
        }
        if (faults.size() > 1) {
            verdict.saw(Claim.SAW_OVERLAP);
        }
        work.run();
        Waiting.sleep(1000 + random.nextInt(2000));
        for (Fault fault : shuffled(faults)) {
            end(fault);
            Waiting.sleep(random.nextInt(700));
        }
        recover();
    }

    public void begin(Fault fault) {
        say(fault.name());
        fault.inflict().run();
    }

    public void end(Fault fault) {
        say("mend " + fault.name());
        fault.mend().run();
    }

    /** Throws if the cluster stays unwell, since a further fault could take more replicas than the guarantees allow. */
    public void recover() {
        try {
            cluster.awaitWhole();
            verdict.saw(Claim.RECOVERY);
        } catch (IllegalStateException error) {
            verdict.check(Claim.RECOVERY, false, error::toString);
            throw error;
        }
    }

    public <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }

    /** The names of a region's nodes, in a random order. */
    public List<String> victims(String region) {
        return shuffled(cluster.members().stream()
                .filter(node -> node.region().equals(region))
                .map(Node::name)
                .toList());
    }

    /** Prints a step, with the time by which to find it in the nodes' logs. */
    public void say(String step) {
        System.out.printf(
                "%s %s: %s%n",
                LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS),
                cluster.folder().getFileName(),
                step);
    }

    private void noteOverload() {
        cluster.status().findValues("backlogs").forEach(sources -> sources.forEach(_ -> verdict.saw(Claim.SAW_PACING)));
    }
}
