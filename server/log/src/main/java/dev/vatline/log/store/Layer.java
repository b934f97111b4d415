package dev.vatline.log.store;

import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that changed between two checkpoints. One that came and went in that time leaves nothing here. */
final class Layer {
    static final int PREFETCHED_CELLS = 64;

    private final @Nullable CellTable[] tables = new CellTable[ReplicaRows.SPACES];
    private final RowArena arena;

    private final int[] spaces = new int[PREFETCHED_CELLS];
    private final int[] hashes = new int[PREFETCHED_CELLS];
    private final int[] lines = new int[PREFETCHED_CELLS * RowArena.MOST_LINES];

    /** Keeps the compiler from dropping the reads that only prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    private long tableBytes;
    private boolean hasDeletions;

    Layer(SlabPool pool) {
        this(new RowArena(pool, 0));
    }

    private Layer(RowArena arena) {
        this.arena = arena;
    }

    /** The empty layer that follows this one. */
    Layer successor() {
        Layer next = new Layer(arena.successor());
        for (int space = 0; space < tables.length; space++) {
            CellTable table = tables[space];
            next.tables[space] = table == null ? null : table.successor(next.arena);
        }
        return next;
    }

    /** The layer as it is now, for another thread to read. */
    Layer copy() {
        Layer copy = new Layer(arena.copy());
        for (int space = 0; space < tables.length; space++) {
            CellTable table = tables[space];
            copy.tables[space] = table == null ? null : table.copy(copy.arena);
        }
        return copy;
    }

    long heapBytes() {
        return arena.heapBytes() + tableBytes;
    }

    Stream<byte[]> slabs() {
        return arena.slabs();
    }

    boolean hasDeletions() {
        return hasDeletions;
    }

    boolean hasSpace(int space) {
        CellTable table = tables[space];
        return table != null && !table.isEmpty();
    }

    /** The cell is good until the next write or search. */
    @Nullable
    Cell find(Cell probe) {
        CellTable table = tables[probe.space()];
        return table == null ? null : table.find(probe);
    }

    /**
     * Brings what these changes will replace into the processor's cache. Each write would wait for memory twice, once for
     * its bucket and once for its cell. In loops this short, those waits overlap.
     */
    void prefetch(Cell[] changes, int count) {
        int known = 0;
        for (int index = 0; index < count; index++) {
            spaces[known] = changes[index].space();
            hashes[known] = changes[index].keyHash();
            known += tables[spaces[known]] == null ? 0 : 1;
        }
        long sum = 0;
        for (int index = 0; index < known; index++) {
            sum += Objects.requireNonNull(tables[spaces[index]]).touchBucket(hashes[index]);
        }
        int lineCount = 0;
        for (int index = 0; index < count; index++) {
            Cell change = changes[index];
            CellTable table = change.isFresh ? null : tables[change.space()];
            if (table != null) {
                lineCount =
                        RowArena.listLines(table.guessAddress(change.hash), PackedRow.sizeOf(change), lines, lineCount);
            }
        }
        touched = sum + arena.touch(lines, lineCount);
    }

    /** As {@link CellTable#write}. */
    void write(Cell change, boolean isAbsentBeneath) {
        CellTable table = tables[change.space()];
        if (table == null) {
            table = new CellTable(arena);
            tables[change.space()] = table;
        }
        tableBytes -= table.heapBytes();
        hasDeletions |= table.write(change, isAbsentBeneath);
        tableBytes += table.heapBytes();
    }

    /** The cells are good until the next write. */
    Iterator<Cell> scan(Cell from, Cell to, boolean descending) {
        CellTable table = tables[from.space()];
        if (table == null) {
            return Collections.emptyIterator();
        }
        tableBytes -= table.heapBytes();
        Iterator<Cell> cells = table.scan(from, to, descending);
        tableBytes += table.heapBytes();
        return cells;
    }

    /** Another thread may call this once the layer is no longer written. */
    Cell[] sorted(int space) {
        CellTable table = tables[space];
        return table == null ? new Cell[0] : table.sorted();
    }
}
