package dev.vatline.log;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.file.LogFiles;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Mark;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.platform.disk.Disk;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a replica that starts with rows, in place of an empty one. Every founder of the group must be given the same
 * rows, or none. Until {@link #finish} it has a checkpoint and no log, which a replica takes for damage. It blocks.
 */
public final class Seed implements AutoCloseable {
    private static final long GENERATION = 1;

    /** As if one leader had written all the rows in one entry, so that an empty replica is behind and gets a snapshot. */
    private static final LogPosition POSITION = new LogPosition(LogPosition.ORIGIN.index() + 1, 1);

    private static final int WRITE_BYTES = 32 << 20;

    private final int group;
    private final Disk folder;
    private final Checkpoint checkpoint;
    private final BitSet spaces = new BitSet();
    private final OfflineRows rows;

    public Seed(Storage storage, int group) {
        this.group = group;
        folder = storage.folder(group);
        Disk own = folder.folder(Recovery.CHECKPOINT_PREFIX + GENERATION);
        checkpoint = storage.checkpoints().open(own);
        rows = new OfflineRows(checkpoint);
        own.sync();
    }

    /** Keys are distinct, and best given in ascending order. */
    public void add(Row row) {
        spaces.set(row.key()[0] & 0xFF);
        rows.insert(row.key(), row.value());
        rows.flushAbove(WRITE_BYTES);
    }

    /** Makes it a whole replica. The salt is a random number. */
    public void finish(List<Integer> founders, long salt) {
        rows.flushAbove(0);
        checkpoint.write(List.of(new Mark(POSITION, Members.founders(founders), spaces).toCell()));
        LogFiles.begin(folder, group, GENERATION, POSITION, salt);
    }

    @Override
    public void close() {
        checkpoint.close();
    }
}
