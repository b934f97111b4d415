package dev.vatline.kernel.vat;

import dev.vatline.kernel.store.BlobDraft;
import dev.vatline.kernel.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes turns' large values a part at a time, so that other vats' commits go between them. A turn is also held while it
 * {@linkplain TimeWaits waits for its time to be confirmed}.
 *
 * <p>Until its last part is written, such a turn has changed nothing: its message waits in its object's stall, as a parked
 * turn's does, and its vat takes no other turn. All its effects then go into one small batch. If the leader changes first, or
 * the vat moves, the turn is forgotten and runs again.
 */
public final class HeldTurns {
    private final Store store;
    private final Vats vats;
    private final Continuations continuations;
    private final long mostBytes;
    private final Map<Long, HeldTurn> byVat = new HashMap<>();
    private final Deque<HeldTurn> unwritten = new ArrayDeque<>();
    private long unwrittenBytes;

    /** @param mostBytes past this much in memory, values are written at once */
    public HeldTurns(Store store, Vats vats, Continuations continuations, long mostBytes) {
        this.store = store;
        this.vats = vats;
        this.continuations = continuations;
        this.mostBytes = mostBytes;
    }

    /** Deletes what the last leader had half written, and has its held turns run again. */
    public void resume() {
        BlobDraft.discardAll(store).forEach(this::runAgain);
    }

    /** The turn may have been an earlier leader's. */
    void runAgain(long vat) {
        remove(vat);
        continuations.timers.resume(vat);
        wake(vat);
    }

    public boolean isWriting() {
        return !unwritten.isEmpty();
    }

    /** Writes a part for the oldest turn, and returns its size. */
    public int writePart() {
        HeldTurn oldest = unwritten.element();
        int bytes = oldest.writePart();
        unwrittenBytes -= bytes;
        store.noteBytes(bytes);
        if (oldest.unwrittenBytes() == 0) {
            wake(unwritten.remove().actor.vat());
        }
        return bytes;
    }

    /** Forgets a vat's held turn, if it has one. */
    public void remove(long vat) {
        HeldTurn turn = byVat.get(vat);
        if (turn != null) {
            release(vat);
            turn.forget();
        }
    }

    /** Holds a vat's turn no longer. Unless that now takes effect, its values go. */
    void release(long vat) {
        HeldTurn turn = byVat.remove(vat);
        if (turn != null) {
            unwritten.remove(turn);
            unwrittenBytes -= turn.unwrittenBytes();
            turn.close();
            continuations.timers.resume(vat);
        }
    }

    public boolean has(long vat) {
        return !byVat.isEmpty() && byVat.containsKey(vat);
    }

    /** The first deadline that a vat's held turn sets, which its later timers must wait for, or {@link Timers#ALL}. */
    public long firstDueMillis(long vat) {
        HeldTurn turn = byVat.isEmpty() ? null : byVat.get(vat);
        return turn == null ? Timers.ALL : turn.firstDueMillis;
    }

    void add(HeldTurn turn) {
        byVat.put(turn.actor.vat(), turn);
        if (turn.unwrittenBytes() > 0) {
            unwritten.add(turn);
        }
        unwrittenBytes += turn.unwrittenBytes();
        while (unwrittenBytes > mostBytes) {
            writePart();
        }
    }

    /** A vat's held turn, if all of it has been written. */
    @Nullable
    HeldTurn written(long vat) {
        HeldTurn turn = byVat.get(vat);
        return turn != null && turn.unwrittenBytes() == 0 ? turn : null;
    }

    void wake(long vat) {
        if (vats.has(vat)) {
            vats.wake(vats.edit(vat));
        }
    }
}
