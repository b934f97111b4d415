package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Renames the class, a field and a step, removes a field, and adds a field and a method, which it calls. */
@SavedAs(FirstMeter.SAVED_NAME)
public final class SecondMeter extends Durable<SecondSteps> implements NewerMeter, SecondSteps {
    private final List<Mark> marks = new ArrayList<>();

    @SavedAs("turns")
    private int allTurns;

    private long secondTurns;

    @Override
    public Promise<Void> lap(int lap, Duration delay, Meter other) {
        mark(lap, Leg.CALL);
        return after(delay).conclude(lap, other);
    }

    @Override
    public Promise<Void> conclude(int lap, Meter other) {
        mark(lap, Leg.STEP);
        return Promise.of(other).as(NewerMeter.class).relayAnew(lap);
    }

    @Override
    public Promise<Void> relay(int lap) {
        return relayAnew(lap);
    }

    @Override
    public Promise<Void> relayAnew(int lap) {
        mark(lap, Leg.RELAY);
        return Promise.done();
    }

    @Override
    public Promise<List<Mark>> read() {
        return Promise.of(marks);
    }

    private void mark(int lap, Leg leg) {
        marks.add(new Mark(lap, leg, 2, ++allTurns, ++secondTurns));
    }
}
