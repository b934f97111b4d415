package dev.vatline.audit.trial;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.OrderEvidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Holder;
import dev.vatline.audit.vats.Move;
import dev.vatline.audit.vats.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A client starts a random plan on a promise for a new target. The plan spreads from vat to vat. */
public final class OrderTrial implements Holder {
    private static final AtomicLong STAMPS = new AtomicLong();

    private final Stage stage;
    private final List<Promise<Integer>> watched = new ArrayList<>();

    private OrderTrial(Stage stage) {
        this.stage = stage;
    }

    public static Supplier<Evidence> run(Stage stage, Random random) {
        Plans plans = new Plans(random, stage.cast.size());
        List<Move> plan = plans.draw(0);
        OrderTrial trial = new OrderTrial(stage);
        Target target;
        Target start;
        if (random.nextBoolean()) {
            target = stage.anyActor(random).newTarget(Optional.empty());
            start = target;
        } else {
            // The target holds the promise that leads to it, which a third vat resolves after a while.
            Deferred<Target> entrance = trial.defer();
            start = entrance.promise().as(Target.class);
            target = stage.anyActor(random).newTarget(Optional.of(start));
            stage.anyActor(random).decide(target, List.of(new Move.Sleep(random.nextInt(300))), entrance.resolver());
        }
        Target end = trial.play(start, plan);
        stage.awaitNotes(target, plans.notes());
        trial.watched.forEach(stage::await);
        boolean isSame = stage.settled(end).equals(stage.settled(target));
        stage.verdict.check(Claim.COMPLETION, isSame, () -> "the plan ended with another object: " + plan);
        return () -> new OrderEvidence(plan, stage.await(target.read()));
    }

    /**
     * The outcome goes to the target's vat by the slow path, from eu-1 to eu-3. A vat or the client on eu-2 hears it sooner, and at once
     * sends on the promise, on a copy of it, or on a promise that resolved to it.
     */
    public static Supplier<Evidence> race(Stage stage, Random random) {
        Move settle = new Move.Wait(false);
        Move send = new Move.Send(0, Move.Style.ONE_WAY);
        List<Move> race = switch (random.nextInt(3)) {
            case 0 -> List.of(settle, send);
            case 1 -> List.of(settle, new Move.Pass(3, List.of(send), Move.Return.NEVER));
            default -> List.of(new Move.Pass(3, List.of(settle), Move.Return.AS_RESULT), settle, send);
        };
        List<Move> plan = random.nextBoolean() ? race : List.of(new Move.Pass(2, race, Move.Return.NEVER));
        OrderTrial trial = new OrderTrial(stage);
        Deferred<Target> entrance = trial.defer();
        Target start = entrance.promise().as(Target.class);
        Target target = stage.settled(trial.actor(5).newTarget(Optional.of(start)));
        trial.actor(0).decide(target, List.of(new Move.Sleep(400)), entrance.resolver());
        trial.play(start, plan);
        stage.awaitNotes(target, 1);
        return () -> new OrderEvidence(plan, stage.await(target.read()));
    }

    @Override
    public Actor actor(int index) {
        return stage.cast.get(index);
    }

    @Override
    public long nextStamp() {
        return STAMPS.incrementAndGet();
    }

    @Override
    public Deferred<Target> defer() {
        return stage.client.newPromise();
    }

    @Override
    public void watch(Promise<Integer> result) {
        watched.add(result);
    }

    @Override
    public Target afterSettling(Target reference, boolean takeValue, List<Move> rest) {
        Target value = stage.settled(reference);
        return play(takeValue ? value : reference, rest);
    }

    @Override
    public Target afterSleeping(Target reference, int millis, List<Move> rest) {
        Waiting.sleep(millis);
        return play(reference, rest);
    }
}
