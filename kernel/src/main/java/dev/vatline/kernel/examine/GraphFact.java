package dev.vatline.kernel.examine;

/** What one row of a consistent cut says about which objects are alive. See {@link ObjectGraph}. */
public sealed interface GraphFact {
    /** Something is on its way to this object. */
    record Alive(long name) implements GraphFact {}

    /** A vat whose rows may be in two kernels, or in none. */
    record MovingVat(long vat) implements GraphFact {}

    /** An object's count. */
    record Counted(long object, long vat, long count) implements GraphFact {}

    /**
     * A c-list entry for an object, or for a settled promise.
     *
     * @param outcome what the promise's value mentions
     */
    record Held(long holder, long name, long weight, long mentions, long[] outcome) implements GraphFact {}

    /** What an object's fields, or one row of its tables, mention. */
    record Mentioned(long owner, long[] names) implements GraphFact {}
}
