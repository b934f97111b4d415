package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rows that changed between two checkpoints. A space is put in order only if somebody scans it. */
final class Layer {
    /** A cell, its two arrays' headers, and its places in a hash table and perhaps a tree. */
    static final int CELL_BYTES = 128;

    private static final int MOST_UNSCANNED_LAYERS = 4;

    private static final class Space {
        final HashMap<Cell, Cell> cells = new HashMap<>();

        @Nullable
        TreeSet<Cell> ordered;

        int unscannedLayers;
    }

    private final @Nullable Space[] spaces = new Space[256];
    private long heapBytes;
    private boolean hasDeletions;

    /** An empty layer that keeps in order what this one does, since sorting a full space stalls its loop. */
    Layer successor() {
        Layer next = new Layer();
        for (int number = 0; number < spaces.length; number++) {
            Space space = spaces[number];
            if (space != null && space.ordered != null && space.unscannedLayers < MOST_UNSCANNED_LAYERS) {
                next.space(number).ordered = new TreeSet<>();
                next.space(number).unscannedLayers = space.unscannedLayers + 1;
            }
        }
        return next;
    }

    long heapBytes() {
        return heapBytes;
    }

    boolean hasDeletions() {
        return hasDeletions;
    }

    boolean hasSpace(int number) {
        Space space = spaces[number];
        return space != null && !space.cells.isEmpty();
    }

    @Nullable
    Cell find(Cell probe) {
        Space space = spaces[probe.space()];
        return space == null ? null : space.cells.get(probe);
    }

    /** @param isAbsentBeneath whether the layers beneath are known to lack the row, unless this one has deleted it */
    void write(Cell change, byte @Nullable [] value, boolean isAbsentBeneath) {
        Space space = space(change.space());
        Cell cell = space.cells.putIfAbsent(change, change);
        if (cell == null) {
            cell = change;
            cell.isFresh = isAbsentBeneath;
            if (space.ordered != null) {
                space.ordered.add(cell);
            }
        } else {
            heapBytes -= bytesOf(cell);
        }
        cell.value = value;
        if (value == null && cell.isFresh) {
            space.cells.remove(cell);
            if (space.ordered != null) {
                space.ordered.remove(cell);
            }
        } else {
            heapBytes += bytesOf(cell);
            hasDeletions |= value == null;
        }
    }

    Iterator<Cell> scan(byte[] from, byte[] to, boolean descending) {
        Space space = space(from[0] & 0xFF);
        if (space.ordered == null) {
            space.ordered = new TreeSet<>(Arrays.asList(CellSort.sorted(space.cells.values())));
        }
        space.unscannedLayers = 0;
        NavigableSet<Cell> range = space.ordered.subSet(new Cell(from), true, new Cell(to), false);
        return descending ? range.descendingIterator() : range.iterator();
    }

    /** Adds every cell, in order. Another thread may call this once the layer is no longer written. */
    void addSortedTo(List<Cell> all) {
        for (Space space : spaces) {
            if (space != null) {
                Collections.addAll(all, CellSort.sorted(space.cells.values()));
            }
        }
    }

    /** The cells as they are now, in no order. Their keys and values are shared, since those never change. */
    List<Cell> copyCells() {
        List<Cell> copies = new ArrayList<>();
        for (Space space : spaces) {
            if (space != null) {
                space.cells.values().forEach(cell -> copies.add(new Cell(cell)));
            }
        }
        return copies;
    }

    private Space space(int number) {
        Space space = spaces[number];
        if (space == null) {
            space = new Space();
            spaces[number] = space;
        }
        return space;
    }

    private static long bytesOf(Cell cell) {
        return (long) CELL_BYTES + cell.key().length + (cell.value == null ? 0 : cell.value.length);
    }
}
