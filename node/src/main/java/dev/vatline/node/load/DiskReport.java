package dev.vatline.node.load;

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
}
