package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Cistern;
import dev.vatline.audit.vats.Piston;
import dev.vatline.audit.vats.Pump;
import dev.vatline.audit.vats.Streak;
import dev.vatline.audit.vats.Tank;
import dev.vatline.audit.vats.Target;
import java.util.List;

/** One vat's calls pile up behind a promise in a second kernel, and are then let through to a third. */
public final class BacklogDrill {
    private final Stage stage;
    private final int calls;
    private final Pump pump;
    private final Tank tank;
    private final Deferred<Target> valve;
    private final Promise<Void> sending;

    /** Sets the calls going. */
    public BacklogDrill(Stage stage, int kernel, int calls, int bytesEach) {
        this.stage = stage;
        this.calls = calls;
        int kernels = stage.cluster.kernels();
        pump = stage.create(stage.newName(), Pump.class, Blueprint.of(Piston.class), kernel);
        tank = stage.create(stage.newName(), Tank.class, Blueprint.of(Cistern.class), (kernel + 2) % kernels);
        valve = stage.client.newPromise();
        Target forwarded =
                stage.cast.get((kernel + 1) % kernels).follow(valve.promise().as(Target.class), List.of());
        sending = pump.pump(Promise.of(forwarded).as(Tank.class), calls, bytesEach);
    }

    public void awaitSent() {
        stage.await(sending);
    }

    public void release() {
        valve.resolver().resolve(Promise.of(tank).as(Target.class));
    }

    /** Waits for as long as the answers keep coming. */
    public void awaitDrained() {
        long before = -1;
        long answers = 0;
        while (before < answers && answers < calls) {
            before = answers;
            answers = awaitMoreAnswers(before);
        }
        stage.unread.add(() -> new Answer(
                Claim.BACKLOG,
                "the calls received, and the number of right answers",
                List.of(List.of(new Streak(1, calls)), (long) calls),
                List.of(stage.await(tank.read()), stage.await(pump.answers()))));
    }

    private long awaitMoreAnswers(long before) {
        return Waiting.poll(500, () -> stage.await(pump.answers()), count -> count > before);
    }
}
