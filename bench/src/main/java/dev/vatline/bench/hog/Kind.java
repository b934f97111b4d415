package dev.vatline.bench.hog;

/** The ways to take too much. Each is described in the manual's page on performance. */
public enum Kind {
    HOT,
    BURST,
    BULK,
    COMPUTE,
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
