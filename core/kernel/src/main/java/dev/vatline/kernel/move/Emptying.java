package dev.vatline.kernel.move;

import dev.vatline.base.Names;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks for all of a kernel's vats to be moved, a few at a time. A new leader starts again. */
public final class Emptying {
    private static final int MOST_AT_ONCE = 8;
    private static final int STEP_VATS = 256;

    /** A vat whose move has not started after this long is passed over, so that it holds up no other. */
    private static final long PATIENCE_MILLIS = 5000;

    /** The pause between two walks through the vats doubles up to this while none leaves. */
    private static final long LONGEST_REST_MILLIS = 60_000;

    private final Vats vats;
    private final MoveTables moves;
    private final Moving moving;
    private final Map<Long, Long> askedMillis = new HashMap<>();
    private long lastVat = Names.NONE;
    private long restMillis;
    private long nextWalkMillis = Long.MIN_VALUE;

    public Emptying(Vats vats, MoveTables moves, Moving moving) {
        this.vats = vats;
        this.moves = moves;
        this.moving = moving;
    }

    /** A vat always gets the same one of {@code targets}, so asking twice does no harm. */
    public void askMore(List<Integer> targets, boolean hasVats, long nowMillis) {
        if (askedMillis.keySet().removeIf(vat -> !vats.has(vat)) || !hasVats) {
            restMillis = 0;
            nextWalkMillis = nowMillis;
        }
        if (!hasVats || nowMillis < nextWalkMillis) {
            return;
        }
        askedMillis
                .entrySet()
                .removeIf(
                        asked -> nowMillis - asked.getValue() > PATIENCE_MILLIS && !moves.leaving.has(asked.getKey()));
        List<Vat> next = vats.after(lastVat, STEP_VATS);
        for (Vat vat : next) {
            if (askedMillis.size() >= MOST_AT_ONCE) {
                return;
            }
            lastVat = vat.id;
            if (!vat.isSession
                    && !askedMillis.containsKey(vat.id)
                    && moving.ask(vat.id, targets.get(spread(vat.id, targets.size())))) {
                askedMillis.put(vat.id, nowMillis);
            }
        }
        if (next.size() < STEP_VATS) {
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
