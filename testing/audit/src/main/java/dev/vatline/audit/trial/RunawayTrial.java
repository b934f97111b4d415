package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Culprit;
import dev.vatline.audit.vats.Culprit.Excess;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import dev.vatline.audit.vats.Runaway;
import dev.vatline.audit.vats.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/** A turn passes one of its limits, between two that do not. It must leave nothing but its failure. */
public final class RunawayTrial {
    private static final List<Excess> EXCESSES = List.copyOf(EnumSet.complementOf(EnumSet.of(Excess.NONE)));

    private RunawayTrial() {}

    public static Supplier<Evidence> run(Stage stage, Random random) {
        // Each holds up a kernel for a moment.
        Waiting.sleep(2000);
        Excess excess = EXCESSES.get(random.nextInt(EXCESSES.size()));
        Target target = stage.client.await(stage.anyActor(random).newTarget(Optional.empty()), Waiting.PATIENCE);
        Culprit culprit =
                stage.create(stage.newName(), Culprit.class, Blueprint.of(Runaway.class), stage.anyKernel(random));
        culprit.commit(Excess.NONE, target, Note.numbered(0, 0));
        Promise<Integer> failed = culprit.commit(excess, target, Note.numbered(1, 0));
        int turns = stage.await(culprit.commit(Excess.NONE, target, Note.numbered(2, 0)));
        Outcome outcome = Stage.outcome(stage.client, failed);
        return () -> new Answer(
                Claim.RUNAWAY,
                "the outcome of " + excess + ", the turns counted and the notes sent",
                List.of(new Outcome("THREW", excess.failure), 2, List.of(0, 2)),
                List.of(
                        outcome,
                        turns,
                        stage.await(target.read()).stream().map(Receipt::id).toList()));
    }
}
