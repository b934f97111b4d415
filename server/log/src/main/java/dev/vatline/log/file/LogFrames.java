package dev.vatline.log.file;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.UnreadableException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed unit of a log file: half of the file's secret salt, the body's length, the body's checksum, a checksum
 * of those two, and the body. The second checksum also covers the frame's offset and the whole salt. So when damage is
 * being searched, neither what users store nor what the file held in an earlier use can pass for a frame.
 */
final class LogFrames {
    static final int HEADER_BYTES = 16;

    private static final byte[] BLANK_HEADER = new byte[HEADER_BYTES];
    private static final int LENGTH_AT = 4;
    private static final int BODY_CHECKSUM_AT = 8;
    private static final int HEADER_CHECKSUM_AT = 12;
    private static final int WINDOW_BYTES = 256 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final Disk.File file;
    private final long size;
    private byte[] window = new byte[0];
    private long windowOffset;
    private long firstUnreadable = Long.MAX_VALUE;

    /** A reader of a file that nothing is writing. No frame is whole from the first unreadable sector on. */
    LogFrames(Disk.File file) {
        this.file = file;
        this.size = file.size();
    }

    /** An encoder for a body, with room before it for {@link #finish}. */
    static Encoder start() {
        return start(new Encoder(256));
    }

    /** As {@link #start()}, with an encoder that is used again. */
    static Encoder start(Encoder spare) {
        return spare.clear().raw(BLANK_HEADER, 0, HEADER_BYTES);
    }

    /** Fills in the header, and returns the encoder. */
    static Encoder finish(Encoder out, long salt, long offset) {
        byte[] frame = out.buffer();
        int length = out.size() - HEADER_BYTES;
        int body = checksum(frame, HEADER_BYTES, length);
        INT.set(frame, 0, mark(salt));
        INT.set(frame, LENGTH_AT, length);
        INT.set(frame, BODY_CHECKSUM_AT, body);
        INT.set(frame, HEADER_CHECKSUM_AT, headerChecksum(salt, offset, length, body));
        return out;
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
        boolean intact = offset + HEADER_BYTES + length <= firstUnreadable
                && checksum(window, at + HEADER_BYTES, length) == (int) INT.get(window, at + BODY_CHECKSUM_AT);
        return intact ? new Decoder(window, at + HEADER_BYTES, length) : null;
    }

    /** Whether a frame starts at an offset, be it whole or not. */
    boolean hasFrameAt(long salt, long offset) {
        return lengthAt(salt, offset) > 0;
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

    /** Whether a sector has been found unreadable. It may have held any frame. */
    boolean hasUnreadableSector() {
        return firstUnreadable != Long.MAX_VALUE;
    }

    /** Copies all that can be read. */
    void copyTo(Disk.File copy) {
        for (long offset = 0; offset < size; offset += WINDOW_BYTES) {
            byte[] bytes = read(offset, (int) Math.min(WINDOW_BYTES, size - offset));
            copy.write(offset, bytes, bytes.length);
        }
    }

    /** Zero if no intact header is there. */
    private int lengthAt(long salt, long offset) {
        if (offset + HEADER_BYTES > size) {
            return 0;
        }
        int at = load(offset, HEADER_BYTES);
        int length = (int) INT.get(window, at + LENGTH_AT);
        boolean intact = (int) INT.get(window, at) == mark(salt)
                && length > 0
                && length <= Segment.FRAME_BYTES
                && headerChecksum(salt, offset, length, (int) INT.get(window, at + BODY_CHECKSUM_AT))
                        == (int) INT.get(window, at + HEADER_CHECKSUM_AT);
        return intact ? length : 0;
    }

    private int load(long offset, int length) {
        if (offset < windowOffset || offset + length > windowOffset + window.length) {
            window = read(offset, (int) Math.min(Math.max(length, WINDOW_BYTES), size - offset));
            windowOffset = offset;
        }
        return (int) (offset - windowOffset);
    }

    /** Gives zeros for bad sectors. It finds them by halving, since a disk can take seconds to refuse each read. */
    private byte[] read(long offset, int length) {
        try {
            return file.read(offset, length);
        } catch (UnreadableException e) {
            byte[] bytes = new byte[length];
            long firstSector = offset / SECTOR_BYTES;
            long sectors = Math.ceilDiv(offset + length, SECTOR_BYTES) - firstSector;
            if (sectors <= 1) {
                firstUnreadable = Math.min(firstUnreadable, offset);
            } else {
                int half = (int) ((firstSector + sectors / 2) * SECTOR_BYTES - offset);
                ByteBuffer.wrap(bytes).put(read(offset, half)).put(read(offset + half, length - half));
            }
            return bytes;
        }
    }

    private static int mark(long salt) {
        return (int) (salt >>> Integer.SIZE);
    }

    private static int headerChecksum(long salt, long offset, int length, int body) {
        ByteBuffer covered = ByteBuffer.allocate(24).putLong(salt).putLong(offset);
        return checksum(covered.putInt(length).putInt(body).array(), 0, 24);
    }
}
