package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.order.Exports;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The first two releases noted that an object's rows had mentioned a name, but not whether it was the object's own. This looks. */
final class SelfMentions implements Migration {
    // What formats 1 to 3 store for an object's RowHistory.
    private static final int SOME_NAME = 3;
    private static final int OWN_NAME = 4;
    private static final int OTHER_NAMES = 5;

    /** For format 4. Only an object that is moving can still be in doubt, and the safe answer is that it has mentioned itself. */
    static int renumber(int history) {
        return history > SOME_NAME ? history - 1 : history;
    }

    /** A position is the key of the last export that was passed, or of the last row that was searched. */
    @Override
    public byte @Nullable [] step(StoredGroup kernel, byte[] position) {
        byte[] last = position;
        while (last != null && !kernel.isStepFull()) {
            boolean isSearching = last.length > 0 && Space.of(last) == Space.OBJECT_ROWS;
            last = isSearching ? searchRowAfter(kernel, last) : visitExportAfter(kernel, last);
        }
        return last;
    }

    private static byte @Nullable [] visitExportAfter(StoredGroup kernel, byte[] last) {
        Rows.Row export = kernel.next(new byte[] {Space.EXPORTS.code()}, last);
        if (export == null) {
            return null;
        }
        long vat = new Decoder(export.value()).name();
        boolean needsSearch = export.value()[historyOffset(export.value())] == SOME_NAME
                && kernel.rows().get(Key.toBytes(Space.VATS, vat, 0)) != null;
        return needsSearch ? rowsOf(Key.of(export.key()).major()) : export.key();
    }

    private static byte[] searchRowAfter(StoredGroup kernel, byte[] last) {
        long object = ByteBuffer.wrap(last).getLong(1);
        Rows.Row row = kernel.next(rowsOf(object), Arrays.equals(last, rowsOf(object)) ? Migration.start() : last);
        if (row != null && !Exports.mentions(Decoder.whole(row.value(), Value::read), object)) {
            return row.key();
        }
        byte[] key = Key.toBytes(Space.EXPORTS, object, 0);
        byte[] export = Objects.requireNonNull(kernel.rows().get(key)).clone();
        export[historyOffset(export)] = (byte) (row == null ? OTHER_NAMES : OWN_NAME);
        kernel.rows().put(key, export);
        return key;
    }

    private static byte[] rowsOf(long object) {
        return Key.toBytes(Space.OBJECT_ROWS, object, new byte[0]);
    }

    private static int historyOffset(byte[] export) {
        Decoder in = new Decoder(export);
        in.name();
        in.name();
        in.number();
        in.number();
        return in.offset();
    }
}
