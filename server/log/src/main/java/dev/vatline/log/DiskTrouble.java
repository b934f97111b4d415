package dev.vatline.log;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.LogFiles;
import dev.vatline.log.raft.DivergedException;
import dev.vatline.log.store.DamageException;
import dev.vatline.platform.disk.UnreadableException;

/**
 * What a replica has learned from the failures of its disk since it last joined its group, and what it must therefore check
 * before it joins again. The loop and the replica's blocking work use it in turn, never at once.
 */
final class DiskTrouble {
    private static final long UNKNOWN = -1;

    private final Storage storage;
    private final Replica.Identity identity;
    private final LogTuning tuning;
    private String checkpointDamage = "";
    private boolean hasDiverged;
    private boolean hasFailed;
    private boolean hasFailedRead;

    /** The size of the work that the failure interrupted. With no more room than that, it would only fail again. */
    private long unfinishedBytes = UNKNOWN;

    /** How far a checkpoint that is known to be durable covers the log. */
    private long checkpointIndex;

    DiskTrouble(Storage storage, Replica.Identity identity, LogTuning tuning) {
        this.storage = storage;
        this.identity = identity;
        this.tuning = tuning;
    }

    void checkpointed(long index) {
        checkpointIndex = index;
    }

    /** Returns whether the disk should be given time before the next try. */
    boolean add(RuntimeException failure) {
        if (failure instanceof DamageException) {
            checkpointDamage = String.valueOf(failure.getMessage());
            hasDiverged |= failure.getCause() instanceof DivergedException;
            return false;
        }
        hasFailed = true;
        hasFailedRead |= failure instanceof UnreadableException;
        return true;
    }

    /** The replica has commits that its group lacks. It must start again, but its files may be their only copy. */
    void distrustCheckpoint(String reason) {
        checkpointDamage = reason;
        hasDiverged = true;
    }

    /** Reads the replica's folder, unless the disk still fails. Blocks. */
    Recovery recover(DiskScope scope) {
        if (hasFailed) {
            if (unfinishedBytes == UNKNOWN) {
                unfinishedBytes = Recovery.deleteUnfinished(storage.folder(identity.group()));
            }
            if (checkpointDamage.isEmpty() && !hasFailedRead && isShortOfRoom()) {
                LogFiles.deleteThrough(storage.folder(identity.group()), identity.group(), checkpointIndex);
            }
            storage.requireRoom(identity.group(), unfinishedBytes, tuning);
        }
        Recovery recovery = new Recovery(scope, storage, identity, tuning, checkpointDamage, hasFailedRead);
        if (hasDiverged) {
            recovery.keepDamage();
        }
        return recovery;
    }

    void clear() {
        checkpointDamage = "";
        hasDiverged = false;
        hasFailed = false;
        hasFailedRead = false;
        unfinishedBytes = UNKNOWN;
        checkpointIndex = 0;
    }

    private boolean isShortOfRoom() {
        return storage.disk().freeBytes() < unfinishedBytes + tuning.segmentBytes();
    }
}
