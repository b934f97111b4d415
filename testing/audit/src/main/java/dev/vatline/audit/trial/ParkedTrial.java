package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.FaultyFuse;
import dev.vatline.audit.vats.Fuse;
import dev.vatline.audit.vats.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A step is parked with calls behind it, its vat is moved, and an operator then retries or fails it. Before that, one is parked alone. */
public final class ParkedTrial {
    private ParkedTrial() {}

    public static Supplier<Evidence> run(Stage stage, Random random) {
        String name = stage.newName();
        Fuse fuse = stage.create(name, Fuse.class, Blueprint.of(FaultyFuse.class), stage.anyKernel(random));
        parkAlone(stage, random);
        Deferred<Boolean> repaired = stage.client.newPromise();
        Promise<Void> step = fuse.arm(repaired.promise());
        stage.expect(
                Claim.PARKED,
                "the parked turns of " + name,
                1,
                Waiting.poll(500, () -> parked(stage, name), n -> n > 0));
        List<Promise<List<Integer>>> calls = Stream.of(0, 1, 2).map(fuse::write).toList();
        MoveTrial.move(stage, name, stage.anyKernel(random));
        boolean hasRun = step.isSettled() || calls.stream().anyMatch(Promise::isSettled);
        stage.expect(Claim.PARKED, "whether " + name + " ran anything while it was parked", false, hasRun);

        boolean isRetried = random.nextBoolean();
        if (isRetried) {
            repaired.resolver().resolve(true);
        }
        Outcome outcome = decide(stage, name, isRetried ? "--retry" : "--fail", step);
        repaired.resolver().resolve(true);
        stage.expect(Claim.PARKED, "the step of " + name, isRetried ? "" : "FailedByOperator", outcome.type());
        List<Integer> due = isRetried ? List.of(Fuse.STEP, 0, 1, 2, 3) : List.of(0, 1, 2, 3);
        return () -> new Answer(Claim.PARKED, "what " + name + " wrote", due, stage.await(fuse.write(3)));
    }

    private static void parkAlone(Stage stage, Random random) {
        String name = stage.newName();
        Fuse fuse = stage.create(name, Fuse.class, Blueprint.of(FaultyFuse.class), stage.anyKernel(random));
        @SuppressWarnings("unchecked") // A list for a number, as a caller with no types could pass.
        Promise<Void> step = fuse.writeLater((Promise<Integer>) (Promise<?>) fuse.write(0));
        stage.expect(
                Claim.PARKED,
                "the parked turns of " + name,
                1,
                Waiting.poll(500, () -> parked(stage, name), n -> n > 0));
        MoveTrial.move(stage, name, stage.anyKernel(random));
        stage.expect(Claim.PARKED, "what " + name + " wrote meanwhile", List.of(0, 1), stage.await(fuse.write(1)));
        stage.expect(
                Claim.PARKED,
                "the step of " + name,
                "FailedByOperator",
                decide(stage, name, "--fail", step).type());
    }

    /** A command can miss a kernel during a fault, or come before the repair. */
    private static Outcome decide(Stage stage, String vat, String option, Promise<Void> step) {
        Waiting.poll(
                0,
                () -> stage.cluster.launcher.ask("parked", option, "all", "--vat", vat),
                _ -> Waiting.comes(stage.client.future(step), Duration.ofSeconds(2)));
        return Stage.outcome(stage.client, step);
    }

    private static int parked(Stage stage, String vat) {
        return stage.cluster
                .launcher
                .json("parked", "--json", "--vat", vat)
                .path("parked")
                .size();
    }
}
