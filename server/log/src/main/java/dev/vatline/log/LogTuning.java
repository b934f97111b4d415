package dev.vatline.log;

/**
 * The sizes that bound one replica's memory and disk.
 *
 * @param overlayBytes heap for the rows changed since the last checkpoint; twice this while one is being written
 * @param checkpointBytes log that may pass between checkpoints, which is what a restart replays; up to three times this
 *     with many resident rows
 * @param segmentBytes the size at which the log moves on to a new file
 * @param retainedBytes log kept before the checkpoint, so that a replica that was away needs no snapshot, and an archive has no gap
 * @param partBytes the pieces into which a batch or a snapshot is cut; a packet is at most about twice this
 */
public record LogTuning(long overlayBytes, long checkpointBytes, long segmentBytes, long retainedBytes, int partBytes) {
    public static final LogTuning DEFAULT = new LogTuning(16 << 20, 40 << 20, 16 << 20, 128 << 20, 256 << 10);

    /** So small that a few hundred writes bring checkpoints, trimming, snapshots and batches in several parts. */
    public static final LogTuning TINY = new LogTuning(16 << 10, 16 << 10, 8 << 10, 16 << 10, 2 << 10);

    /** The defaults, with overlays and resident rows that together take a third of the heap at most, but for moments. */
    public static LogTuning forHeap(long heapBytes, int replicas) {
        long overlayBytes = Math.clamp(heapBytes / 16 / Math.max(1, replicas), 1L << 20, 64L << 20);
        return new LogTuning(
                overlayBytes, DEFAULT.checkpointBytes, DEFAULT.segmentBytes, DEFAULT.retainedBytes, DEFAULT.partBytes);
    }

    public LogTuning retaining(long bytes) {
        return new LogTuning(overlayBytes, checkpointBytes, segmentBytes, bytes, partBytes);
    }

    /** Heap for the rows that stay in memory after a checkpoint; up to twice this while one is being written. */
    public long residentBytes() {
        return 2 * overlayBytes;
    }

    /** Heap for a leader's filter of the keys that one space has on disk. A key takes about a byte. */
    public long filterBytes() {
        return overlayBytes / 2;
    }

    /** A larger row never stays in memory after a checkpoint. */
    public int largestResidentRowBytes() {
        return (int) Math.min(overlayBytes / 128, 4 << 10);
    }
}
