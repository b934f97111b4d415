package dev.vatline.log.store;

import dev.vatline.base.Limits;
import dev.vatline.log.store.Checkpoint.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * Stores a large row in pieces. Whatever reads RocksDB's tables holds a block of each, outside the cache's bound, and a block is
 * as large as its largest row. See journal/design/rocksdb-memory.md.
 *
 * <p>The first piece is under the row's own key. The row's size and its other pieces come after all other rows.
 */
final class RowPieces {
    /** No value in RocksDB is longer. It leaves whole the parts of the values that the kernel has cut already. */
    static final int PIECE_BYTES = Limits.PART_BYTES + (4 << 10);

    /** The keys from here on are this class's. No page has one, since the log's own space has no resident rows. */
    static final byte[] FIRST_KEY = {(byte) ReplicaRows.OWN_SPACE, (byte) ReplicaRows.OWN_SPACE};

    private static final byte[] SIZES = join(FIRST_KEY, new byte[] {0});
    private static final byte[] PIECES = join(FIRST_KEY, new byte[] {1});

    /** It copies its bytes only when asked, so that a write does not hold its rows twice. */
    private record Piece(byte[] key, byte @Nullable [] whole, int offset) implements Change {
        @Override
        public byte @Nullable [] value() {
            return whole == null || offset >= whole.length
                    ? null
                    : Arrays.copyOfRange(whole, offset, Math.min(whole.length, offset + PIECE_BYTES));
        }
    }

    private final RocksDB database;

    RowPieces(RocksDB database) {
        this.database = database;
    }

    /** Whether a stored value may be only the start of its row. */
    static boolean mayContinue(byte @Nullable [] stored) {
        return stored != null && stored.length == PIECE_BYTES;
    }

    static boolean isLaterPiece(byte[] key) {
        return Arrays.compareUnsigned(key, PIECES) >= 0;
    }

    /** Cuts the large rows, and deletes the pieces that the changed rows no longer have. Only the writer may call it. */
    List<Change> cut(List<? extends Change> changes) throws RocksDBException {
        List<Change> rows = new ArrayList<>(changes.size());
        List<Change> sizes = new ArrayList<>();
        List<Change> pieces = new ArrayList<>();
        try (Slice end = new Slice(PIECES);
                ReadOptions reading = new ReadOptions().setIterateUpperBound(end);
                RocksIterator iterator = database.newIterator(reading)) {
            OldSizes oldSizes = new OldSizes(iterator);
            for (Change change : changes) {
                byte[] key = change.key();
                byte[] value = change.value();
                int size = value == null || value.length <= PIECE_BYTES ? 0 : value.length;
                int largest = Math.max(size, oldSizes.of(key));
                rows.add(size == 0 ? change : new Piece(key, value, 0));
                if (largest > 0) {
                    sizes.add(new Cell(join(SIZES, key), size == 0 ? null : bytesOf(size), false));
                }
                for (int offset = PIECE_BYTES; offset < largest; offset += PIECE_BYTES) {
                    pieces.add(new Piece(pieceKey(key, offset), value, offset));
                }
            }
        }
        rows.addAll(sizes);
        // The pieces of two rows can alternate, if one's key begins with the other's.
        pieces.sort(Comparator.comparing(Change::key, Arrays::compareUnsigned));
        rows.addAll(pieces);
        return rows;
    }

    /** The whole of a row whose stored value was read in this snapshot. */
    byte[] complete(byte[] key, byte[] stored, Snapshot snapshot) throws RocksDBException {
        if (!mayContinue(stored)) {
            return stored;
        }
        try (ReadOptions reading = new ReadOptions().setSnapshot(snapshot).setFillCache(false)) {
            byte[] size = database.get(reading, join(SIZES, key));
            byte[] whole = size == null
                    ? stored
                    : Arrays.copyOf(stored, ByteBuffer.wrap(size).getInt());
            for (int offset = PIECE_BYTES; offset < whole.length; offset += PIECE_BYTES) {
                byte[] piece = pieceKey(key, offset);
                int length = Math.min(PIECE_BYTES, whole.length - offset);
                if (database.get(reading, piece, 0, piece.length, whole, offset, length) != length) {
                    throw new DamageException("the checkpoint in " + database.getName() + " lacks a piece of a row");
                }
            }
            return whole;
        }
    }

    private static byte[] pieceKey(byte[] key, int offset) {
        return join(join(PIECES, key), bytesOf(offset));
    }

    private static byte[] bytesOf(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    /** Walks through the stored sizes beside a write's ascending keys, so a small row costs one comparison. */
    private static final class OldSizes {
        private final RocksIterator iterator;

        /** The key of the row whose size the iterator is at, or null after the last. */
        private byte @Nullable [] nextKey;

        OldSizes(RocksIterator iterator) throws RocksDBException {
            this.iterator = iterator;
            seek(new byte[0]);
        }

        /** Zero unless the row is in pieces. */
        int of(byte[] key) throws RocksDBException {
            if (nextKey != null && Arrays.compareUnsigned(nextKey, key) < 0) {
                seek(key);
            }
            return Arrays.equals(nextKey, key)
                    ? ByteBuffer.wrap(iterator.value()).getInt()
                    : 0;
        }

        private void seek(byte[] key) throws RocksDBException {
            iterator.seek(join(SIZES, key));
            iterator.status();
            byte[] found = iterator.isValid() ? iterator.key() : null;
            nextKey = found == null ? null : Arrays.copyOfRange(found, SIZES.length, found.length);
        }
    }
}
