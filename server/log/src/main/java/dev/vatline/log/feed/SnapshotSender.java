package dev.vatline.log.feed;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.raft.Message.SnapshotPart;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Timing;
import dev.vatline.log.store.Batch;
import dev.vatline.log.store.Checkpoint;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Streams a checkpoint to a follower, reading one batch of rows away from the loop while the one before is sent. A part is sent
 * again only if its connection has closed, if a later one has overtaken it, or after a wait in which nothing was seen queueing. See journal/design/bulk-copies.md.
 */
final class SnapshotSender {
    private static final int BATCH_PARTS = 32;
    static final int WINDOW_PARTS = 8;

    /** What a row costs the receiver's heap besides its bytes. */
    private static final int ROW_BYTES = 64;

    private static final int SHORTEST_WAIT_TICKS = 2;
    private static final int FIRST_WAIT_TICKS = 10;
    private static final int LONGEST_WAIT_TICKS = 160;
    private static final long PATIENCE_TICKS = TimeUnit.SECONDS.toNanos(30) / Timing.TICK_NANOS;

    private final FollowerFeed.Source source;
    private final int member;
    private final int epoch;
    private final long index;
    private final Checkpoint.Cursor cursor;
    private final Pace pace = new Pace();

    /** The counts that the follower will repeat if parts that were sent again had only been slow. */
    private final NavigableSet<Long> echoes = new TreeSet<>();

    private List<byte[]> parts = List.of();
    private @Nullable List<byte[]> nextParts;
    private long firstNumber;
    private long taken;
    private long sent;
    private long resent = -1;
    private long losses;
    private int waitTicks = FIRST_WAIT_TICKS;
    private int waitedTicks;
    private int idleTicks;
    private boolean isReading;
    private boolean isClosed;

    SnapshotSender(FollowerFeed.Source source, int member, int epoch) {
        this.source = source;
        this.member = member;
        this.epoch = epoch;
        this.losses = way().losses();
        this.index = source.store().checkpointIndex();
        Checkpoint checkpoint = Objects.requireNonNull(source.store().checkpoint(), "a trimmed log has a checkpoint");
        this.cursor = source.scope().own(checkpoint.scanAll(new byte[0]));
        read();
    }

    /** The snapshot holds at least the entries up to here. */
    long index() {
        return index;
    }

    /** How many parts the follower has. */
    long taken() {
        return taken;
    }

    /** Whether parts, of this snapshot or of others, have yet to leave for the follower. */
    boolean isQueueing() {
        return way().backlogBytes() > 0;
    }

    /** Returns false if the follower has lost the transfer. */
    boolean progressed(long count) {
        if (count > taken && count <= firstNumber + parts.size()) {
            // The time of a part that was sent twice says nothing of the link.
            if (resent != taken) {
                waitTicks = Math.clamp(
                        Math.max(2 * waitedTicks, waitTicks * 7 / 8), SHORTEST_WAIT_TICKS, LONGEST_WAIT_TICKS);
            }
            taken = count;
            sent = Math.max(sent, taken);
            idleTicks = 0;
            waitedTicks = 0;
            echoes.headSet(taken).clear();
            send();
        } else if (count == taken && resent != taken && !echoes.contains(count)) {
            resend();
        }
        return count > 0 || taken == 0;
    }

    /** Returns false if it has waited too long. */
    boolean tick(boolean isFollowerSilent) {
        if (losses != way().losses() && !isFollowerSilent) {
            losses = way().losses();
            sent = taken;
            send();
        } else if (!isQueueing() && ++waitedTicks >= waitTicks) {
            waitedTicks = 0;
            waitTicks = Math.min(2 * waitTicks, LONGEST_WAIT_TICKS);
            resend();
        }
        if (!isQueueing() || isFollowerSilent) {
            idleTicks++;
        }
        pace.tick(takenBytes(), 0);
        return idleTicks < PATIENCE_TICKS;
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
        long window = Math.min(
                WINDOW_PARTS,
                1 + pace.windowBytes(takenBytes()) / source.tuning().partBytes());
        for (; sent < firstNumber + parts.size() && sent < taken + window; sent++) {
            send(sent);
        }
    }

    private long takenBytes() {
        return taken * source.tuning().partBytes();
    }

    private Peers.BulkWay way() {
        return source.peers().bulkWay(member);
    }

    /** The follower keeps parts that come early, so only the first that it lacks is sent again. */
    private void resend() {
        if (taken < sent) {
            resent = taken;
            echoes.add(sent);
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
