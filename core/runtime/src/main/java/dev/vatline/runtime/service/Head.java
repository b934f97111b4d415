package dev.vatline.runtime.service;

import dev.vatline.values.Outcomes;

/**
 * The first call of a lane, which is the only one that can be attempted.
 *
 * @param worker the last to be given it
 * @param mayHaveRun in an attempt that has failed or was lost
 * @param trouble how the last of those ended, or empty
 */
record Head(String lane, long sinceMillis, int attempts, long worker, boolean mayHaveRun, String trouble) {
    private static final int TROUBLE_CHARS = 200;

    static Head of(String lane, long sinceMillis) {
        return new Head(lane, sinceMillis, 0, 0, false, "");
    }

    Head givenTo(long taker) {
        return new Head(lane, sinceMillis, attempts + 1, taker, mayHaveRun, trouble);
    }

    Head failed(boolean mayHaveBegun, String how) {
        return new Head(
                lane,
                sinceMillis,
                attempts,
                worker,
                mayHaveRun || mayHaveBegun,
                "attempt " + attempts + " ended with " + Outcomes.shorten(how, TROUBLE_CHARS));
    }
}
