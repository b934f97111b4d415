package dev.vatline.simulator.scenario;

/** The steps of a {@link VatPuppet}. */
interface Continuations {
    void resume(int script, Thing promise);

    void proceed(int script);
}
