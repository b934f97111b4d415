package dev.vatline.client;

/**
 * What the calls that one loop's workers have taken may fill. A worker takes more only while it has less than is still free, so one whose
 * calls never end leaves room for the others.
 */
public final class CallMemory {
    private final long attemptBytes;
    private final int copies;
    private long freeBytes;

    /**
     * @param attemptBytes what an attempt takes, whatever its call
     * @param copies how many an attempt keeps of its call
     */
    public CallMemory(long totalBytes, long attemptBytes, int copies) {
        this.freeBytes = totalBytes;
        this.attemptBytes = attemptBytes;
        this.copies = copies;
    }

    /** One worker's part. */
    final class Share {
        private long bytes;

        /** How many more calls it may take. */
        long room() {
            return Math.max(0, Math.ceilDiv(freeBytes - bytes, 2 * attemptBytes));
        }

        void add(long callBytes) {
            change(attemptBytes + copies * callBytes);
        }

        void remove(long callBytes) {
            change(-Math.min(bytes, attemptBytes + copies * callBytes));
        }

        void clear() {
            change(-bytes);
        }

        private void change(long by) {
            bytes += by;
            freeBytes -= by;
        }
    }
}
