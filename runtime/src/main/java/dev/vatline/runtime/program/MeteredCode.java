package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;
import java.time.Duration;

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
