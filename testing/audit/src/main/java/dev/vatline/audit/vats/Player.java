package dev.vatline.audit.vats;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The one kind of {@link Actor}. */
public final class Player extends Durable<PlayerSteps> implements Actor, PlayerSteps {
    private List<Actor> cast = List.of();
    private long stamp;

    @Override
    public Promise<Void> meet(List<Actor> cast) {
        this.cast = cast;
        return Promise.done();
    }

    @Override
    public Actor colleague(int index) {
        return cast.get(index);
    }

    @Override
    public Target newTarget(Optional<Target> entrance) {
        return new Recorder(entrance);
    }

    @Override
    public Target follow(Target reference, List<Move> plan) {
        return new Turn().play(reference, plan);
    }

    @Override
    public void decide(Target reference, List<Move> plan, Resolver<Target> resolver) {
        resolver.forward(Promise.of(follow(reference, plan)));
    }

    @Override
    public Target resume(Target reference, boolean takeValue, List<Move> plan) {
        return follow(takeValue ? Promise.of(reference).get() : reference, plan);
    }

    @Override
    public Promise<List<Integer>> fill(Inbox inbox, int count) {
        List<Promise<Integer>> answers =
                IntStream.range(0, count).mapToObj(inbox::put).toList();
        return after(answers).gather(answers);
    }

    @Override
    public Promise<List<Integer>> gather(List<Promise<Integer>> results) {
        return Promise.of(results.stream().map(Promise::get).toList());
    }

    @Override
    public Account newAccount(long cents) {
        return new Purse(cents);
    }

    @Override
    public Alarm newAlarm() {
        return new AlarmClock();
    }

    @Override
    public Bead newBead() {
        return new RingBead();
    }

    @Override
    public Bead giveBack(Bead bead, Duration delay) {
        return after(delay).answer(bead);
    }

    @Override
    public Bead answer(Bead bead) {
        return bead;
    }

    private final class Turn implements Holder {
        @Override
        public Actor actor(int index) {
            return cast.get(index);
        }

        @Override
        public long nextStamp() {
            return stamp++;
        }

        @Override
        public Deferred<Target> defer() {
            return newPromise();
        }

        @Override
        public void watch(Promise<Integer> result) {
            after(result).gather(List.of(result));
        }

        @Override
        public Target afterSettling(Target reference, boolean takeValue, List<Move> rest) {
            return after(reference).resume(reference, takeValue, rest);
        }

        @Override
        public Target afterSleeping(Target reference, int millis, List<Move> rest) {
            return after(Duration.ofMillis(millis)).resume(reference, false, rest);
        }
    }
}
