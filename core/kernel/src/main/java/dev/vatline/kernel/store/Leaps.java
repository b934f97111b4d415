package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The stretches of a kernel's time that it went past at a stroke, on the word of a clock. They may never have passed, so
 * they do not count toward the life of a key or a session.
 */
public final class Leaps {
    private static final byte[] KEY = {Space.HEADER.code(), 'L'};
    private static final int MOST_LEAPS = 32;

    private record Leap(long fromMillis, long toMillis) {
        long millisAfter(long sinceMillis) {
            return Math.max(0, toMillis - Math.max(fromMillis, sinceMillis));
        }

        void write(Encoder out) {
            out.number(fromMillis).number(toMillis);
        }

        static Leap read(Decoder in) {
            return new Leap(in.number(), in.number());
        }
    }

    private final Store store;

    /** In order, and apart from each other. */
    private final List<Leap> leaps = new ArrayList<>();

    private boolean isSaved = true;

    Leaps(Store store) {
        this.store = store;
        byte[] row = store.rows().get(KEY);
        if (row != null) {
            leaps.addAll(Decoder.whole(row, in -> in.list(Leap::read)));
        }
    }

    /** Notes that the kernel has got to its present time from this one at a stroke. */
    public void addFrom(long fromMillis) {
        if (fromMillis >= store.timeMillis()) {
            return;
        }
        isSaved = false;
        Leap added = new Leap(fromMillis, store.timeMillis());
        while (!leaps.isEmpty() && leaps.getLast().toMillis >= added.fromMillis) {
            Leap last = leaps.removeLast();
            added = new Leap(Math.min(last.fromMillis, added.fromMillis), Math.max(last.toMillis, added.toMillis));
        }
        leaps.add(added);
        if (leaps.size() > MOST_LEAPS) {
            // To take a leap for a later one can only lengthen a life.
            Leap oldest = leaps.removeFirst();
            Leap next = leaps.getFirst();
            leaps.set(0, new Leap(next.fromMillis - oldest.millisAfter(0), next.toMillis));
        }
    }

    /** How much is left of a life that began at {@code sinceMillis}. It is not positive if that is over. */
    public long remainingMillis(long sinceMillis, long lifeMillis) {
        long measuredMillis = store.timeMillis() - sinceMillis;
        for (Leap leap : leaps) {
            measuredMillis -= leap.millisAfter(sinceMillis);
        }
        return lifeMillis - Math.max(0, measuredMillis);
    }

    /** Comes last before a flush. Like the time itself, leaps are saved only along with other changes. */
    public void seal() {
        if (!isSaved && store.hasChanges()) {
            isSaved = true;
            store.rowsToChange().put(KEY, new Encoder().list(leaps, Leap::write).finish());
        }
    }
}
