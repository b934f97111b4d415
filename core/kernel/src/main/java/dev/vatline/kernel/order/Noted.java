package dev.vatline.kernel.order;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** What {@link FenceNotes} know of an entry in memory. None of it is stored. */
abstract class Noted {
    /** A longer row is written with its fence. */
    static final int ROW_BYTES = 4 * Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** The number of the last note that has its fence. */
    long note;

    boolean isFenceApart;
    boolean isFenceOverdue;

    /** Whether the stored row has no fence. Its bytes are then in these words, since an array would be one more wait for memory. */
    private boolean isRowKnown;

    private long first;
    private long second;
    private long third;
    private long fourth;

    /** @param row padded with zeros to {@link #ROW_BYTES} */
    final void rememberRow(byte[] row) {
        isRowKnown = true;
        first = word(row, 0);
        second = word(row, 1);
        third = word(row, 2);
        fourth = word(row, 3);
    }

    final void forgetRow() {
        isRowKnown = false;
    }

    final boolean hasRow(byte[] row) {
        return isRowKnown
                && first == word(row, 0)
                && second == word(row, 1)
                && third == word(row, 2)
                && fourth == word(row, 3);
    }

    private static long word(byte[] row, int index) {
        return (long) WORD.get(row, index * Long.BYTES);
    }
}
