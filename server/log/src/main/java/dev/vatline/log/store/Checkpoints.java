package dev.vatline.log.store;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.disk.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Opens checkpoints. A checkpoint is all in its folder, so deleting the folder deletes it. Every method blocks, and throws
 * as those of {@link Checkpoint} do.
 */
public interface Checkpoints {
    /**
     * What a folder holds.
     *
     * @param mark null if it is empty
     * @param hasUnlistedTables whether its last write is left out, since the tables or their record in its list are missing.
     *     Either that write never finished, or it is lost.
     */
    record Contents(@Nullable Mark mark, boolean hasUnlistedTables) {}

    /** Changes nothing. */
    Contents inspect(Disk folder);

    /** Reads every byte, to find out whether the disk can. Changes nothing. */
    void readThrough(Disk folder);

    /**
     * Takes back a last write that is damaged, if that leaves the checkpoint where {@link #inspect} found it. The caller must
     * have the log from there on. Only a store whose writes can fail in that way has anything to do.
     */
    default void takeBackTo(Disk folder, LogPosition inspected) {}

    /** An empty folder is an empty checkpoint. <b>This makes final what {@link #inspect} found</b>, and deletes unlisted tables. */
    Checkpoint open(Disk folder);
}
