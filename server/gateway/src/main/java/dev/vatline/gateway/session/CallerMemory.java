package dev.vatline.gateway.session;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that callers may make a node hold for them. When it runs out, those above an equal share give way. */
public final class CallerMemory {
    private static final long MOST_FOR_ONE_BYTES = 128 << 20;

    /** One caller's part. Its loop owns it. */
    public final class Share {
        private long usedBytes;
        private long waitingBytes;
        private boolean isOpen = true;

        private Share() {
            shares.incrementAndGet();
        }

        public void add(long bytes) {
            if (isOpen) {
                usedBytes += bytes;
                allUsedBytes.addAndGet(bytes);
            }
        }

        /** For calls that wait in the node. They count against a caller only once memory has run out. */
        public void addWaiting(long bytes) {
            if (isOpen) {
                waitingBytes += bytes;
                allUsedBytes.addAndGet(bytes);
            }
        }

        /** Whether it has half as much again as its limit. */
        public boolean isFarOver() {
            return usedBytes + (allUsedBytes.get() > totalBytes ? waitingBytes : 0) > limitBytes() / 2 * 3;
        }

        public long usedBytes() {
            return usedBytes;
        }

        public long limitBytes() {
            return allUsedBytes.get() > totalBytes ? Math.min(oneBytes, totalBytes / shares.get()) : oneBytes;
        }

        public void close() {
            if (isOpen) {
                add(-usedBytes);
                addWaiting(-waitingBytes);
                isOpen = false;
                shares.decrementAndGet();
            }
        }
    }

    private final long totalBytes;
    private final long oneBytes;
    private final AtomicLong allUsedBytes = new AtomicLong();

    /** One more than there are, which leaves room for a newcomer. */
    private final AtomicInteger shares = new AtomicInteger(1);

    public CallerMemory(long totalBytes) {
        this.totalBytes = totalBytes;
        oneBytes = Math.min(MOST_FOR_ONE_BYTES, totalBytes / 2);
    }

    public Share share() {
        return new Share();
    }
}
