package dev.vatline.log.store;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes writes as they come, cut into parts of a bounded size. A part may end in the middle of a write. */
public final class Batch {
    private static final int INSERT = 0;
    private static final int PUT = 1;
    private static final int DELETE = 2;

    /** Hears of each write in a batch. */
    public interface Reader {
        /** The value is null for a deletion. */
        void write(byte[] key, byte @Nullable [] value, boolean isInsert);
    }

    private final int partBytes;
    private final Encoder out = new Encoder(256);
    private List<byte[]> parts = new ArrayList<>();
    private long finishedBytes;

    public Batch(int partBytes) {
        this.partBytes = partBytes;
    }

    /** Reads a batch from all of its parts. */
    public static void read(List<byte[]> parts, Reader reader) {
        Decoder in = new Decoder(parts.size() == 1 ? parts.getFirst() : join(parts));
        while (in.remaining() > 0) {
            int kind = in.below(DELETE + 1);
            reader.write(in.bytes(), kind == DELETE ? null : in.bytes(), kind == INSERT);
        }
    }

    public void add(byte[] key, byte @Nullable [] value, boolean isInsert) {
        if (out.size() >= partBytes) {
            cut();
        }
        out.tag(value == null ? DELETE : isInsert ? INSERT : PUT).bytes(key);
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
