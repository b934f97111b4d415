package dev.vatline.kernel.move;

import dev.vatline.base.Names;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import java.util.List;

/** Asks for all of a kernel's vats to be moved, as many at a time as the {@link MoveWindow} takes. A new leader starts again. */
public final class Emptying {
    private static final int STEP_VATS = 256;

    /** The pause between two walks through the vats doubles up to this while none leaves. */
    private static final long LONGEST_REST_MILLIS = 60_000;

    private final Vats vats;
    private final MoveWindow window;
    private long lastVat = Names.NONE;
    private long seenDepartures;
    private long restMillis;
    private long nextWalkMillis = Long.MIN_VALUE;

    public Emptying(Vats vats, MoveWindow window) {
        this.vats = vats;
        this.window = window;
    }

    /** A vat always gets the same one of {@code targets}, so asking twice does no harm. */
    public void askMore(List<Integer> targets, boolean hasVats, long nowMillis) {
        window.review(nowMillis);
        if (window.departures() > seenDepartures || !hasVats) {
            seenDepartures = window.departures();
            restMillis = 0;
            nextWalkMillis = nowMillis;
        }
        if (!hasVats || nowMillis < nextWalkMillis || window.room() <= 0) {
            return;
        }
        int limit = Math.min(STEP_VATS, window.room() + 1);
        List<Vat> next = vats.after(lastVat, limit);
        for (Vat vat : next) {
            if (window.room() <= 0) {
                return;
            }
            lastVat = vat.id;
            if (!window.has(vat.id)) {
                window.ask(vat.id, targets.get(spread(vat.id, targets.size())), nowMillis);
            }
        }
        if (next.size() < limit) {
            lastVat = Names.NONE;
            restMillis = Math.clamp(2 * restMillis, 1, LONGEST_REST_MILLIS);
            nextWalkMillis = nowMillis + restMillis;
        }
    }

    /** Serial numbers often differ by a constant, so they are mixed first. */
    private static int spread(long vat, int count) {
        return Math.floorMod((vat * 0x9E37_79B9_7F4A_7C15L) >>> 32, count);
    }
}
