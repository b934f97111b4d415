package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes writes as they come, cut into parts of a bounded size. A part may end in the middle of a write. */
public final class Batch {
    private static final int INSERT = 0;
    private static final int PUT = 1;
    private static final int DELETE = 2;

    /** A write's first number is its kind and, above that, how many bytes its key shares with the one before. */
    private static final int KIND_BITS = 2;

    /** More would let a small batch stand for very many bytes of keys. */
    private static final int MOST_SHARED_BYTES = 31;

    private final int partBytes;
    private final Encoder out = new Encoder(256);
    private List<byte[]> parts = new ArrayList<>();
    private final byte[] lastKey = new byte[MOST_SHARED_BYTES];
    private int lastKeyLength;
    private long finishedBytes;

    public Batch(int partBytes) {
        this.partBytes = partBytes;
    }

    /** Reads a batch from all of its parts. The reader is given the same cell again and again, and must not keep it. */
    public static void read(List<byte[]> parts, Consumer<Cell> reader) {
        byte[] whole = parts.size() == 1 ? parts.getFirst() : join(parts);
        Decoder in = new Decoder(whole);
        Cell cell = new Cell(new byte[2 * MOST_SHARED_BYTES], 0, 0, false);
        while (in.remaining() > 0) {
            int first = in.below((Math.min(cell.keyTo, MOST_SHARED_BYTES) + 1) << KIND_BITS);
            int kind = first & ((1 << KIND_BITS) - 1);
            if (kind > DELETE) {
                throw Decoder.unknown("write", kind);
            }
            int shared = first >> KIND_BITS;
            int rest = in.skipBytes();
            cell.keyTo = shared + rest;
            if (cell.keyTo > cell.keys.length) {
                cell.keys = Arrays.copyOf(cell.keys, cell.keyTo);
            }
            System.arraycopy(whole, in.offset() - rest, cell.keys, shared, rest);
            int valueLength = kind == DELETE ? 0 : in.skipBytes();
            cell.setValue(kind == DELETE ? null : whole, in.offset() - valueLength, in.offset());
            cell.isFresh = kind == INSERT;
            reader.accept(cell);
        }
    }

    /** The value is null for a deletion. */
    public void add(byte[] key, byte @Nullable [] value, boolean isInsert) {
        add(new Cell(key, value, isInsert));
    }

    void add(Cell cell) {
        if (out.size() >= partBytes) {
            cut();
        }
        int differs = Arrays.mismatch(lastKey, 0, lastKeyLength, cell.keys, cell.keyFrom, cell.keyTo);
        int shared = differs < 0 ? lastKeyLength : differs;
        lastKeyLength = Math.min(cell.keyLength(), MOST_SHARED_BYTES);
        System.arraycopy(cell.keys, cell.keyFrom, lastKey, 0, lastKeyLength);
        out.tag(shared << KIND_BITS | (cell.isDeletion() ? DELETE : cell.isFresh ? INSERT : PUT))
                .number(cell.keyLength() - shared)
                .raw(cell.keys, cell.keyFrom + shared, cell.keyLength() - shared);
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
