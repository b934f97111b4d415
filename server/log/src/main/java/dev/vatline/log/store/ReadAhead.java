package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers point reads and short scans from runs of rows that were read in one sweep. Names and queue positions count up, so rows that
 * went to disk together are mostly wanted again together, and a row in a sweep costs a tenth of a point read.
 *
 * <p>Sweeps pay for themselves. Each space has a credit, which grows when a run saves a read and is spent on sweeps. A
 * space that is read at random has only a trickle of credit, and so wastes a few percent at most.
 */
final class ReadAhead {
    /** The rows themselves. */
    interface Source {
        byte @Nullable [] get(byte[] key);

        /** The first rows from a key on, with none left out. It may stop short of the limit anywhere. */
        List<Row> sweep(byte[] from, int limit);
    }

    // Credit is counted in quarters of what it costs to sweep one row.
    private static final int ROW_COST = 4;
    private static final int SEEK_COST = 16 * ROW_COST;
    private static final int SAVED_READ = 8 * ROW_COST;
    private static final int TRICKLE = 1;
    private static final int MOST_CREDIT = 8192 * ROW_COST;

    private static final int LEAST_ROWS = 16;
    private static final int MOST_ROWS = 512;
    private static final int MOST_TRIALS = 32;
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** It holds every row from {@code from} to its last. */
    private static final class Run {
        final byte[] from;
        final byte[][] keys;
        final byte[][] values;
        long heapBytes;

        Run(byte[] from, List<Row> rows) {
            this.from = from;
            keys = new byte[rows.size()][];
            values = new byte[rows.size()][];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = rows.get(index).key();
                values[index] = rows.get(index).value();
                heapBytes += ROW_OVERHEAD_BYTES + keys[index].length + values[index].length;
            }
        }

        /** As {@link Arrays#binarySearch}. */
        int indexOf(byte[] key) {
            return Arrays.binarySearch(keys, key, Arrays::compareUnsigned);
        }

        int countBefore(byte[] key) {
            int index = indexOf(key);
            return index < 0 ? -index - 1 : index;
        }

        boolean reaches(byte[] key) {
            return Arrays.compareUnsigned(keys[keys.length - 1], key) >= 0;
        }
    }

    private final Source source;
    private final long mostBytes;
    private final NavigableMap<byte[], Run> runs = new TreeMap<>(Arrays::compareUnsigned);
    private final ArrayDeque<Run> oldestFirst = new ArrayDeque<>();

    /** The latest runs that only the trickle paid for. Most are never used, and many would slow every search. */
    private final ArrayDeque<Run> trials = new ArrayDeque<>();

    private final int[] credits = new int[256];
    private long heapBytes;

    ReadAhead(Source source, long mostBytes) {
        this.source = source;
        this.mostBytes = mostBytes;
    }

    synchronized byte @Nullable [] get(byte[] key) {
        Run run = runOver(key, key);
        if (run == null) {
            return source.get(key);
        }
        int index = run.indexOf(key);
        return index < 0 ? null : run.values[index];
    }

    /** The rows with {@code from <= key < to}, or null unless one run has them all. */
    synchronized @Nullable List<Row> scan(byte[] from, byte[] to) {
        Run run = runOver(from, to);
        return run == null
                ? null
                : IntStream.range(run.countBefore(from), run.countBefore(to))
                        .mapToObj(index -> new Row(run.keys[index], run.values[index]))
                        .toList();
    }

    /** Must follow each change to the source, before anyone relies on seeing that change. */
    synchronized void forget() {
        runs.clear();
        oldestFirst.clear();
        trials.clear();
        heapBytes = 0;
    }

    /** A run that reaches from one key to another, if there is one or the space's credit pays for one. */
    private @Nullable Run runOver(byte[] first, byte[] last) {
        int space = first.length == 0 ? 0 : first[0] & 0xFF;
        Map.Entry<byte[], Run> before = runs.floorEntry(first);
        if (before != null && before.getValue().reaches(last)) {
            credits[space] = Math.min(MOST_CREDIT, credits[space] + SAVED_READ);
            return before.getValue();
        }
        credits[space] += TRICKLE;
        int limit = Math.min(MOST_ROWS, (credits[space] - SEEK_COST) / ROW_COST);
        if (limit < LEAST_ROWS) {
            return null;
        }
        credits[space] -= SEEK_COST + limit * ROW_COST;
        List<Row> rows = source.sweep(first, limit);
        if (rows.isEmpty()) {
            return null;
        }
        Run run = new Run(first, rows);
        keep(run, limit == LEAST_ROWS);
        return run.reaches(last) ? run : null;
    }

    private void keep(Run run, boolean isTrial) {
        if (isTrial && trials.add(run) && trials.size() > MOST_TRIALS) {
            Run stale = trials.remove();
            runs.remove(stale.from, stale);
        }
        runs.put(run.from, run);
        oldestFirst.add(run);
        heapBytes += run.heapBytes;
        while (heapBytes > mostBytes) {
            Run oldest = oldestFirst.remove();
            runs.remove(oldest.from, oldest);
            heapBytes -= oldest.heapBytes;
        }
    }
}
