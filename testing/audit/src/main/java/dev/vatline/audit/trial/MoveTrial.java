package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Player;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Moves the vats that the other trials are using, which must not notice. */
public final class MoveTrial {
    private MoveTrial() {}

    /** Moves an actor, and then the newest vat of any trial. */
    public static Supplier<Evidence> run(Stage stage, Random random) {
        int index = random.nextInt(stage.cast.size());
        String name = Stage.actorName(index);
        if (!stage.unmovable.contains(name)) {
            move(stage, name, stage.anyKernel(random));
        }
        move(stage, stage.newestVat, stage.anyKernel(random));
        boolean isEqual = stage.settled(stage.client.lookup(name, Actor.class)).equals(stage.cast.get(index));
        return () -> new Answer(Claim.MOVE, "whether a lookup of " + name + " equals the old reference", true, isEqual);
    }

    /** Moves a new vat into this kernel and out again. */
    public static void visit(Stage stage, int kernel) {
        String name = stage.newName();
        stage.create(name, Actor.class, Blueprint.of(Player.class), 0);
        move(stage, name, kernel);
        move(stage, name, 1);
    }

    /** Another trial may end the vat meanwhile. */
    static void move(Stage stage, String name, int kernel) {
        synchronized (stage.moveLocks.computeIfAbsent(name, _ -> new Object())) {
            Launcher.Reply reply = stage.cluster.launcher.ask(
                    "vats", "move", name, "--kernel", kernel, "--force", "--timeout", Waiting.PATIENCE.toSeconds());
            List<Integer> kernels = stage.await(stage.client.list(name, "", 1)).stream()
                    .filter(vat -> vat.name().equals(name))
                    .map(vat -> vat.kernel())
                    .toList();
            if (!kernels.isEmpty()) {
                stage.expect(
                        Claim.MOVE,
                        "the exit code and the kernel of " + name + " after " + reply,
                        List.of(0, kernel),
                        List.of(reply.exitCode(), kernels.getFirst()));
            }
        }
    }
}
