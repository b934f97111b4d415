package dev.vatline.kernel.store;

import dev.vatline.kernel.store.Slots.Slot;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that were lately added to a table which is too large for its cache. Most rows go within a round trip, or else lie
 * unused for long, like an unresolved promise. Those should not push out the rows that calls keep using, nor grow old in the heap.
 */
final class Newcomers<V> {
    /** A row has between one and two of these to be used. */
    private static final long PERIOD_MILLIS = 1_000;

    private List<Slot<V>> present = new ArrayList<>();
    private List<Slot<V>> earlier = List.of();
    private long sinceMillis;

    /** Does nothing once the present period has had {@code most}. */
    void add(Slot<V> slot, int most) {
        if (present.size() < most) {
            slot.isUnproven = true;
            present.add(slot);
        }
    }

    /** The rows that are still cached, and whose time to be used has run out. */
    List<Slot<V>> takeUnused(long nowMillis) {
        if (nowMillis - sinceMillis < PERIOD_MILLIS) {
            return List.of();
        }
        List<Slot<V>> unused = earlier.stream()
                .filter(slot -> slot.isUnproven && slot.value != null)
                .toList();
        earlier = present;
        present = new ArrayList<>();
        sinceMillis = nowMillis;
        return unused;
    }
}
