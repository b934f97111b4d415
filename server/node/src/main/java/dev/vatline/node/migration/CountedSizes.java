package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The first release kept no {@link SavedSizes}. The next two counted its rows while they served, and may not have finished. */
final class CountedSizes implements Migration {
    /** Its value is the first key that has not been counted. */
    private static final byte[] UNCOUNTED_KEY = {Space.HEADER.code(), 2};

    /** A position is the last key that was counted, or a space's code alone. */
    @Override
    public byte @Nullable [] step(StoredGroup kernel, byte[] position) {
        if (position.length == 0) {
            return firstPosition(kernel);
        }
        Space space = Space.of(position);
        byte[] next = Migration.ofRows(space, CountedSizes::count).step(kernel, position);
        int following = SavedSizes.SPACES.indexOf(space) + 1;
        return next != null || following == SavedSizes.SPACES.size()
                ? next
                : new byte[] {SavedSizes.SPACES.get(following).code()};
    }

    private static byte @Nullable [] firstPosition(StoredGroup kernel) {
        byte[] uncounted = kernel.rows().get(UNCOUNTED_KEY);
        kernel.rows().delete(UNCOUNTED_KEY);
        if (kernel.all(Space.SAVED_SIZES).findAny().isEmpty()) {
            return new byte[] {SavedSizes.SPACES.getFirst().code()};
        }
        return uncounted == null ? null : Arrays.copyOf(uncounted, Math.max(1, uncounted.length - 1));
    }

    private static void count(StoredGroup kernel, Rows.Row row) {
        Space space = Space.of(row.key());
        long holder = ByteBuffer.wrap(row.key()).getLong(1);
        Store store = kernel.store();
        if (space == Space.OBJECT_ROWS) {
            byte[] export = kernel.rows().get(Key.toBytes(Space.EXPORTS, holder, 0));
            long vat = export == null ? holder : new Decoder(export).name();
            store.savedSizes.objectRowChanged(vat, row.key(), null, Decoder.whole(row.value(), Value::read));
            return;
        }
        long[] bytes = {row.value().length};
        Decoder in = Store.open(kernel.rows(), row.value(), blobBytes -> bytes[0] += blobBytes);
        var _ = space == Space.STATES ? Value.read(in) : OpenEndedRow.complete(space, row.value(), in);
        store.noteLoaded(bytes[0]);
        store.savedSizes.tableRowChanged(space, holder, 1, bytes[0]);
    }
}
