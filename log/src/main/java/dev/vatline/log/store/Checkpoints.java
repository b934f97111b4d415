package dev.vatline.log.store;

import dev.vatline.platform.disk.Disk;

/** Opens checkpoints. A checkpoint is all in its folder, so deleting the folder deletes it. */
public interface Checkpoints {
    /** Blocks. An empty folder is an empty checkpoint. */
    Checkpoint open(Disk folder);
}
