package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one {@link Layer}, where each cell has an address. Small cells are {@linkplain PackedRow packed} into
 * chunks. The slot that was freed last is used first, so rows that come and go stay in the processor's cache.
 */
final class RowArena {
    private static final int OFFSET_BITS = 16;
    private static final int CHUNK_BYTES = 1 << OFFSET_BITS;
    private static final int SLOT_STEP_BYTES = 16;
    private static final int LARGEST_SLOT_BYTES = 1024;
    private static final int NO_SLOT = -1;

    /** For each size, a free slot. Its header is the address of the next. */
    private final int[] freeSlots = new int[LARGEST_SLOT_BYTES / SLOT_STEP_BYTES + 1];

    /** These keep the value that they were given. The address of one is the complement of its index. */
    private final List<@Nullable Cell> large = new ArrayList<>();

    private byte[][] chunks = {new byte[LARGEST_SLOT_BYTES]};
    private int lastChunkBytes;
    private long heapBytes;

    RowArena() {
        Arrays.fill(freeSlots, NO_SLOT);
    }

    /** A copy that is only to be read. */
    RowArena copy() {
        RowArena copy = new RowArena();
        copy.chunks = Arrays.stream(chunks).map(byte[]::clone).toArray(byte[][]::new);
        copy.large.addAll(large);
        return copy;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Copies a cell in, and returns its address. */
    int add(Cell cell, boolean isFresh) {
        int sizeBytes = PackedRow.sizeOf(cell);
        if (sizeBytes > LARGEST_SLOT_BYTES) {
            large.add(cell.detached().withFreshness(isFresh));
            heapBytes += Cell.HEAP_BYTES + sizeBytes;
            return ~(large.size() - 1);
        }
        int address = takeSlot(Math.ceilDiv(sizeBytes, SLOT_STEP_BYTES));
        PackedRow.write(chunk(address), offset(address), cell, isFresh);
        return address;
    }

    void remove(int address) {
        if (address < 0) {
            heapBytes -= Cell.HEAP_BYTES + PackedRow.sizeOf(cell(address));
            large.set(~address, null);
            return;
        }
        int steps = Math.ceilDiv(PackedRow.size(chunk(address), offset(address)), SLOT_STEP_BYTES);
        PackedRow.setHeader(chunk(address), offset(address), freeSlots[steps]);
        freeSlots[steps] = address;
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

    /** Reads the start of a cell, for the sake of having it in the processor's cache. */
    int touch(int address) {
        return address < 0 ? 0 : PackedRow.header(chunk(address), offset(address));
    }

    boolean hasKeyOf(int address, Cell probe) {
        return (address < 0
                        ? cell(address).compareTo(probe)
                        : PackedRow.compare(chunk(address), offset(address), probe))
                == 0;
    }

    private int takeSlot(int steps) {
        int address = freeSlots[steps];
        if (address != NO_SLOT) {
            freeSlots[steps] = PackedRow.header(chunk(address), offset(address));
            return address;
        }
        int slotBytes = steps * SLOT_STEP_BYTES;
        if (lastChunkBytes + slotBytes > chunks[chunks.length - 1].length) {
            grow();
        }
        address = (chunks.length - 1) << OFFSET_BITS | lastChunkBytes;
        lastChunkBytes += slotBytes;
        heapBytes += slotBytes;
        return address;
    }

    /** The first chunk starts small, for the sake of idle replicas. */
    private void grow() {
        if (chunks[0].length < CHUNK_BYTES) {
            chunks[0] = Arrays.copyOf(chunks[0], 2 * chunks[0].length);
        } else {
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = new byte[CHUNK_BYTES];
            lastChunkBytes = 0;
        }
    }

    private byte[] chunk(int address) {
        return chunks[address >>> OFFSET_BITS];
    }

    private static int offset(int address) {
        return address & (CHUNK_BYTES - 1);
    }
}
