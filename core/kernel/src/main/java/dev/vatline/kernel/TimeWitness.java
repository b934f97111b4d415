package dev.vatline.kernel;

/** Confirms a kernel's time where that could be far behind, as after a sleep that its machine has not noticed. */
public interface TimeWitness {
    long NO_DOUBT = 0;
    TimeWitness NONE = new TimeWitness() {};

    /** Has the time confirmed after this moment, and returns the question's number, which never falls. Or {@link #NO_DOUBT}. */
    default long ask() {
        return NO_DOUBT;
    }

    /** The last question that has been answered. The kernel has been told any correction that it led to. */
    default long answered() {
        return NO_DOUBT;
    }
}
