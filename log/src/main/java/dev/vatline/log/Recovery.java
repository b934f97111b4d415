package dev.vatline.log;

import dev.vatline.log.file.LogFiles;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Pledge;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.Mark;
import dev.vatline.platform.disk.Disk;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replica found in its folder: a checkpoint, and as much of the log after it as is intact. Nothing that is
 * damaged is thrown away before {@link #adopt}, which comes only once the gate has shown that others have it.
 */
final class Recovery {
    static final String CHECKPOINT_PREFIX = "checkpoint-";

    private final Scope scope;
    private final Storage storage;
    private final Disk folder;

    private long generation;
    private @Nullable Checkpoint checkpoint;
    private Mark mark;
    private LogFiles files;
    private String checkpointDamage;

    /**
     * Reads the folder. Blocks.
     *
     * @param checkpointDamage damage that was met while the checkpoint was in use, or empty
     */
    Recovery(Scope scope, Storage storage, Replica.Identity identity, String checkpointDamage) {
        this.scope = scope;
        this.storage = storage;

        this.checkpointDamage = checkpointDamage;
        this.folder = storage.disk().folder(Storage.folderOf(identity.group()));
        this.mark = Mark.origin(identity.founders());
        // A process that was killed may have left names that are not durable yet.
        storage.disk().sync();
        folder.sync();
        generation = LogFiles.generation(folder);
        if (generation == 0 && highestGeneration() > 0) {
            this.checkpointDamage = "there is a checkpoint, but no log";
        }
        if (this.checkpointDamage.isEmpty() && folder.list().contains(CHECKPOINT_PREFIX + generation)) {
            readCheckpoint();
        }
        files = new LogFiles(scope, folder, identity.group(), mark.position(), mark.members());
        if (generation > 0 && this.checkpointDamage.isEmpty()) {
            files.read(generation);
        } else {
            generation = highestGeneration() + 1;
        }
    }

    /** Makes a snapshot that has been received the current generation, with an empty log. Blocks. */
    static void install(Scope scope, Storage storage, int group, long generation, Mark mark, Pledge pledge, long salt) {
        Disk folder = storage.disk().folder(Storage.folderOf(group));
        new LogFiles(scope, folder, group, mark.position(), mark.members()).adopt(generation, pledge, salt);
    }

    LogFiles files() {
        return files;
    }

    Mark mark() {
        return mark;
    }

    long generation() {
        return generation;
    }

    @Nullable
    Checkpoint checkpoint() {
        return checkpoint;
    }

    /** What is wrong, or empty. */
    String damage() {
        return checkpointDamage.isEmpty() ? files.damage() : checkpointDamage;
    }

    boolean hasLostCheckpoint() {
        return !checkpointDamage.isEmpty();
    }

    Answer answer(long nonce) {
        Log log = files.log();
        boolean isDamaged = !damage().isEmpty();
        return new Answer(
                nonce,
                Math.max(files.pledge().term(), log.last().term()),
                log.last(),
                log.position(files.commitIndex()),
                false,
                isDamaged || files.pledge().isImpaired(),
                isDamaged,
                log.members(),
                log.membersAt(files.commitIndex()).voters());
    }

    /** Makes what was read all that the folder holds. Blocks. */
    void adopt(Pledge pledge, long salt) {
        files.adopt(generation, pledge, salt);
        for (String name : folder.list()) {
            if (name.endsWith(".draft") || (generationOf(name) > 0 && generationOf(name) != generation)) {
                folder.delete(name);
            }
        }
    }

    /** Blocks. */
    Checkpoint openCheckpoint(long number) {
        Disk own = folder.folder(CHECKPOINT_PREFIX + number);
        Checkpoint opened = scope.own(storage.checkpoints().open(own));
        own.sync();
        return opened;
    }

    /** Blocks. */
    void deleteCheckpoint(long number) {
        folder.delete(CHECKPOINT_PREFIX + number);
    }

    private void readCheckpoint() {
        try {
            checkpoint = openCheckpoint(generation);
            mark = Objects.requireNonNullElse(Mark.of(checkpoint), mark);
        } catch (DamageException e) {
            checkpointDamage = String.valueOf(e.getMessage());
            if (checkpoint != null) {
                scope.release(checkpoint);
                checkpoint = null;
            }
        }
    }

    private long highestGeneration() {
        return Math.max(
                generation,
                folder.list().stream().mapToLong(Recovery::generationOf).max().orElse(0));
    }

    private static long generationOf(String name) {
        return name.matches(CHECKPOINT_PREFIX + "[0-9]{1,18}")
                ? Long.parseLong(name.substring(CHECKPOINT_PREFIX.length()))
                : 0;
    }
}
