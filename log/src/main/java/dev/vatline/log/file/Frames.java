package dev.vatline.log.file;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import dev.vatline.platform.disk.Disk;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed unit of a log file: the body's length, the body's checksum, a checksum of those two, and the body.
 * The second checksum also covers the frame's offset and a secret of its file, so nothing that users store can pass for
 * a frame when damage is being searched.
 */
final class Frames {
    static final int HEADER_BYTES = 12;

    private static final int WINDOW_BYTES = 256 << 10;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final Disk.File file;
    private final long size;
    private byte[] window = new byte[0];
    private long windowOffset;

    /** A reader of a file that nothing is writing. */
    Frames(Disk.File file) {
        this.file = file;
        this.size = file.size();
    }

    /** An encoder for a body, with room before it for {@link #finish}. */
    static Encoder start(int bodyBytes) {
        return new Encoder(HEADER_BYTES + bodyBytes).raw(new byte[HEADER_BYTES], 0, HEADER_BYTES);
    }

    static byte[] finish(Encoder out, long salt, long offset) {
        byte[] frame = out.finish();
        int length = frame.length - HEADER_BYTES;
        int body = checksum(frame, HEADER_BYTES, length);
        INT.set(frame, 0, length);
        INT.set(frame, 4, body);
        INT.set(frame, 8, headerChecksum(salt, offset, length, body));
        return frame;
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** The body of the frame at an offset, or null if no whole frame is there. */
    @Nullable
    Decoder bodyAt(long salt, long offset) {
        int length = lengthAt(salt, offset);
        if (length == 0 || length > size - offset - HEADER_BYTES) {
            return null;
        }
        int at = load(offset, HEADER_BYTES + length);
        boolean intact = checksum(window, at + HEADER_BYTES, length) == (int) INT.get(window, at + 4);
        return intact ? new Decoder(window, at + HEADER_BYTES, length) : null;
    }

    /** Whether any frame starts after an offset. If so, what is at that offset was once synced. */
    boolean hasFrameAfter(long salt, long offset) {
        for (long later = offset + 1; later + HEADER_BYTES <= size; later++) {
            if (lengthAt(salt, later) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Zero if no intact header is there. */
    private int lengthAt(long salt, long offset) {
        if (offset + HEADER_BYTES > size) {
            return 0;
        }
        int at = load(offset, HEADER_BYTES);
        int length = (int) INT.get(window, at);
        boolean intact = length > 0
                && length <= Segment.FRAME_BYTES
                && headerChecksum(salt, offset, length, (int) INT.get(window, at + 4)) == (int) INT.get(window, at + 8);
        return intact ? length : 0;
    }

    private int load(long offset, int length) {
        if (offset < windowOffset || offset + length > windowOffset + window.length) {
            window = file.read(offset, (int) Math.min(Math.max(length, WINDOW_BYTES), size - offset));
            windowOffset = offset;
        }
        return (int) (offset - windowOffset);
    }

    private static int headerChecksum(long salt, long offset, int length, int body) {
        ByteBuffer covered = ByteBuffer.allocate(24).putLong(salt).putLong(offset);
        return checksum(covered.putInt(length).putInt(body).array(), 0, 24);
    }
}
