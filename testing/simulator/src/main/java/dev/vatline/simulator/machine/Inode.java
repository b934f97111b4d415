package dev.vatline.simulator.machine;

import java.util.random.RandomGenerator;

/** What a name in a simulated folder stands for. */
sealed interface Inode permits SimulatedFile, SimulatedFolder, SimulatedRows {
    /** Keeps what was synced, and any part of what was not. */
    void losePower(RandomGenerator random);

    /** Damages something, and returns false if there was nothing to damage. */
    boolean corrupt(RandomGenerator random);

    /** Whether it has damage that shows only when that very part is read. */
    default boolean hidesDamage() {
        return false;
    }

    /** Ends whatever {@link SimulatedDisk#misreadLastWrite} began. */
    default void readRightly() {}

    /** What a program would read now, with all of it synced. */
    Inode copy();

    long bytes();
}
