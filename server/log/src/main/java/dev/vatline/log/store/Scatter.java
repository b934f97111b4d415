package dev.vatline.log.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the tables that grow at random places, as idempotency keys do. If their new rows became resident, each checkpoint would
 * pack and write all their pages again, and so a row would cost more with each one before it.
 *
 * <p>A table's rows have the same first {@linkplain Cell#keyWord word}, which is their <em>owner</em>.
 */
final class Scatter {
    /** An owner whose new rows fall on fewer pages is probably adding to the ends of some queues. */
    private static final int LEAST_PAGES = 8;

    private Scatter() {}

    /**
     * The positions of the changes to such owners' rows that are not resident. There are none while all their pages that get new rows
     * are small enough together.
     *
     * @param changes in order
     */
    static BitSet among(List<Cell> changes, SortedRows resident, long affordableBytes) {
        Map<Integer, List<SortedRows.Share>> sharesByStart = new HashMap<>();
        long bytes = 0;
        for (int from = 0, to = 0; from < changes.size(); from = to) {
            long owner = changes.get(from).keyWord(0);
            int surplusOfNewRows = 0;
            for (; to < changes.size() && changes.get(to).keyWord(0) == owner; to++) {
                Cell change = changes.get(to);
                if (!change.isDeletion()) {
                    surplusOfNewRows += change.isFresh && change.hasLongKey() ? 1 : -1;
                }
            }
            // Rows that are changed are in use, so a table that has more of those stays in memory.
            if (surplusOfNewRows < LEAST_PAGES) {
                continue;
            }
            List<SortedRows.Share> shares = resident.sharesOf(changes.subList(from, to));
            int[] pageBytes = shares.stream()
                    .filter(share -> share.changes().stream().anyMatch(change -> change.isFresh))
                    .mapToInt(share -> share.page().sizeBytes())
                    .toArray();
            if (pageBytes.length >= LEAST_PAGES) {
                sharesByStart.put(from, shares);
                bytes += Arrays.stream(pageBytes).sum();
            }
        }
        BitSet scattered = new BitSet();
        if (bytes > affordableBytes) {
            sharesByStart.forEach((start, shares) -> markAbsent(shares, start, scattered));
        }
        return scattered;
    }

    private static void markAbsent(List<SortedRows.Share> shares, int start, BitSet absent) {
        int position = start;
        for (SortedRows.Share share : shares) {
            for (Cell change : share.changes()) {
                absent.set(position++, share.page().find(change) == null);
            }
        }
    }
}
