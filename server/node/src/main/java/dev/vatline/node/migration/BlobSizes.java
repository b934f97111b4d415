package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.Objects;

/** Formats 1 and 2 kept only a blob's count of mentions, and not its size beside that. */
final class BlobSizes {
    private BlobSizes() {}

    static void migrate(StoredGroup kernel, Rows.Row row) {
        Decoder in = new Decoder(row.value());
        long mentions = in.number();
        if (in.remaining() == 0) {
            byte[] blob =
                    kernel.rows().get(Key.toBytes(Space.BLOBS, Key.of(row.key()).major(), 0));
            kernel.rows()
                    .put(
                            row.key(),
                            new Encoder()
                                    .number(mentions)
                                    .number(Objects.requireNonNull(blob).length)
                                    .finish());
        }
    }
}
