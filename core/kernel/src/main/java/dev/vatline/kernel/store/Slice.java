package dev.vatline.kernel.store;

import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.Portion;

/** Measures one task's run, by its time and by the rows and bytes that it handles. */
public final class Slice {
    private final Store store;
    private final Pressure pressure;
    private final long startEffort;
    private final long startBytes;
    private final long startNanos;

    public Slice(Store store, Pressure pressure) {
        this.store = store;
        this.pressure = pressure;
        startEffort = store.effort();
        startBytes = store.handledBytes();
        startNanos = pressure.nanos();
    }

    public long elapsedNanos() {
        return pressure.nanos() - startNanos;
    }

    /** Whether others should have a turn, after this many steps. */
    public boolean isOver(int steps) {
        return steps >= Costs.SLICE_STEPS || Costs.nanos(elapsedNanos(), bytes()) >= Costs.QUANTUM_NANOS;
    }

    /** Its cost without that of its rows. */
    public long bulkNanos(long elapsedNanos) {
        return Costs.nanos(elapsedNanos >= Portion.NANOS ? elapsedNanos : 0, store.handledBytes() - startBytes);
    }

    /** Each changed row counts as one of the usual size. */
    long bytes() {
        return (store.effort() - startEffort) * Table.USUAL_ROW_BYTES;
    }
}
