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

    /** An object of a class that the second version added is called after a rollback. Its calls wait, through a fault, for that version. */
    public static void outliveRollback(Stage stage, Random random, Runnable fault) {
        stage.program.upgrade();
        Counter counter =
                stage.create(stage.newName(), Counter.class, Blueprint.of(AddedCounter.class), stage.anyKernel(random));
        List<Integer> counts = new ArrayList<>(List.of(stage.await(counter.next())));
        stage.program.change();
        Promise<Integer> beforeFault = counter.next();
        fault.run();
        Promise<Integer> afterFault = counter.next();
        stage.expect(Claim.UPGRADE_STATE, "whether a version ran after its rollback", false, beforeFault.isSettled());
        stage.program.upgrade();
        counts.add(stage.await(beforeFault));
        counts.add(stage.await(afterFault));
        stage.expect(Claim.UPGRADE_STATE, "the counts of an added class", List.of(1, 2, 3), counts);
    }

    private static Meter newMeter(Stage stage, Random random) {
        return stage.create(stage.newName(), Meter.class, Blueprint.of(FirstMeter.class), stage.anyKernel(random));
    }
}
