package dev.vatline.log;

import dev.vatline.log.feed.SnapshotReceiver;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Raft;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Mark;
import java.util.function.BiConsumer;

/** Where a member receives snapshots: each in a generation of its own, beside the one in use. */
final class Generations implements SnapshotReceiver.Destination {
    private final Recovery recovery;
    private final Log log;
    private final Raft raft;
    private final BiConsumer<Long, Mark> installer;
    private long last;

    Generations(Recovery recovery, Raft raft, BiConsumer<Long, Mark> installer) {
        this.recovery = recovery;
        this.log = recovery.files().log();
        this.raft = raft;
        this.installer = installer;
        this.last = recovery.generation();
    }

    @Override
    public long newGeneration() {
        return ++last;
    }

    @Override
    public Checkpoint open(long generation) {
        return recovery.openCheckpoint(generation);
    }

    @Override
    public void delete(long generation) {
        recovery.deleteCheckpoint(generation);
    }

    /** A log that reaches the snapshot may have entries after it that were acknowledged, and must be kept. */
    @Override
    public boolean install(long generation, Mark mark) {
        boolean isNeeded = mark.position().index() > raft.commitIndex() && !log.holds(mark.position());
        if (isNeeded) {
            installer.accept(generation, mark);
        }
        return isNeeded;
    }
}
