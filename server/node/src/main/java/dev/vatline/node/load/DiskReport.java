package dev.vatline.node.load;

import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.log.Storage;
import java.util.List;

/** How full the volume of a node's data folder is, and how much of it each replica takes. */
public record DiskReport(long freeBytes, long totalBytes, List<Stored> replicas) {
    /** Of a node that has measured nothing. It counts as empty. */
    public static final DiskReport NONE = new DiskReport(Long.MAX_VALUE, Long.MAX_VALUE, List.of());

    private static final long MOST_MARGIN_BYTES = 50L << 30;

    public record Stored(int group, long bytes) {}

    /** Blocks. */
    public static DiskReport measure(Storage storage) {
        long totalBytes = storage.disk().totalBytes();
        return totalBytes == 0
                ? NONE
                : new DiskReport(
                        storage.disk().freeBytes(),
                        totalBytes,
                        storage.groups().stream()
                                .map(group -> new Stored(group, storage.bytesOf(group)))
                                .toList());
    }

    public boolean isKnown() {
        return totalBytes != NONE.totalBytes;
    }

    /** What should stay free. The same rule is in {@code alerts.yml}. */
    public long marginBytes() {
        return Math.min(totalBytes / 10, MOST_MARGIN_BYTES);
    }

    public boolean isNearlyFull() {
        return freeBytes < marginBytes();
    }

    /**
     * What a vat that has no quota may save. Once a disk is half full, that is the free space, which a compaction of its rows
     * needs. A tenth of the disk is always allowed, so that small vats are not blamed for what fills it. Vats are weighed before
     * compression, so there is no limit while every replica's files are within it, with all that has been written since this report.
     */
    public long defaultQuotaBytes(long freeNowBytes, long totalNowBytes) {
        long roomBytes = Math.max(Math.max(freeNowBytes, totalNowBytes / 10), Surroundings.LEAST_QUOTA_BYTES);
        long writtenBytes = Math.max(0, freeBytes - freeNowBytes);
        boolean allFit = replicas.stream().mapToLong(Stored::bytes).max().orElse(0) <= roomBytes - writtenBytes;
        return freeNowBytes >= totalNowBytes / 2 || allFit ? Long.MAX_VALUE : roomBytes;
    }
}
