package dev.vatline.audit.vats;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one kind of {@link Producer}. It floods once. */
public final class Flood extends Durable<FloodSteps> implements Producer, FloodSteps {
    private final List<Promise<Integer>> results = new ArrayList<>();
    private @Nullable Timer listener;
    private int cutsHeard;

    @Override
    public Promise<List<Outcome>> flood(Target target, Actor forwarder, int calls) {
        Deferred<Target> held = newPromise();
        Target reference = forwarder.follow(held.promise().as(Target.class), List.of());
        listener = whenCut(reference, FloodSteps::wasCut);
        return more(reference, calls, held.resolver(), target);
    }

    @Override
    public Promise<List<Outcome>> more(Target reference, int calls, Resolver<Target> release, Target target) {
        send(reference);
        if (results.size() < calls) {
            return later().more(reference, calls, release, target);
        }
        release.resolve(target);
        List<Remote> awaited = new ArrayList<>(results);
        awaited.add(room(reference));
        return after(awaited).drained(reference);
    }

    @Override
    public Promise<List<Outcome>> drained(Target reference) {
        send(reference);
        renew(reference);
        send(reference);
        return after(results).report();
    }

    @Override
    public void wasCut() {
        cutsHeard++;
    }

    @Override
    public Promise<Integer> cutsHeard() {
        return Promise.of(cutsHeard);
    }

    @Override
    public Promise<List<Outcome>> report() {
        Objects.requireNonNull(listener).cancel();
        return Promise.of(results.stream().map(Outcome::of).toList());
    }

    private void send(Target reference) {
        results.add(reference.take(Note.numbered(results.size(), NOTE_BYTES)));
    }
}
