package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The meter as it is first deployed. */
public final class FirstMeter extends Durable<FirstSteps> implements Meter, FirstSteps {
    static final String SAVED_NAME = "dev.vatline.audit.versions.FirstMeter";

    private final List<Mark> marks = new ArrayList<>();
    private int turns;
    private int firstTurns;

    @Override
    public Promise<Void> lap(int lap, Duration delay, Meter other) {
        mark(lap, Leg.CALL);
        return after(delay).finish(lap, other);
    }

    @Override
    public Promise<Void> finish(int lap, Meter other) {
        mark(lap, Leg.STEP);
        return other.relay(lap);
    }

    @Override
    public Promise<Void> relay(int lap) {
        mark(lap, Leg.RELAY);
        return Promise.done();
    }

    @Override
    public Promise<List<Mark>> read() {
        return Promise.of(marks);
    }

    private void mark(int lap, Leg leg) {
        marks.add(new Mark(lap, leg, 1, ++turns, ++firstTurns));
    }
}
