package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The positions that this kernel has left unused on one link, since lost commits may have given them to other frames. A fence could
 * otherwise name a new frame and be satisfied by a lost one, or the other way round. A skipped position does not pass.
 *
 * <p>A link skips just before its next frame, so an idle one costs nothing. The skip is stored, sent and acknowledged as a
 * {@link Bundle} with no frames. See journal/design/skipping-lost-numbers.md.
 */
final class Skips {
    /** At cluster version 5 a link skips this many after an override, and its sender keeps no row of that. */
    static final long V5_POSITIONS = 1 << 30;

    /** @param total how many positions the link has skipped with this skip and all before it */
    record Skip(long first, long total) {
        void write(Encoder out) {
            out.number(first).number(total);
        }

        static Skip read(Decoder in) {
            return new Skip(in.amount(), in.amount());
        }
    }

    private final int peer;
    private final Store store;
    private final Doubts doubts;
    private final Table<Skip> rows;
    private final OldSkips old;

    /** The first sequence number of each of the latest skips, by its last. */
    private final NavigableMap<Long, Long> firstByLast = new TreeMap<>();

    private long skipped;
    private long lastSkipped;

    Skips(int peer, Store store, Doubts doubts, Table<Skip> rows, OldSkips old) {
        this.peer = peer;
        this.store = store;
        this.doubts = doubts;
        this.rows = rows;
        this.old = old;
        for (long last : rows.minors(peer, 0, Integer.MAX_VALUE)) {
            note(Objects.requireNonNull(rows.peek(peer, last)), last);
        }
    }

    /** Whether the link must skip before its next frame. */
    boolean isDue() {
        return skipped < doubts.skippedPositions() && store.version() >= Versions.V6;
    }

    /** Skips all that is due after a sequence number, and returns the last that it has skipped. */
    long take(long sent) {
        long first = sent + 1;
        long last = first + doubts.skippedPositions() - skipped - 1;
        Skip skip = new Skip(first, doubts.skippedPositions());
        rows.add(peer, last, skip);
        note(skip, last);
        return last;
    }

    /** Moves all but the latest skips out of memory, once the receiver has had them. */
    void putOldAway(long acknowledged) {
        while (firstByLast.size() > OldSkips.IN_MEMORY && firstByLast.firstKey() <= acknowledged) {
            Map.Entry<Long, Long> skip = firstByLast.pollFirstEntry();
            rows.remove(peer, skip.getKey());
            old.add(peer, position(skip.getValue()), position(skip.getKey()));
        }
    }

    boolean has(long sequence) {
        if (firstByLast.size() >= OldSkips.IN_MEMORY
                && sequence < firstByLast.firstEntry().getValue()) {
            Key skip = old.ceiling(peer, position(sequence));
            return skip != null && skip.major() <= position(sequence);
        }
        Map.Entry<Long, Long> skip = sequence > lastSkipped ? null : firstByLast.ceilingEntry(sequence);
        return skip != null && skip.getValue() <= sequence;
    }

    /** How many real frames there are in the whole bundles after one sequence number, up to another. */
    long framesBetween(long after, long through) {
        long positions = through - after;
        if (after < lastSkipped) {
            for (Map.Entry<Long, Long> skip :
                    firstByLast.subMap(after, false, through, true).entrySet()) {
                positions -= skip.getKey() - skip.getValue() + 1;
            }
        }
        return positions % V5_POSITIONS;
    }

    private long position(long sequence) {
        return Position.of(store.kernel(), sequence);
    }

    private void note(Skip skip, long last) {
        firstByLast.put(last, skip.first);
        skipped = skip.total;
        lastSkipped = last;
    }
}
