package dev.vatline.log.feed;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.Message.SnapshotPart;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.store.Batch;
import dev.vatline.log.store.Cell;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a leader's snapshot into a checkpoint of its own, a batch at a time. The replica's rows are not touched. */
public final class SnapshotReceiver {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Where snapshots go. */
    public interface Destination {
        /** A number that no checkpoint has. */
        long newGeneration();

        /** Blocks. */
        Checkpoint open(long generation);

        /** Blocks. */
        void delete(long generation);

        /** Replaces the replica's rows and log with a finished snapshot, and returns false if it is no longer needed. */
        boolean install(long generation, Mark mark);
    }

    private final DiskScope scope;
    private final Peers peers;
    private final Destination destination;
    private @Nullable Transfer transfer;

    /** Whether a batch is being written, perhaps of a transfer that has been abandoned. */
    private boolean isWriting;

    public SnapshotReceiver(DiskScope scope, Peers peers, Destination destination) {
        this.scope = scope;
        this.peers = peers;
        this.destination = destination;
    }

    /** Takes a part from the leader of the replica's current term. */
    public void receive(int leader, SnapshotPart part) {
        if (transfer != null && (part.term() != transfer.term || part.epoch() > transfer.epoch)) {
            abandon();
        }
        // Otherwise a disk that hangs would be given another batch at each new attempt.
        if (transfer == null && part.number() == 0 && !isWriting) {
            transfer = new Transfer(leader, part.term(), part.epoch());
        }
        if (transfer != null && part.epoch() == transfer.epoch) {
            transfer.receive(part);
        } else {
            peers.send(leader, new SnapshotProgress(part.term(), part.epoch(), 0));
        }
    }

    /** Notes that the leader has yet to give up a transfer, whose parts may be queueing behind those of others. */
    public void expect(int epoch) {
        if (transfer != null && epoch == transfer.epoch) {
            transfer.heardNanos = scope.nowNanos();
        }
    }

    public void tick(int term) {
        if (transfer != null && (term != transfer.term || scope.nowNanos() - transfer.heardNanos > PATIENCE_NANOS)) {
            abandon();
        }
    }

    private void abandon() {
        Transfer abandoned = Objects.requireNonNull(transfer);
        transfer = null;
        abandoned.discard();
    }

    private final class Transfer {
        final int leader;
        final int term;
        final int epoch;
        final long generation = destination.newGeneration();
        long heardNanos;
        private final Map<Long, SnapshotPart> early = new HashMap<>();
        private final List<Cell> markRow = new ArrayList<>();
        private List<byte[]> parts = new ArrayList<>();
        private @Nullable Checkpoint checkpoint;
        private long taken;
        private boolean isDiscarded;

        Transfer(int leader, int term, int epoch) {
            this.leader = leader;
            this.term = term;
            this.epoch = epoch;
        }

        void receive(SnapshotPart part) {
            heardNanos = scope.nowNanos();
            if (part.number() >= taken && part.number() < taken + SnapshotSender.WINDOW_PARTS) {
                early.put(part.number(), part);
            }
            while (!isWriting && early.containsKey(taken)) {
                SnapshotPart next = early.remove(taken);
                if (next.bytes().length == 0) {
                    finish();
                    return;
                }
                parts.add(next.bytes());
                taken++;
                if (next.endsBatch()) {
                    write();
                }
            }
            if (!isWriting) {
                report();
            }
        }

        void discard() {
            isDiscarded = true;
            Checkpoint written = checkpoint;
            if (!isWriting && written != null) {
                scope.offload(
                        () -> {
                            scope.release(written);
                            destination.delete(generation);
                        },
                        () -> {});
            }
        }

        private void write() {
            List<byte[]> batch = parts;
            parts = new ArrayList<>();
            write(() -> rowsOf(batch), this::report);
        }

        /** The mark comes first and is written last. A checkpoint that loses its last writes then has none. */
        private List<Cell> rowsOf(List<byte[]> batch) {
            List<Cell> rows = new ArrayList<>();
            Batch.read(batch).forEach(cell -> (cell.key().length == 0 ? markRow : rows).add(cell));
            return rows;
        }

        private void finish() {
            write(() -> markRow, () -> {
                Mark mark = Mark.of(Objects.requireNonNull(checkpoint));
                if (mark == null || !destination.install(generation, mark)) {
                    abandon();
                }
            });
        }

        /** @param source runs away from the loop */
        private void write(Supplier<List<Cell>> source, Runnable then) {
            Checkpoint existing = checkpoint;
            isWriting = true;
            scope.compute(
                    () -> write(source.get(), existing != null ? existing : destination.open(generation)), written -> {
                        checkpoint = written;
                        isWriting = false;
                        if (isDiscarded) {
                            discard();
                        } else {
                            then.run();
                        }
                    });
        }

        private static Checkpoint write(List<Cell> rows, Checkpoint checkpoint) {
            if (!rows.isEmpty()) {
                checkpoint.write(rows);
            }
            return checkpoint;
        }

        private void report() {
            peers.send(leader, new SnapshotProgress(term, epoch, taken));
        }
    }
}
