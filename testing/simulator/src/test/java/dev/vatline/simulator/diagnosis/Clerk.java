package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import java.time.Duration;

final class Clerk extends Durable<DeskSteps> implements Desk, DeskSteps {
    private final Table<String, Desk> files = table();
    private final Table<Long, Deferred<Long>> hoard = table();
    private Resolver<Desk> gate;
    private Resolver<Long> pending;
    private Desk kept;
    private long pings;

    @Override
    public Desk dam() {
        Deferred<Desk> dam = newPromise();
        gate = dam.resolver();
        return dam.promise().as(Desk.class);
    }

    @Override
    public void open(Desk beyond) {
        gate.resolve(beyond);
        gate = null;
    }

    @Override
    public Promise<Long> stuck() {
        Deferred<Long> result = newPromise();
        pending = result.resolver();
        return result.promise();
    }

    @Override
    public void answer(long value) {
        pending.resolve(value);
        pending = null;
    }

    @Override
    public Desk self() {
        return this;
    }

    @Override
    public Promise<Long> ping() {
        return Promise.of(++pings);
    }

    @Override
    public void take(byte[] load) {}

    @Override
    public Promise<Long> poke(Desk other) {
        return other.ping();
    }

    @Override
    public Promise<Long> plusOne(Desk other) {
        return follow(other.stuck());
    }

    @Override
    public Promise<Long> chain(Desk other) {
        return follow(other.self().self().ping());
    }

    @Override
    public Promise<Long> follow(Promise<Long> other) {
        return after(other).add(other);
    }

    @Override
    public void answerAfter(Promise<Long> other) {
        after(other).pass(pending, other);
        pending = null;
    }

    @Override
    public Promise<Long> delegate(Desk other) {
        Deferred<Long> result = newPromise();
        other.accept(result.resolver());
        return result.promise();
    }

    @Override
    public void accept(Resolver<Long> resolver) {
        pending = resolver;
    }

    @Override
    public Promise<Long> bounce(Desk partner, int times, Desk last) {
        return times == 0 ? last.ping() : partner.bounce(this, times - 1, last);
    }

    @Override
    public Promise<Long> sleep() {
        return after(Duration.ofDays(2)).wake();
    }

    @Override
    public Promise<Void> flood(Desk other, int messages) {
        Promise<Void> room = null;
        for (int i = 0; i < messages; i++) {
            other.take(new byte[4096]);
            if (i == 8) {
                room = room(other);
            }
        }
        return room;
    }

    @Override
    public Desk kept() {
        return kept;
    }

    @Override
    public Promise<Long> echo(Promise<Long> other) {
        return other;
    }

    @Override
    public Promise<Long> relay(Desk other, Promise<Long> promise) {
        return follow(other.echo(promise));
    }

    @Override
    public void tell(Desk other, long value) {
        other.answer(value);
    }

    @Override
    public Desk spawn() {
        return new Clerk();
    }

    @Override
    public void keep(Desk other) {
        kept = other;
    }

    @Override
    public void file(String key, Desk other) {
        files.put(key, other);
    }

    @Override
    public void hoardSteps(int steps) {
        for (int i = 0; i < steps; i++) {
            Deferred<Long> made = newPromise();
            hoard.put(uniqueId(), made);
            var _ = after(made.promise()).wake();
        }
    }

    @Override
    public void hoard(int promises) {
        for (int i = 0; i < promises; i++) {
            hoard.put(uniqueId(), newPromise());
        }
    }

    @Override
    public Promise<Long> add(Promise<Long> result) {
        return Promise.of(result.get() + 1);
    }

    @Override
    public void pass(Resolver<Long> to, Promise<Long> result) {
        to.forward(result);
    }

    @Override
    public Promise<Long> wake() {
        return Promise.of(kept == null ? 0L : 1L);
    }
}
