package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positions on links into this kernel that have not arrived, though later ones have. They are either <em>missing</em>, and
 * will come, or their sender has {@linkplain Skips skipped} them. All stretches are in memory, but for the {@link OldSkips}.
 */
final class Gaps {
    /** Ends the key of a skip, unless its length alone says that it is one, as at cluster version 5. */
    private static final int SKIP = 1;

    /** Ends the key of a missing stretch that only happens to have that length. */
    private static final int NO_SKIP = 2;

    private final Store store;
    private final Table<Long> rows;
    private final OldSkips old;

    /** Each stretch's first position, by its last. */
    private final NavigableMap<Long, Long> missing = new TreeMap<>();

    private final NavigableMap<Long, Long> skipped = new TreeMap<>();

    Gaps(Store store, OldSkips old) {
        this.store = store;
        this.old = old;
        rows = store.table(Space.GAPS, (first, out) -> out.name(first), Decoder::name);
        for (Key key : rows.allKeys()) {
            long first = Objects.requireNonNull(rows.peek(key.major(), key.minor()));
            boolean isSkip = key.minor() == SKIP || (key.minor() != NO_SKIP && hasLengthOfSkip(first, key.major()));
            (isSkip ? skipped : missing).put(key.major(), first);
        }
    }

    /** Whether all the positions from {@code first} to {@code last} are missing. */
    boolean areMissing(long first, long last) {
        Map.Entry<Long, Long> stretch = missing.isEmpty() ? null : missing.ceilingEntry(last);
        return stretch != null && stretch.getValue() <= first;
    }

    boolean isSkipped(long position) {
        Key skip = nextSkip(position);
        return skip != null && skip.major() <= position;
    }

    /** The sequence number of the first frame from a kernel that is missing, or {@code otherwise}. */
    long firstMissing(int sender, long otherwise) {
        Map.Entry<Long, Long> gap = missing.isEmpty() ? null : missing.ceilingEntry(Position.of(sender, 0));
        return gap != null && Position.sender(gap.getKey()) == sender ? Position.sequence(gap.getValue()) : otherwise;
    }

    /** The kernels that have skipped any position. */
    Stream<Integer> skippers() {
        return skipped.keySet().stream().map(Position::sender).distinct();
    }

    /** The first skip of a position's link that ends there or later, as its first position and its last. */
    @Nullable
    Key nextSkip(long position) {
        int sender = Position.sender(position);
        Map.Entry<Long, Long> skip = skipped.isEmpty() ? null : skipped.ceilingEntry(position);
        if (skip == null || Position.sender(skip.getKey()) != sender) {
            return null;
        }
        NavigableMap<Long, Long> latest = latestSkips(sender);
        Key older = position < latest.firstEntry().getValue() && latest.size() >= OldSkips.IN_MEMORY
                ? old.ceiling(store.kernel(), position)
                : null;
        return older != null ? older : new Key(skip.getValue(), skip.getKey());
    }

    void addMissing(long first, long last) {
        missing.put(last, first);
        rows.put(last, hasLengthOfSkip(first, last) && store.version() >= Versions.V6 ? NO_SKIP : 0, first);
    }

    void addSkip(long first, long last) {
        skipped.put(last, first);
        rows.put(last, hasLengthOfSkip(first, last) ? 0 : SKIP, first);
        NavigableMap<Long, Long> latest = latestSkips(Position.sender(last));
        while (latest.size() > OldSkips.IN_MEMORY && store.version() >= Versions.V6) {
            Map.Entry<Long, Long> oldest = latest.pollFirstEntry();
            rows.remove(oldest.getKey(), hasLengthOfSkip(oldest.getValue(), oldest.getKey()) ? 0 : SKIP);
            old.add(store.kernel(), oldest.getValue(), oldest.getKey());
        }
    }

    /** Takes positions out of the stretch that was missing. */
    void fill(long first, long last) {
        Map.Entry<Long, Long> gap = Objects.requireNonNull(missing.ceilingEntry(last));
        missing.remove(gap.getKey());
        if (rows.remove(gap.getKey(), 0) == null) {
            rows.remove(gap.getKey(), NO_SKIP);
        }
        if (last < gap.getKey()) {
            addMissing(last + 1, gap.getKey());
        }
        if (gap.getValue() < first) {
            addMissing(gap.getValue(), first - 1);
        }
    }

    private NavigableMap<Long, Long> latestSkips(int sender) {
        return skipped.subMap(Position.of(sender, 0), true, Position.last(sender), true);
    }

    private static boolean hasLengthOfSkip(long first, long last) {
        return (last - first + 1) % Skips.V5_POSITIONS == 0;
    }
}
