package dev.vatline.kernel.order;

import java.util.HashMap;
import java.util.Map;

/** Decides which of one turn's sends {@linkplain dev.vatline.wire.Act.Trail trail} one that was taken, and so pass a cut. */
public final class Trails {
    private final Map<Long, Boolean> hasTakenSend = new HashMap<>();
    private boolean isNext;

    /** Comes before the turn's first send. */
    public void expect(long reference) {
        hasTakenSend.put(reference, false);
    }

    public void beginOne() {
        isNext = true;
    }

    /** Asked once for each send. */
    boolean excuses(long reference) {
        boolean isExcused = isNext && hasTakenSend.getOrDefault(reference, false);
        isNext = false;
        return isExcused;
    }

    void noteTaken(long reference) {
        hasTakenSend.replace(reference, true);
    }
}
