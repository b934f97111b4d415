package dev.vatline.log.store;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Puts cells in order. Comparing two of them waits for memory four times, so it sorts numbers instead: each has the
 * first bytes in which the keys differ at all, and then its cell's index. Only ties are compared.
 */
final class CellSort {
    /** Keys are told apart by this many of their first bytes, or else compared. */
    private static final int HEAD_BYTES = 48;

    private CellSort() {}

    static Cell[] sorted(Cell[] cells) {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(cells.length);
        int[] positions = varyingPositions(cells, (Long.SIZE - 1 - indexBits) / Byte.SIZE);
        long[] ranks = new long[cells.length];
        Arrays.setAll(ranks, index -> pick(cells[index], positions) << indexBits | index);
        Arrays.sort(ranks);

        Cell[] sorted = new Cell[cells.length];
        Arrays.setAll(sorted, index -> cells[(int) (ranks[index] & ((1L << indexBits) - 1))]);
        for (int start = 0, end = 1; start < sorted.length; start = end++) {
            while (end < sorted.length && ranks[end] >> indexBits == ranks[start] >> indexBits) {
                end++;
            }
            Arrays.sort(sorted, start, end);
        }
        return sorted;
    }

    private static int[] varyingPositions(Cell[] cells, int limit) {
        byte[] first = Arrays.copyOf(cells.length == 0 ? new byte[0] : cells[0].key(), HEAD_BYTES);
        boolean[] varies = new boolean[HEAD_BYTES];
        int longest = Math.min(HEAD_BYTES, cells.length == 0 ? 0 : cells[0].keyLength());
        for (Cell cell : cells) {
            longest = Math.clamp(cell.keyLength(), longest, HEAD_BYTES);
            for (int position = 0; position < longest; position++) {
                varies[position] |= byteAt(cell, position) != first[position];
            }
        }
        return IntStream.range(0, HEAD_BYTES)
                .filter(position -> varies[position])
                .limit(limit)
                .toArray();
    }

    private static long pick(Cell key, int[] positions) {
        long picked = 0;
        for (int position : positions) {
            picked = picked << Byte.SIZE | (byteAt(key, position) & 0xFF);
        }
        return picked;
    }

    /** A short key is padded with zeros, which can make a tie but never a wrong order. */
    private static byte byteAt(Cell key, int position) {
        return position < key.keyLength() ? key.keys[key.keyFrom + position] : 0;
    }
}
