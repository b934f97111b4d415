package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The one kind of {@link Alarm}. */
public final class AlarmClock extends Durable<AlarmSteps> implements Alarm, AlarmSteps {
    private final Table<Integer, Timer> timers = table();
    private final List<Ring> rings = new ArrayList<>();

    @Override
    public void set(int id, Duration delay) {
        Instant due = now().plus(delay);
        timers.put(id, schedule(delay, steps -> steps.ring(id, due)));
    }

    @Override
    public Promise<Boolean> cancel(int id) {
        Objects.requireNonNull(timers.get(id)).cancel();
        return Promise.of(rings.stream().noneMatch(ring -> ring.id() == id));
    }

    @Override
    public void ring(int id, Instant due) {
        rings.add(new Ring(id, due, now(), uniqueId()));
    }

    @Override
    public Promise<Void> sleep(Duration delay) {
        return after(delay).wake();
    }

    @Override
    public Promise<Void> wake() {
        return Promise.done();
    }

    @Override
    public Promise<List<Ring>> read() {
        return Promise.of(rings);
    }
}
