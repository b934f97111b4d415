package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one {@link Layer}, where each cell has an address. Small cells are {@linkplain PackedRow packed} into
 * chunks. The slot that was freed last is used first, so rows that come and go stay in the processor's cache.
 */
final class RowArena {
    /** An address is a chunk's number, and then this many bits that count steps into it. */
    private static final int OFFSET_BITS = 18;

    private static final int SLOT_STEP_BYTES = 16;
    private static final int LARGEST_SLOT_BYTES = 1024;

    /** The most cache lines of one cell that are fetched ahead. */
    static final int MOST_LINES = 6;

    private static final int LINE_STEPS = 64 / SLOT_STEP_BYTES;

    /** For each size, a stack of free slots. A linked list through the slots would miss the processor's cache at each one. */
    private final int[][] freeSlots = new int[LARGEST_SLOT_BYTES / SLOT_STEP_BYTES + 1][0];

    private final int[] freeCounts = new int[freeSlots.length];

    /** These keep the value that they were given. The address of one is the complement of its index. */
    private final List<@Nullable Cell> large = new ArrayList<>();

    private final SlabPool pool;
    private final long expectedBytes;
    private byte[][] chunks = {new byte[LARGEST_SLOT_BYTES]};
    private int lastChunkBytes;
    private long packedBytes;
    private long largeBytes;

    /** @param expectedBytes a guess at its {@link #packedBytes} */
    RowArena(SlabPool pool, long expectedBytes) {
        this.pool = pool;
        this.expectedBytes = expectedBytes;
    }

    /** A copy that is only to be read. */
    RowArena copy() {
        RowArena copy = new RowArena(pool, 0);
        copy.chunks = Arrays.stream(chunks).map(byte[]::clone).toArray(byte[][]::new);
        copy.large.addAll(large);
        return copy;
    }

    /** An empty one that expects as many rows as this has. */
    RowArena successor() {
        return new RowArena(pool, packedBytes);
    }

    Stream<byte[]> slabs() {
        return Arrays.stream(chunks);
    }

    long heapBytes() {
        return packedBytes + largeBytes;
    }

    /** Copies a cell in, and returns its address. */
    int add(Cell cell, boolean isFresh) {
        int sizeBytes = PackedRow.sizeOf(cell);
        if (sizeBytes > LARGEST_SLOT_BYTES) {
            large.add(cell.detached().withFreshness(isFresh));
            largeBytes += Cell.HEAP_BYTES + sizeBytes;
            return ~(large.size() - 1);
        }
        int address = takeSlot(Math.ceilDiv(sizeBytes, SLOT_STEP_BYTES));
        PackedRow.write(chunk(address), offset(address), cell, isFresh);
        return address;
    }

    void remove(int address) {
        if (address < 0) {
            largeBytes -= Cell.HEAP_BYTES + PackedRow.sizeOf(cell(address));
            large.set(~address, null);
            return;
        }
        int steps = Math.ceilDiv(PackedRow.size(chunk(address), offset(address)), SLOT_STEP_BYTES);
        if (freeCounts[steps] == freeSlots[steps].length) {
            freeSlots[steps] = Arrays.copyOf(freeSlots[steps], Math.max(1, 2 * freeCounts[steps]));
        }
        freeSlots[steps][freeCounts[steps]++] = address;
    }

    /** It is good until its address is removed. */
    Cell cell(int address) {

        return address < 0
                ? Objects.requireNonNull(large.get(~address))
                : PackedRow.read(chunk(address), offset(address));
    }

    boolean isFresh(int address) {
        return address < 0 ? cell(address).isFresh : PackedRow.isFresh(chunk(address), offset(address));
    }

    /** Adds to a list an address in each cache line of a cell of about this size, and returns the list's new length. */
    static int listLines(int address, int sizeBytes, int[] lines, int count) {
        if (address < 0) {
            return count;
        }
        int last = Math.min(Math.ceilDiv(sizeBytes, SLOT_STEP_BYTES), (MOST_LINES - 1) * LINE_STEPS);
        int end = count;
        for (int step = 0; step < last; step += LINE_STEPS) {
            lines[end++] = address + step;
        }
        lines[end] = address + last;
        return end + 1;
    }

    /** Reads at some addresses, for the sake of having them in the processor's cache. They may lie past a chunk's end. */
    int touch(int[] lines, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            byte[] chunk = chunks[Math.min(lines[index] >>> OFFSET_BITS, chunks.length - 1)];
            sum += chunk[Math.min(offset(lines[index]), chunk.length - 1)];
        }
        return sum;
    }

    boolean hasKeyOf(int address, Cell probe) {
        return (address < 0
                        ? cell(address).compareTo(probe)
                        : PackedRow.compare(chunk(address), offset(address), probe))
                == 0;
    }

    private int takeSlot(int steps) {
        if (freeCounts[steps] > 0) {
            return freeSlots[steps][--freeCounts[steps]];
        }
        int slotBytes = steps * SLOT_STEP_BYTES;
        if (lastChunkBytes + slotBytes > chunks[chunks.length - 1].length) {
            grow();
        }
        int address = (chunks.length - 1) << OFFSET_BITS | lastChunkBytes / SLOT_STEP_BYTES;
        lastChunkBytes += slotBytes;
        packedBytes += slotBytes;
        return address;
    }

    /** Chunks start small, for the sake of idle replicas. */
    private void grow() {
        int lastBytes = chunks[chunks.length - 1].length;
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        chunks[chunks.length - 1] =
                lastBytes < SlabPool.SMALL_BYTES ? new byte[2 * lastBytes] : pool.take(expectedBytes);
        lastChunkBytes = 0;
    }

    private byte[] chunk(int address) {
        return chunks[address >>> OFFSET_BITS];
    }

    private static int offset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) * SLOT_STEP_BYTES;
    }
}
