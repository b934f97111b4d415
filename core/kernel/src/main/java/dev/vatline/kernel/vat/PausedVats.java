package dev.vatline.kernel.vat;

import dev.vatline.kernel.turn.Surroundings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The paused vats that have work waiting. They cost nothing until the pauses change, and are then looked at a few in each step.
 * A new leader wakes them all, and so finds them again.
 */
public final class PausedVats {
    /** How often the kernel looks at the pauses, if it has nothing else to do. */
    private static final long LOOK_MILLIS = 250;

    private static final int STEP_VATS = 128;

    private final Vats vats;
    private final Surroundings surroundings;
    private final TimeWaits timeWaits;
    private final Set<Long> waiting = new LinkedHashSet<>();
    private final Deque<Long> unreviewed = new ArrayDeque<>();

    /** As they were when the last review began. */
    private List<String> pauses = List.of();

    PausedVats(Vats vats, Surroundings surroundings, TimeWaits timeWaits) {
        this.vats = vats;
        this.surroundings = surroundings;
        this.timeWaits = timeWaits;
    }

    /** The pause that stops this vat may come and go between two looks, so the vat is reviewed once in any case. */
    public void add(long vat) {
        if (waiting.add(vat)) {
            timeWaits.notePause(vat, true);
            unreviewed.add(vat);
        }
    }

    /** Follows the leaving or the end of a vat. */
    void forget(long vat) {
        if (waiting.remove(vat)) {
            timeWaits.notePause(vat, false);
        }
    }

    public void wakeResumed() {
        if (waiting.isEmpty()) {
            unreviewed.clear();
            return;
        }
        List<String> now = surroundings.pauses();
        if (!now.equals(pauses)) {
            pauses = now;
            unreviewed.clear();
            unreviewed.addAll(waiting);
        }
        for (int count = 0; count < STEP_VATS && !unreviewed.isEmpty(); count++) {
            long vat = unreviewed.remove();
            if (!vats.has(vat)) {
                // A vat that moves has gone some time before its move ends.
                forget(vat);
            } else if (waiting.contains(vat) && !surroundings.isPaused(vats.nameOf(vat))) {
                forget(vat);
                vats.wake(vat);
            }
        }
    }

    /** Or {@link Long#MAX_VALUE}. */
    public long millisUntilDue() {
        return waiting.isEmpty() ? Long.MAX_VALUE : unreviewed.isEmpty() ? LOOK_MILLIS : 0;
    }
}
