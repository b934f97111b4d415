package dev.vatline.kernel.store;

import dev.vatline.kernel.flow.Costs;
import java.util.function.LongSupplier;

/** Measures one task's run, by its time and by the rows and bytes that it handles. */
public final class Slice {
    private final Store store;
    private final LongSupplier clock;
    private final long startEffort;
    private final long startNanos;

    public Slice(Store store, LongSupplier nanos) {
        this.store = store;
        clock = nanos;
        startEffort = store.effort();
        startNanos = nanos.getAsLong();
    }

    public long costNanos() {
        return Costs.nanos(clock.getAsLong() - startNanos, bytes());
    }

    /** Whether others should have a turn, after this many steps. */
    public boolean isOver(int steps) {
        return steps >= Costs.SLICE_STEPS || costNanos() >= Costs.QUANTUM_NANOS;
    }

    public boolean isHeavy() {
        return Costs.isHeavy(clock.getAsLong() - startNanos, bytes());
    }

    /** Each changed row counts as one of the usual size. */
    private long bytes() {
        return (store.effort() - startEffort) * Table.USUAL_ROW_BYTES;
    }
}
