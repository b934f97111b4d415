package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.TimeWitness;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Turn;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The vats whose last turn read a time that a {@link TimeWitness} has yet to confirm. That turn is {@linkplain HeldTurns held},
 * and runs again if the time proves to be later. One answer also covers all that was waiting for the vat when it asked.
 */
public final class TimeWaits {
    /** A turn whose time is older than this at the answer runs again. */
    private static final long STALE_MILLIS = 1_000;

    /** Longer than an answer can take. A loop of steps needs no mail, and must still ask again. */
    private static final long COVER_MILLIS = 4_000;

    /** The minor key of a paused vat's row. */
    private static final long PAUSED = 1;

    /** What a vat may do on the strength of its last question. It is not saved. */
    static final class Cover {
        private static final long ALL = Long.MAX_VALUE;

        private final long mailEnd;
        private long untilMillis;
        private long heapWaitSinceMillis = Long.MAX_VALUE;
        private long noticesEnd = ALL;

        private Cover(long untilMillis, long mailEnd) {
            this.untilMillis = untilMillis;
            this.mailEnd = mailEnd;
        }

        /** The mail at the head counts too, since it can settle promises before it is taken. */
        private boolean holds(Vat vat, long nowMillis) {
            return nowMillis < untilMillis
                    && Math.min(vat.inbox.head() + 1, vat.inbox.tail()) <= mailEnd
                    && vat.notices.head() <= noticesEnd;
        }
    }

    private record Wait(long question, long sinceMillis, long turnBytes) {}

    public TimeWitness witness = TimeWitness.NONE;

    private final Store store;
    private final HeldTurns heldTurns;
    private final long mostBytes;
    private final SequencedMap<Long, Wait> byVat = new LinkedHashMap<>();

    /** The same vats, and the {@linkplain PausedVats paused} ones, for the next leader to wake. */
    private final Table<Boolean> saved;

    private long turnsBytes;

    /** @param mostBytes past this much, turns are not held but run again */
    public TimeWaits(Store store, HeldTurns heldTurns, long mostBytes) {
        this.store = store;
        this.heldTurns = heldTurns;
        this.mostBytes = mostBytes;
        saved = store.table(Space.TIME_WAITS, (always, out) -> out.flag(always), Decoder::flag);
    }

    /** Has the turns run again that the last leader was waiting with. */
    public void resume() {
        saved.allKeys().forEach(key -> {
            saved.remove(key.major(), key.minor());
            heldTurns.runAgain(key.major());
        });
    }

    /** Release 0.6.0 also wakes a vat that has such a row. */
    void notePause(long vat, boolean waits) {
        if (waits) {
            saved.put(vat, PAUSED, true);
        } else {
            saved.remove(vat, PAUSED);
        }
    }

    public boolean has(long vat) {
        return !byVat.isEmpty() && byVat.containsKey(vat);
    }

    public void wakeAnswered() {
        while (!byVat.isEmpty() && byVat.firstEntry().getValue().question <= witness.answered()) {
            var first = byVat.pollFirstEntry();
            turnsBytes -= first.getValue().turnBytes;
            end(first.getKey(), store.timeMillis() - first.getValue().sinceMillis > STALE_MILLIS);
        }
    }

    /** The notices that a vat gives itself in a slice follow from what is covered. One that came between slices is news. */
    public static void sliceStarts(Vat vat) {
        if (vat.timeCover != null && vat.timeCover.noticesEnd == vat.notices.tail()) {
            vat.timeCover.noticesEnd = Cover.ALL;
        }
    }

    public static void sliceEnds(Vat vat) {
        if (vat.timeCover != null && vat.timeCover.noticesEnd == Cover.ALL) {
            vat.timeCover.noticesEnd = vat.notices.tail();
        }
    }

    /** The alarm of a paced object is no news either. It only lets what the vat had already taken go on. */
    public static void coverNextNotice(Vat vat) {
        if (vat.timeCover != null && vat.timeCover.noticesEnd == vat.notices.tail()) {
            vat.timeCover.noticesEnd++;
        }
    }

    /** A cover does not run out while its vat waits for memory. A slow turn could otherwise lose one while it waits for the other, for ever. */
    static void noteHeapWait(Vat vat, boolean goesOn, long nowMillis) {
        Cover cover = vat.timeCover;
        if (cover != null) {
            cover.untilMillis += Math.max(0, nowMillis - cover.heapWaitSinceMillis);
            cover.heapWaitSinceMillis = goesOn ? nowMillis : Long.MAX_VALUE;
        }
    }

    /** Follows a turn that has read the time, and returns whether its vat now waits. */
    boolean startIfInDoubt(Vat vat, Turn turn) {
        boolean isCovered = vat.timeCover != null && vat.timeCover.holds(vat, store.timeMillis());
        long question = isCovered ? TimeWitness.NO_DOUBT : witness.ask();
        if (question == TimeWitness.NO_DOUBT) {
            return false;
        }
        Wait wait = new Wait(question, store.timeMillis(), HeldTurn.sizeBytes(turn));
        byVat.put(vat.id, wait);
        saved.add(vat.id, 0, true);
        turnsBytes += wait.turnBytes;
        vat.timeCover = new Cover(store.timeMillis() + COVER_MILLIS, vat.inbox.tail());
        return true;
    }

    boolean isOverfull() {
        return turnsBytes > mostBytes;
    }

    private void end(long vat, boolean isStale) {
        saved.remove(vat, 0);
        if (isStale) {
            heldTurns.runAgain(vat);
        } else {
            heldTurns.wake(vat);
        }
    }
}
