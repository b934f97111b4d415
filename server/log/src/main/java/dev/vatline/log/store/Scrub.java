package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.file.DiskScope;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Reads a checkpoint slowly from end to end, after each opening and then daily. A follower reads nothing otherwise, so
 * its damage would stay hidden until it was needed.
 */
public final class Scrub {
    private static final int STEP_BYTES = 1 << 20;
    private static final int ROW_BYTES = 128;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ROUND_NANOS = TimeUnit.DAYS.toNanos(1);

    private final DiskScope scope;
    private final ReplicaRows store;
    private byte[] nextKey = Mark.KEY;
    private long dueNanos;
    private boolean isReading;

    public Scrub(DiskScope scope, ReplicaRows store) {
        this.scope = scope;
        this.store = store;
        this.dueNanos = scope.nowNanos() + (store.checkpoint() == null ? ROUND_NANOS : 0);
    }

    public void tick() {
        Checkpoint checkpoint = store.checkpoint();
        if (checkpoint == null || isReading || scope.nowNanos() - dueNanos < 0) {
            return;
        }
        isReading = true;
        byte[] from = nextKey;
        scope.computeChore(() -> read(checkpoint, from), next -> {
            isReading = false;
            nextKey = next;
            dueNanos = scope.nowNanos() + (next.length == 0 ? ROUND_NANOS : PAUSE_NANOS);
        });
    }

    /** Returns the key at which to go on, which is the first key once the end has been reached. */
    private static byte[] read(Checkpoint checkpoint, byte[] from) {
        try (Checkpoint.Cursor cursor = checkpoint.scanAll(from)) {
            long bytes = 0;
            for (Row row = cursor.next(); row != null; row = cursor.next()) {
                bytes += ROW_BYTES + row.value().length;
                if (bytes >= STEP_BYTES) {
                    return Arrays.copyOf(row.key(), row.key().length + 1);
                }
            }
            return Mark.KEY;
        }
    }
}
