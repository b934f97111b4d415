package dev.vatline.log.store;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Puts cells in order. Comparing two of them waits for memory four times, so it sorts numbers instead: each has the
 * first bits in which the keys differ at all, and then its cell's index. Only ties are compared.
 */
final class CellSort {
    /** Keys are told apart by this many of their first words, or else compared. */
    private static final int HEAD_WORDS = 6;

    private CellSort() {}

    /** @param cells by index. Each is asked for three times, and kept only the last time. */
    static Cell[] sorted(int count, IntFunction<Cell> cells) {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        long[] masks = firstBits(varyingBits(count, cells), Long.SIZE - 1 - indexBits);
        long[] ranks = new long[count];
        for (int index = 0; index < count; index++) {
            ranks[index] = pick(cells.apply(index), masks) << indexBits | index;
        }
        Arrays.sort(ranks);
        Cell[] sorted = new Cell[count];
        for (int index = 0; index < count; index++) {
            sorted[index] = cells.apply((int) (ranks[index] & ((1L << indexBits) - 1)));
        }
        for (int start = 0, end = 1; start < count; start = end++) {
            while (end < count && ranks[end] >> indexBits == ranks[start] >> indexBits) {
                end++;
            }
            Arrays.sort(sorted, start, end);
        }
        return sorted;
    }

    private static long[] varyingBits(int count, IntFunction<Cell> cells) {
        long[] first = new long[HEAD_WORDS];
        long[] masks = new long[HEAD_WORDS];
        for (int index = 0; index < count; index++) {
            Cell cell = cells.apply(index);
            for (int word = 0; word < HEAD_WORDS; word++) {
                long bits = cell.keyWordAt(word * Long.BYTES);
                first[word] = index == 0 ? bits : first[word];
                masks[word] |= bits ^ first[word];
            }
        }
        return masks;
    }

    /** Clears all but the first few bits that are set. */
    private static long[] firstBits(long[] masks, int limit) {
        int left = limit;
        for (int word = 0; word < masks.length; word++) {
            while (Long.bitCount(masks[word]) > left) {
                masks[word] -= Long.lowestOneBit(masks[word]);
            }
            left -= Long.bitCount(masks[word]);
        }
        return masks;
    }

    private static long pick(Cell key, long[] masks) {
        long picked = 0;
        for (int word = 0; word < masks.length; word++) {
            if (masks[word] != 0) {
                picked = picked << Long.bitCount(masks[word])
                        | Long.compress(key.keyWordAt(word * Long.BYTES), masks[word]);
            }
        }
        return picked;
    }
}
