package dev.vatline.simulator.random;

/** The one step of a {@link Player}. */
interface Cues {
    void wake(Performer.Parcel message);
}
