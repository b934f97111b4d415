package dev.vatline.kernel.link;

import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The chunks of large bundles, a row for each, so that a bundle need not be in memory while it is on its way. */
final class ChunkRows {
    private final Store store;
    private final Space space;

    ChunkRows(Store store, Space space) {
        this.store = store;
        this.space = space;
    }

    void add(int peer, long firstSequence, int index, byte[] bytes) {
        store.rowsToChange().insert(key(peer, firstSequence, index), bytes);
    }

    boolean has(int peer, long firstSequence, int index) {
        return store.rows().get(key(peer, firstSequence, index)) != null;
    }

    byte[] get(int peer, long firstSequence, int index) {
        return Objects.requireNonNull(store.rows().get(key(peer, firstSequence, index)));
    }

    /** A whole bundle, from its last chunk and the rows of all the others. */
    byte[] join(int peer, Chunk last) {
        if (last.count() == 1) {
            return last.bytes();
        }
        List<byte[]> parts = new ArrayList<>();
        for (int index = 0; index < last.index(); index++) {
            parts.add(get(peer, last.firstSequence(), index));
        }
        parts.add(last.bytes());
        ByteBuffer whole =
                ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(whole::put);
        return whole.array();
    }

    /** Removes a bundle's first {@code count} chunks. */
    void remove(int peer, long firstSequence, int count) {
        for (int index = 0; index < count; index++) {
            Rows rows = store.rowsToChange();
            rows.delete(key(peer, firstSequence, index));
        }
    }

    /** Removes what has come of a peer's bundles. */
    void removeAll(int peer) {
        byte[] end = Key.toBytes(space, Position.last(peer), 0);
        store.rows()
                .keys(key(peer, 0, 0), end, Integer.MAX_VALUE)
                .forEach(key -> store.rowsToChange().delete(key));
    }

    private byte[] key(int peer, long firstSequence, int index) {
        return Key.toBytes(space, Position.of(peer, firstSequence), index);
    }
}
