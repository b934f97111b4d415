package dev.vatline.bench.hog;

/** The ways to take too much. Each is described in the manual's page on performance. */
public enum Kind {
    HOT,
    BURST,
    BULK,
    COMPUTE,
    SLOW,
    TIMERS,
    DIRECTORY,
    ROWS,
    RING,
    PROMISES,
    STATE,
    ENDING,
    LARGE,
    TURNS,
    CROWD,
    DEAF,
    HUGE,
    POISON
}
