package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The positions on links into this kernel that have not arrived, though later ones have. There are few, all in memory. */
final class Gaps {
    private final Table<Long> rows;

    /** Each gap's first position, by its last. */
    private final NavigableMap<Long, Long> firstByLast = new TreeMap<>();

    Gaps(Store store) {
        rows = store.table(Space.GAPS, (first, out) -> out.name(first), Decoder::name);
        rows.allKeys().forEach(key -> firstByLast.put(key.major(), Objects.requireNonNull(rows.peek(key.major(), 0))));
    }

    /** Whether one gap has all the positions from {@code first} to {@code last}. */
    boolean covers(long first, long last) {
        Map.Entry<Long, Long> gap = firstByLast.isEmpty() ? null : firstByLast.ceilingEntry(last);
        return gap != null && gap.getValue() <= first;
    }

    /** The sequence number of the first frame from a kernel that is missing, or {@code otherwise}. */
    long firstMissing(int sender, long otherwise) {
        Map.Entry<Long, Long> gap = firstByLast.isEmpty() ? null : firstByLast.ceilingEntry(Position.of(sender, 0));
        // A gap that has shrunk to skips alone lacks no frame.
        while (gap != null
                && Position.sender(gap.getKey()) == sender
                && Skips.framesAmong(gap.getKey() - gap.getValue() + 1) == 0) {
            gap = firstByLast.higherEntry(gap.getKey());
        }
        return gap != null && Position.sender(gap.getKey()) == sender ? Position.sequence(gap.getValue()) : otherwise;
    }

    /** The gaps that have shrunk to skips alone, each as its first position and its last. */
    Stream<Key> skips() {
        return firstByLast.entrySet().stream()
                .filter(gap -> Skips.framesAmong(gap.getKey() - gap.getValue() + 1) == 0)
                .map(gap -> new Key(gap.getValue(), gap.getKey()));
    }

    void add(long first, long last) {
        firstByLast.put(last, first);
        rows.put(last, 0, first);
    }

    /** Takes a position out of its gap. */
    void fill(long position) {
        Map.Entry<Long, Long> gap = Objects.requireNonNull(firstByLast.ceilingEntry(position));
        if (position < gap.getKey()) {
            add(position + 1, gap.getKey());
        } else {
            firstByLast.remove(position);
            rows.remove(position, 0);
        }
        if (gap.getValue() < position) {
            add(gap.getValue(), position - 1);
        }
    }
}
