package dev.vatline.client;

/**
 * How many requests may be on their way to being saved. There is no limit until the kernel says that it is overloaded.
 * Further requests then wait here, where that costs nothing, and not in the kernels, where they would go to disk.
 */
final class Window {
    private static final long LEAST_REQUESTS = 256;

    /** It widens by one for this many receipts. That is slow enough for the next warning to come in time. */
    private static final int RECEIPTS_PER_REQUEST = 16;

    private static final long LASTING_NANOS = 1_000_000_000;

    private boolean isOn;
    private long warnedNanos;
    private long requests;
    private long receipts;

    void narrow(long unsavedRequests, long nowNanos) {
        requests = Math.max(LEAST_REQUESTS, Math.min(unsavedRequests, width(nowNanos)) / 2);
        receipts = 0;
        warnedNanos = nowNanos;
        isOn = true;
    }

    void saved(long savedRequests) {
        receipts += savedRequests;
    }

    long width(long nowNanos) {
        return isOn && nowNanos - warnedNanos < LASTING_NANOS
                ? requests + receipts / RECEIPTS_PER_REQUEST
                : Long.MAX_VALUE;
    }
}
