package dev.vatline.kernel.store;

/** Measures one piece of work, within a batch, by the rows and bytes that it handles. */
public final class Stint {
    private static final int HEAVY_BYTES = 64 << 10;

    private final Store store;
    private final long startEffort;

    public Stint(Store store) {
        this.store = store;
        startEffort = store.effort();
    }

    /** Each changed row counts as one of the usual size. */
    public long bytes() {
        return (store.effort() - startEffort) * Table.USUAL_ROW_BYTES;
    }

    /** Whether it has done so much that others should have a turn. */
    public boolean isHeavy() {
        return bytes() >= HEAVY_BYTES;
    }
}
