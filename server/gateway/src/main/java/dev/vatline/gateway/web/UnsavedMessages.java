package dev.vatline.gateway.web;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of the messages that a node's WebSockets have read, and that the cluster has not saved. Sockets share half of the
 * limit equally. Each may pass its part by one message, and those are read only while the total has room.
 */
public final class UnsavedMessages {
    /** One socket's count. Its loop owns it. */
    public final class Account {
        private long heldBytes;

        public void set(long bytes) {
            if (bytes != heldBytes) {
                holders.addAndGet(Long.signum(bytes) - Long.signum(heldBytes));
                totalBytes.addAndGet(bytes - heldBytes);
                heldBytes = bytes;
            }
        }

        /** It sends the cluster another message only while it has no more than this unsaved. */
        public long allowedBytes() {
            return limitBytes / 2 / Math.max(1, holders.get());
        }
    }

    private final long limitBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicInteger holders = new AtomicInteger();

    UnsavedMessages(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean hasRoomForLarge() {
        return totalBytes.get() <= limitBytes;
    }

    boolean hasRoomForSmall() {
        return totalBytes.get() <= 2 * limitBytes;
    }
}
