package dev.vatline.log.file;

import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.UnreadableException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How far a log is known to have been synced. It is written only after that sync, and to a file of its own. So a log that
 * ends short of its receipt is damaged, even if it looks as a torn write would leave it.
 *
 * @param bytes where the synced frames of that segment end
 */
record Receipt(Name segment, long bytes) {
    static final String FILE = "synced";

    private static final int CHECKSUM_AT = 3 * Long.BYTES;
    private static final int BYTES = CHECKSUM_AT + Integer.BYTES;

    static Receipt of(Segment segment) {
        return new Receipt(segment.name(), segment.bytes());
    }

    /** Null if it is absent or damaged. */
    static @Nullable Receipt read(Disk folder) {
        if (!folder.list().contains(FILE)) {
            return null;
        }
        try (Disk.File file = folder.open(FILE)) {
            ByteBuffer in = ByteBuffer.wrap(file.read(0, BYTES));
            return in.limit() == BYTES && in.getInt(CHECKSUM_AT) == LogFrames.checksum(in.array(), 0, CHECKSUM_AT)
                    ? new Receipt(new Name(in.getLong(), in.getLong()), in.getLong())
                    : null;
        } catch (UnreadableException e) {
            return null;
        }
    }

    boolean isBeyond(Segment last) {
        return segment.equals(last.name()) ? bytes > last.bytes() : segment.compareTo(last.name()) > 0;
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(BYTES);
        out.putLong(segment.generation()).putLong(segment.number()).putLong(bytes);
        return out.putInt(LogFrames.checksum(out.array(), 0, CHECKSUM_AT)).array();
    }
}
