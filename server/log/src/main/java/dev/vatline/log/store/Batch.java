package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes writes as they come, cut into parts of a bounded size. A part may end in the middle of a write. */
public final class Batch {
    private static final int INSERT = 0;
    private static final int PUT = 1;
    private static final int DELETE = 2;
    private static final int PATCH = 3;

    /** A write's first byte is its kind and, above that, how many bytes its key shares with the one before. */
    private static final int KIND_BITS = 2;

    /** More would let a small batch stand for very many bytes of keys. */
    private static final int MOST_SHARED_BYTES = 31;

    /**
     * In place of the shared bytes: the key is a <em>pair</em>, like the one before and in its space. What follows is the bits in which
     * each of its two numbers differs. Those are mostly a few low ones, which a shared start cannot leave out.
     */
    private static final int LIKE_PAIR = MOST_SHARED_BYTES + 1;

    private static final int FIRST_NUMBER = 1;
    private static final int SECOND_NUMBER = FIRST_NUMBER + Long.BYTES;
    private static final int PAIR_BYTES = SECOND_NUMBER + Long.BYTES;

    /** Reads the writes of one batch. */
    static final class Reader {
        private static final int KEYS_BYTES = 1024;

        private final byte[] whole;
        private final Decoder in;

        /** The keys so far lie one after another, in arrays of this kind. */
        private byte[] keys = {};

        private int keyFrom;
        private int keyTo;

        Reader(List<byte[]> parts) {
            whole = parts.size() == 1 ? parts.getFirst() : join(parts);
            in = new Decoder(whole);
        }

        boolean hasNext() {
            return in.remaining() > 0;
        }

        Cell next() {
            return read(null);
        }

        /** Reads as many writes as fit, and returns how many. It uses the array's cells again, and the memory of all earlier keys. */
        int next(Cell[] cells) {
            System.arraycopy(keys, keyFrom, keys, 0, keyTo - keyFrom);
            keyTo -= keyFrom;
            keyFrom = 0;
            int count = 0;
            for (; count < cells.length && hasNext(); count++) {
                cells[count] = read(cells[count]);
            }
            return count;
        }

        private Cell read(@Nullable Cell spent) {
            int first = in.tag();
            int kind = first & ((1 << KIND_BITS) - 1);
            int shared = first >> KIND_BITS;
            if (shared == LIKE_PAIR && keyTo - keyFrom == PAIR_BYTES) {
                readPair();
            } else if (shared <= Math.min(keyTo - keyFrom, MOST_SHARED_BYTES)) {
                int rest = in.skipBytes();
                startKey(shared, shared + rest);
                System.arraycopy(whole, in.offset() - rest, keys, keyFrom + shared, rest);
            } else {
                throw Decoder.unknown("key", shared);
            }
            int valueLength = kind == DELETE ? 0 : in.skipBytes();
            Cell cell = Cell.reusing(spent, keys, keyFrom, keyTo, kind == INSERT);
            cell.setValue(kind == DELETE ? null : whole, in.offset() - valueLength, in.offset());
            cell.isPatch = kind == PATCH;
            return cell;
        }

        private void readPair() {
            long first = PackedRow.wordAt(keys, keyFrom + FIRST_NUMBER) ^ in.number();
            long second = PackedRow.wordAt(keys, keyFrom + SECOND_NUMBER) ^ in.name();
            startKey(FIRST_NUMBER, PAIR_BYTES);
            PackedRow.setWord(keys, keyFrom + FIRST_NUMBER, first);
            PackedRow.setWord(keys, keyFrom + SECOND_NUMBER, second);
        }

        private void startKey(int shared, int length) {
            byte[] before = keys;
            if (length > keys.length - keyTo) {
                keys = new byte[length + Math.min(in.remaining(), KEYS_BYTES)];
                keyTo = 0;
            }
            System.arraycopy(before, keyFrom, keys, keyTo, shared);
            keyFrom = keyTo;
            keyTo += length;
        }
    }

    private final int partBytes;
    private final Encoder out = new Encoder(256);
    private List<byte[]> parts = new ArrayList<>();
    private final byte[] lastKey = new byte[MOST_SHARED_BYTES];
    private int lastKeyLength;
    private long finishedBytes;

    public Batch(int partBytes) {
        this.partBytes = partBytes;
    }

    /** Reads a batch that has no patches, from all of its parts. */
    public static List<Cell> read(List<byte[]> parts) {
        List<Cell> cells = new ArrayList<>();
        for (Reader reader = new Reader(parts); reader.hasNext(); ) {
            Cell cell = reader.next();
            if (cell.isPatch) {
                throw Decoder.unknown("row", PATCH);
            }
            cells.add(cell.detached());
        }
        return cells;
    }

    /** The value is null for a deletion. */
    public void add(byte[] key, byte @Nullable [] value, boolean isInsert) {
        add(new Cell(key, value, isInsert));
    }

    void add(Cell cell) {
        if (out.size() >= partBytes) {
            cut();
        }
        addKey(cell, cell.isDeletion() ? DELETE : cell.isPatch ? PATCH : cell.isFresh ? INSERT : PUT);
        if (cell.values == null) {
            return;
        }
        out.number(cell.valueLength());
        for (int offset = cell.valueFrom; offset < cell.valueTo; ) {
            if (out.size() >= partBytes) {
                cut();
            }
            int length = Math.min(cell.valueTo - offset, partBytes - out.size());
            out.raw(cell.values, offset, length);
            offset += length;
        }
    }

    public long bytes() {
        return finishedBytes + out.size();
    }

    /** Returns the parts, none if nothing was written, and starts the next batch. */
    public List<byte[]> finish() {
        if (out.size() > 0) {
            cut();
        }
        List<byte[]> finished = parts;
        parts = new ArrayList<>(1);
        finishedBytes = 0;
        lastKeyLength = 0;
        return finished;
    }

    private void addKey(Cell cell, int kind) {
        boolean isLikePair = cell.keyLength() == PAIR_BYTES
                && lastKeyLength == PAIR_BYTES
                && cell.keys[cell.keyFrom] == lastKey[0]
                && difference(cell, SECOND_NUMBER) >= 0;
        if (isLikePair) {
            out.tag(LIKE_PAIR << KIND_BITS | kind)
                    .number(difference(cell, FIRST_NUMBER))
                    .name(difference(cell, SECOND_NUMBER));
        } else {
            int differs = Arrays.mismatch(lastKey, 0, lastKeyLength, cell.keys, cell.keyFrom, cell.keyTo);
            int shared = differs < 0 ? lastKeyLength : differs;
            out.tag(shared << KIND_BITS | kind)
                    .number(cell.keyLength() - shared)
                    .raw(cell.keys, cell.keyFrom + shared, cell.keyLength() - shared);
        }
        lastKeyLength = Math.min(cell.keyLength(), MOST_SHARED_BYTES);
        System.arraycopy(cell.keys, cell.keyFrom, lastKey, 0, lastKeyLength);
    }

    private long difference(Cell cell, int offset) {
        return PackedRow.wordAt(cell.keys, cell.keyFrom + offset) ^ PackedRow.wordAt(lastKey, offset);
    }

    private void cut() {
        finishedBytes += out.size();
        parts.add(out.finish());
    }

    private static byte[] join(List<byte[]> parts) {
        ByteBuffer whole = ByteBuffer.allocate(
                Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum()));
        parts.forEach(whole::put);
        return whole.array();
    }
}
