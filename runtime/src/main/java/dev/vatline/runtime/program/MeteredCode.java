package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Classes that {@link Metering} has rewritten, whose turns run on a budget. */
public abstract class MeteredCode implements Code {
    private TurnBudget budget;

    MeteredCode(TurnBudget budget) {
        this.budget = budget;
    }

    /** Lets a test of many runaway turns wait less for each. */
    void limitProcessorTime(Duration limit) {
        budget = budget.withTime(limit);
    }

    @Override
    public void startBudget() {
        Meter.current().start(budget);
    }

    @Override
    public <T extends @Nullable Object> T readSaved(Supplier<T> read) {
        return Meter.current().excuseReading(read);
    }

    @Override
    public void checkBudget() {
        Meter.current().throwIfAborted();
    }

    @Override
    public void endBudget() {
        Meter.current().end();
    }

    @Override
    public void noteThrown(Throwable error) {
        Meter.current().noteThrown(error);
    }
}
