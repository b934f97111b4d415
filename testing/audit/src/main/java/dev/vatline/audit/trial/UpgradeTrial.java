package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.UpgradeEvidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.versions.AddedCounter;
import dev.vatline.audit.versions.Counter;
import dev.vatline.audit.versions.FirstCounter;
import dev.vatline.audit.versions.FirstMeter;
import dev.vatline.audit.versions.Meter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Two meters run laps for some seconds, while the program may be upgraded and rolled back. */
public final class UpgradeTrial {
    private static final int LAPS = 100;

    private UpgradeTrial() {}

    public static Supplier<Evidence> run(Stage stage, Random random) {
        Meter first = newMeter(stage, random);
        Meter second = newMeter(stage, random);
        List<CompletableFuture<UpgradeEvidence.Lap>> results = new ArrayList<>();
        for (int lap = 0; lap < LAPS; lap++) {
            int began = stage.program.now();
            Promise<Void> result = first.lap(lap, Duration.ofMillis(random.nextInt(600)), second);
            results.add(stage.client
                    .future(result)
                    .handle((_, _) -> new UpgradeEvidence.Lap(stage.program.phasesSince(began), Outcome.of(result))));
            Waiting.sleep(random.nextInt(200));
        }
        List<UpgradeEvidence.Lap> laps = results.stream().map(Waiting::join).toList();
        return () -> new UpgradeEvidence(laps, stage.await(first.read()), stage.await(second.read()));
    }

    /**
     * Two objects are called after a rollback: one of a class that the second version added, and one that it migrated. Their calls wait,
     * through a fault, for that version.
     */
    public static void outliveRollback(Stage stage, Random random, Runnable fault) {
        stage.program.rollBack();
        Counter migrated = newCounter(stage, Blueprint.of(FirstCounter.class), random);
        stage.await(migrated.next());
        stage.program.upgrade();
        List<Counter> counters = List.of(newCounter(stage, Blueprint.of(AddedCounter.class), random), migrated);
        List<Promise<Integer>> counts = new ArrayList<>();
        Runnable count = () -> counters.forEach(counter -> counts.add(counter.next()));
        count.run();
        counts.forEach(stage::await);
        stage.program.rollBack();
        count.run();
        fault.run();
        count.run();
        long answered = counts.stream().filter(Promise::isSettled).count();
        stage.expect(Claim.UPGRADE_STATE, "the calls answered before the second version returned", 2L, answered);
        stage.program.upgrade();
        stage.expect(
                Claim.UPGRADE_STATE,
                "the counts of an added and a migrated object, in turn",
                List.of(1, 2, 2, 3, 3, 4),
                counts.stream().map(stage::await).toList());
    }

    private static Counter newCounter(Stage stage, Blueprint blueprint, Random random) {
        return stage.create(stage.newName(), Counter.class, blueprint, stage.anyKernel(random));
    }

    private static Meter newMeter(Stage stage, Random random) {
        return stage.create(stage.newName(), Meter.class, Blueprint.of(FirstMeter.class), stage.anyKernel(random));
    }
}
