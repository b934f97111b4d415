package dev.vatline.gateway.session;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of the answers to POSTs that a node has made, and their callers have not read. A session that holds some first
 * leaves its further results in the cluster. But a window of those is already on its way, so past the limit they are refused.
 */
public final class UnsentAnswers {
    /** An answer up to this size is never refused, and a session that holds no more is never made to wait. */
    private static final int SMALL_BYTES = 128 << 10;

    /** One session's count. Its loop owns it. */
    final class Account {
        private long heldBytes;

        void add(long bytes) {
            heldBytes += bytes;
            totalBytes.addAndGet(bytes);
        }

        boolean shouldHoldBack() {
            return heldBytes > SMALL_BYTES && totalBytes.get() > limitBytes / 4;
        }

        /**
         * Callers that do not read cannot keep another session from having one answer at a time, unless that is huge, or
         * other sessions' single answers already fill the spare room.
         */
        boolean hasRoomFor(long bytes) {
            long spareBytes = heldBytes <= SMALL_BYTES && bytes <= limitBytes / 4 ? limitBytes / 2 : 0;
            return bytes <= SMALL_BYTES || totalBytes.get() + bytes <= limitBytes + spareBytes;
        }
    }

    private final long limitBytes;
    private final AtomicLong totalBytes = new AtomicLong();

    public UnsentAnswers(long limitBytes) {
        this.limitBytes = limitBytes;
    }
}
