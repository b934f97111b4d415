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

    /** A write's first number is its kind and, above that, how many bytes its key shares with the one before. */
    private static final int KIND_BITS = 2;

    /** More would let a small batch stand for very many bytes of keys. */
    private static final int MOST_SHARED_BYTES = 31;

    private static final byte[] NO_KEY = {};

    /** Hears of each write in a batch. */
    public interface Reader {
        /** The value is null for a deletion. */
        void write(byte[] key, byte @Nullable [] value, boolean isInsert);
    }

    private final int partBytes;
    private final Encoder out = new Encoder(256);
    private List<byte[]> parts = new ArrayList<>();
    private byte[] lastKey = NO_KEY;
    private long finishedBytes;

    public Batch(int partBytes) {
        this.partBytes = partBytes;
    }

    /** Reads a batch from all of its parts. */
    public static void read(List<byte[]> parts, Reader reader) {
        Decoder in = new Decoder(parts.size() == 1 ? parts.getFirst() : join(parts));
        byte[] key = NO_KEY;
        while (in.remaining() > 0) {
            int first = in.below((Math.min(key.length, MOST_SHARED_BYTES) + 1) << KIND_BITS);
            int kind = first & ((1 << KIND_BITS) - 1);
            if (kind > DELETE) {
                throw Decoder.unknown("write", kind);
            }
            key = in.bytesAfter(key, first >> KIND_BITS);
            reader.write(key, kind == DELETE ? null : in.bytes(), kind == INSERT);
        }
    }

    public void add(byte[] key, byte @Nullable [] value, boolean isInsert) {
        if (out.size() >= partBytes) {
            cut();
        }
        int differs = Arrays.mismatch(lastKey, key);
        int shared = Math.min(differs < 0 ? key.length : differs, MOST_SHARED_BYTES);
        lastKey = key;
        out.tag(shared << KIND_BITS | (value == null ? DELETE : isInsert ? INSERT : PUT))
                .number(key.length - shared)
                .raw(key, shared, key.length - shared);
        if (value == null) {
            return;
        }
        out.number(value.length);
        for (int offset = 0; offset < value.length; ) {
            if (out.size() >= partBytes) {
                cut();
            }
            int length = Math.min(value.length - offset, partBytes - out.size());
            out.raw(value, offset, length);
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
        lastKey = NO_KEY;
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
