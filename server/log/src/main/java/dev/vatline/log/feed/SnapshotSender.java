package dev.vatline.log.feed;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.raft.Message.SnapshotPart;
import dev.vatline.log.store.Batch;
import dev.vatline.log.store.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Streams a checkpoint to a follower, reading one batch of rows away from the loop while the one before is sent. */
final class SnapshotSender {
    private static final int BATCH_PARTS = 32;
    static final int WINDOW_PARTS = 8;

    /** What a row costs the receiver's heap besides its bytes. */
    private static final int ROW_BYTES = 64;

    private static final int RESEND_TICKS = 2;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final FollowerFeed.Source source;
    private final int member;
    private final int epoch;
    private final long index;
    private final Checkpoint.Cursor cursor;
    private List<byte[]> parts = List.of();
    private @Nullable List<byte[]> nextParts;
    private long firstNumber;
    private long taken;
    private long sent;
    private long resent = -1;
    private long progressNanos;
    private int idleTicks;
    private boolean isReading;
    private boolean isClosed;

    SnapshotSender(FollowerFeed.Source source, int member, int epoch) {
        this.source = source;
        this.member = member;
        this.epoch = epoch;
        this.index = source.store().checkpointIndex();
        this.progressNanos = source.scope().nowNanos();
        Checkpoint checkpoint = Objects.requireNonNull(source.store().checkpoint(), "a trimmed log has a checkpoint");
        this.cursor = source.scope().own(checkpoint.scanAll(new byte[0]));
        read();
    }

    /** The snapshot holds at least the entries up to here. */
    long index() {
        return index;
    }

    /** Returns false if the follower has lost the transfer. */
    boolean progressed(long count) {
        if (count > taken && count <= firstNumber + parts.size()) {
            taken = count;
            sent = Math.max(sent, taken);
            idleTicks = 0;
            progressNanos = source.scope().nowNanos();
            send();
        } else if (count == taken && resent != taken) {
            resend();
        }
        return count > 0 || taken == 0;
    }

    /** Returns false if it has waited too long. */
    boolean tick() {
        if (++idleTicks >= RESEND_TICKS) {
            idleTicks = 0;
            resend();
        }
        return source.scope().nowNanos() - progressNanos < PATIENCE_NANOS;
    }

    void close() {
        isClosed = true;
        // A scope that has ended closes the cursor itself, on another thread.
        if (!isReading && !source.scope().hasEnded()) {
            source.scope().release(cursor);
        }
    }

    private void send() {
        if (taken == firstNumber + parts.size() && nextParts != null) {
            firstNumber = taken;
            parts = nextParts;
            nextParts = null;
            if (parts.getFirst().length > 0) {
                read();
            }
        }
        for (; sent < firstNumber + parts.size() && sent < taken + WINDOW_PARTS; sent++) {
            send(sent);
        }
    }

    /** The follower keeps parts that come early, so only the first that it lacks is sent again. */
    private void resend() {
        if (taken < sent) {
            resent = taken;
            send(taken);
        }
    }

    private void send(long number) {
        int offset = (int) (number - firstNumber);
        boolean endsBatch = offset == parts.size() - 1;
        source.peers().send(member, new SnapshotPart(source.term(), epoch, number, endsBatch, parts.get(offset)));
    }

    private void read() {
        isReading = true;
        source.scope().compute(this::readBatch, batch -> {
            isReading = false;
            if (isClosed) {
                close();
            } else {
                nextParts = batch;
                send();
            }
        });
    }

    private List<byte[]> readBatch() {
        int partBytes = source.tuning().partBytes();
        Batch batch = new Batch(partBytes);
        Row row;
        for (long rows = 0;
                batch.bytes() + rows * ROW_BYTES < (long) BATCH_PARTS * partBytes && (row = cursor.next()) != null;
                rows++) {
            batch.add(row.key(), row.value(), false);
        }
        return batch.bytes() == 0 ? List.of(new byte[0]) : batch.finish();
    }
}
