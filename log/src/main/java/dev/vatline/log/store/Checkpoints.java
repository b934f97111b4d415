package dev.vatline.log.store;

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
     * @param hasUnlistedTables whether it has tables that its own list lacks. Either their write never finished, or the
     *     end of the list is lost.
     */
    record Contents(@Nullable Mark mark, boolean hasUnlistedTables) {}

    /** Changes nothing. */
    Contents inspect(Disk folder);

    /** Reads every byte, to find out whether the disk can. Changes nothing. */
    void readThrough(Disk folder);

    /** An empty folder is an empty checkpoint. <b>This deletes unlisted tables.</b> */
    Checkpoint open(Disk folder);
}
