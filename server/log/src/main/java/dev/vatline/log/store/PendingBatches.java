package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.LogEntry;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Committed batches that a follower has yet to write to its store. Another thread writes them, so that the loop is free for the
 * kernel that it leads. The loop must {@link #finish} before it reads, writes or freezes the store's rows.
 */
final class PendingBatches {
    private final Queue<List<byte[]>> batches = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final DiskScope scope;
    private final ReplicaRows store;
    private final BatchApplier applier;

    /** Less than this is not worth waking a thread for. */
    private final long leastBytes;

    /** With more than this the loop does the work itself, so a thread that gets no core leaves no long queue. */
    private final long mostBytes;

    private boolean isOffloaded;

    /** Why a batch is only half written. Whoever comes next must not use the rows. */
    private @Nullable RuntimeException failure;

    PendingBatches(DiskScope scope, ReplicaRows store, LogTuning tuning) {
        this.scope = scope;
        this.store = store;
        applier = new BatchApplier(store);
        leastBytes = tuning.partBytes() / 8;
        mostBytes = tuning.partBytes();
    }

    void add(List<byte[]> parts) {
        bytes.addAndGet(sizeOf(parts));
        batches.add(parts);
    }

    /** Has them written soon. */
    void start() {
        long waitingBytes = bytes.get();
        if (waitingBytes > mostBytes || (!isOffloaded && waitingBytes > 0 && waitingBytes < leastBytes)) {
            finish();
        } else if (!isOffloaded && waitingBytes > 0) {
            isOffloaded = true;
            scope.offloadComputing(this::finish, () -> {
                isOffloaded = false;
                start();
            });
        }
    }

    /** Returns once all of them are in the store. */
    void finish() {
        while (writeNext()) {
            // The lock is free between batches.
        }
    }

    private boolean writeNext() {
        synchronized (store.layersLock) {
            if (failure != null) {
                throw failure;
            }
            List<byte[]> parts = batches.poll();
            if (parts == null) {
                return false;
            }
            try {
                applier.apply(parts);
            } catch (RuntimeException | Error e) {
                failure = e instanceof RuntimeException cause ? cause : new IllegalStateException(e);
                throw e;
            }
            bytes.addAndGet(-sizeOf(parts));
            return true;
        }
    }

    private static long sizeOf(List<byte[]> parts) {
        long size = 0;
        for (byte[] part : parts) {
            size += LogEntry.OVERHEAD_BYTES + part.length;
        }
        return size;
    }
}
