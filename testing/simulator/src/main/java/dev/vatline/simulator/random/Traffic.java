package dev.vatline.simulator.random;

/** One feature's calls and their checker, beside a run's programs. Making one sets it up, before any fault. */
interface Traffic {
    void start();

    /** Comes as soon as the faults have ended, before the operator's changes have. */
    default void healed() {}

    /** Comes once the world has healed. Every call must have an outcome, and no vat or client is left behind. */
    void finish();

    /** The same for the vats of a cluster that was restored from a backup, where none of this traffic's clients is. */
    void finishIn(Inspector restored);
}
