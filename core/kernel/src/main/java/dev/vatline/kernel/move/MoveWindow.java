package dev.vatline.kernel.move;

import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Vats;
import java.util.HashMap;
import java.util.Map;

/**
 * The vats that this leader has asked to have moved, and whose moves have not ended. A move takes a dozen commits in a row, so many
 * must share them. A vat counts by its size, since large ones would only slow each other. See journal/design/moving-many-vats.md.
 */
public final class MoveWindow {
    private static final int SMALL_VATS = 1024;
    private static final int LARGE_VATS = 8;

    /** A vat counts once more for each time that it has saved this much. */
    private static final long SMALL_BYTES = 16 << 10;

    /** A vat whose move has not started after this long is passed over, so that it holds up no other. */
    private static final long PATIENCE_MILLIS = 5000;

    private record Asked(long sinceMillis, int weight) {}

    private final Vats vats;
    private final SavedSizes sizes;
    private final MoveTables moves;
    private final Moving moving;
    private final Map<Long, Asked> asked = new HashMap<>();
    private int room = SMALL_VATS;
    private long departures;

    public MoveWindow(Vats vats, SavedSizes sizes, MoveTables moves, Moving moving) {
        this.vats = vats;
        this.sizes = sizes;
        this.moves = moves;
        this.moving = moving;
    }

    /** Forgets the vats that have gone or will not go. */
    public void review(long nowMillis) {
        asked.entrySet().removeIf(each -> {
            boolean hasGone = !moves.leaving.has(each.getKey()) && !vats.has(each.getKey());
            boolean isOver = hasGone
                    || (nowMillis - each.getValue().sinceMillis > PATIENCE_MILLIS && !moves.leaving.has(each.getKey()));
            departures += hasGone ? 1 : 0;
            room += isOver ? each.getValue().weight : 0;
            return isOver;
        });
    }

    /** How many more small vats it takes, as of the last review. */
    public int room() {
        return room;
    }

    /** How many of those that were asked for have gone. */
    long departures() {
        return departures;
    }

    boolean has(long vat) {
        return asked.containsKey(vat);
    }

    /** Does nothing for a vat that cannot move. */
    public void ask(long vat, int kernel, long nowMillis) {
        if (moving.ask(vat, kernel) && !has(vat)) {
            int weight = (int) Math.min(1 + sizes.of(vat).bytes() / SMALL_BYTES, SMALL_VATS / LARGE_VATS);
            asked.put(vat, new Asked(nowMillis, weight));
            room -= weight;
        }
    }
}
