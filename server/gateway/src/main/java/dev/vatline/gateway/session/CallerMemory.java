package dev.vatline.gateway.session;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that callers may make a node hold for them. When it runs out, the largest callers give way. */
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
                count(bytes);
            }
        }

        /** For calls that wait in the node. They count against a caller only once memory has run out. */
        public void addWaiting(long bytes) {
            if (isOpen) {
                waitingBytes += bytes;
                count(bytes);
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
            long allBytes = allUsedBytes.get();
            if (allBytes <= totalBytes) {
                return oneBytes;
            }
            // The large callers may need a second to give way. If others grow faster, all above an equal share must.
            long largeBytes = allBytes <= totalBytes / 4 * 5 ? usualHolderBytes(allBytes) / 2 : 0;
            return Math.min(oneBytes, Math.max(largeBytes, totalBytes / shares.get()));
        }

        public void close() {
            if (isOpen) {
                add(-usedBytes);
                addWaiting(-waitingBytes);
                isOpen = false;
                shares.decrementAndGet();
            }
        }

        private void count(long addedBytes) {
            allUsedBytes.addAndGet(addedBytes);
            long kibibytes = (usedBytes + waitingBytes) >> 10;
            long before = (usedBytes + waitingBytes - addedBytes) >> 10;
            if (kibibytes != before) {
                squaredKibibytes.addAndGet(kibibytes * kibibytes - before * before);
            }
        }
    }

    private final long totalBytes;
    private final long oneBytes;
    private final AtomicLong allUsedBytes = new AtomicLong();

    private final AtomicLong squaredKibibytes = new AtomicLong();

    /** One more than there are, which leaves room for a newcomer. */
    private final AtomicInteger shares = new AtomicInteger(1);

    public CallerMemory(long totalBytes) {
        this.totalBytes = totalBytes;
        oneBytes = Math.min(MOST_FOR_ONE_BYTES, totalBytes / 2);
    }

    public Share share() {
        return new Share();
    }

    /** What the holder of an average byte has. Idle callers do not lower it, and the largest caller has at least this. */
    private long usualHolderBytes(long allBytes) {
        return (squaredKibibytes.get() / Math.max(1, allBytes >> 10)) << 10;
    }
}
