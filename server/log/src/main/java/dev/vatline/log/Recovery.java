package dev.vatline.log;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.GivenUpFiles;
import dev.vatline.log.file.LogFiles;
import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Loan;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.CheckpointMigration;
import dev.vatline.log.store.Checkpoints;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.Drafts;
import dev.vatline.log.store.Mark;
import dev.vatline.log.store.SavedRows;
import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.UnreadableException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a replica found in its folder: a checkpoint, and as much of the log after it as is intact. Nothing that is
 * damaged is changed before {@link #adopt}, which comes only once the gate has shown that others have it. The checkpoint is
 * not even opened until then, because opening it deletes the tables that it does not know of.
 */
final class Recovery {
    static final String CHECKPOINT_PREFIX = "checkpoint-";

    private final DiskScope scope;
    private final Storage storage;
    private final LogTuning tuning;
    private final Disk folder;
    private final int group;

    private long generation;
    private @Nullable SavedRows saved;
    private Mark mark;
    private LogFiles files;
    private String checkpointDamage;
    private boolean hasUnlistedTables;
    private boolean keepsDamage;

    /**
     * Reads the folder. Blocks.
     *
     * @param checkpointDamage damage that was met while the checkpoint was in use, or empty
     * @param hasFailedRead whether a read has failed, so that all of the checkpoint must be read to see if one still does
     */
    Recovery(
            DiskScope scope,
            Storage storage,
            Replica.Identity identity,
            LogTuning tuning,
            String checkpointDamage,
            boolean hasFailedRead) {
        this.scope = scope;
        this.storage = storage;
        this.tuning = tuning;
        this.checkpointDamage = checkpointDamage;
        this.folder = storage.folder(identity.group());
        this.group = identity.group();
        this.mark = Mark.origin(identity.founders());
        // A process that was killed may have left names that are not durable yet.
        storage.disk().sync();
        folder.sync();
        generation = LogFiles.generation(folder);
        if (generation == 0 && highestGeneration() > 0) {
            this.checkpointDamage = "there is a checkpoint, but no log";
        } else if (generation == 0 && LogFiles.hasBegun(folder)) {
            this.checkpointDamage = "the log's files are missing";
        }
        if (this.checkpointDamage.isEmpty() && hasCheckpoint()) {
            inspectCheckpoint(hasFailedRead);
        }
        files = new LogFiles(scope, folder, identity.group(), mark.position(), mark.members());
        if (generation > 0 && this.checkpointDamage.isEmpty()) {
            files.read(generation);
            if (hasUnlistedTables && files.isDetached()) {
                this.checkpointDamage = "the checkpoint's list of tables has lost its end, and no log follows the rest";
                mark = Mark.origin(identity.founders());
                files = new LogFiles(scope, folder, identity.group(), mark.position(), mark.members());
            }
        }
        if (generation == 0 || hasLostCheckpoint()) {
            generation = highestGeneration() + 1;
        }
    }

    /**
     * Makes a snapshot that has been received the current generation, with an empty log. What it replaces is set aside if that is
     * from before an override, which may have given up some of its commits. Blocks.
     */
    static void install(
            DiskScope scope, Storage storage, int group, long generation, Mark mark, HardState hardState, long salt) {
        Disk folder = storage.folder(group);
        LogFiles files = new LogFiles(scope, folder, group, mark.position(), mark.members());
        if (predatesOverride(folder, group, hardState.term())) {
            setAside(folder, files, generation, salt);
        }
        files.adopt(generation, hardState, salt);
    }

    /** Whether a folder may have commits that its group, which has reached this term, has given up. Blocks. */
    static boolean mayBeOnlyCopy(Disk folder, int group, int groupTerm) {
        return GivenUpFiles.areIn(folder) || predatesOverride(folder, group, groupTerm);
    }

    /** The hard state would not show it, since a replica takes its group's term as soon as it hears of that. */
    private static boolean predatesOverride(Disk folder, int group, int groupTerm) {
        if (!HardState.isOverrideBetween(0, groupTerm)) {
            return false;
        }
        int lastTerm = LogFiles.lastTerm(folder, group);
        return HardState.isOverrideBetween(lastTerm, groupTerm)
                && (lastTerm > 0 || folder.list().contains(CHECKPOINT_PREFIX + LogFiles.generation(folder)));
    }

    /**
     * Deletes drafts, and any snapshot that was still being received. None is the only copy of anything. Returns their
     * size. Blocks.
     */
    static long deleteUnfinished(Disk folder) {
        long before = folder.usedBytes();
        long current = LogFiles.generation(folder);
        for (String name : folder.list()) {
            if (name.endsWith(".draft") || (current > 0 && generationOf(name) > current)) {
                folder.delete(name);
            } else if (generationOf(name) > 0) {
                Drafts.delete(folder.folder(name));
            }
        }
        return before - folder.usedBytes();
    }

    LogFiles files() {
        return files;
    }

    long generation() {
        return generation;
    }

    /** Hands over the rows, after adoption. It keeps no reference, so rows that the store replaces can leave the heap. */
    SavedRows takeRows() {
        SavedRows taken = saved != null ? saved : SavedRows.none(mark);
        saved = null;
        return taken;
    }

    /** What is wrong, or empty. */
    String damage() {
        return checkpointDamage.isEmpty() ? files.damage() : checkpointDamage;
    }

    boolean hasLostCheckpoint() {
        return !checkpointDamage.isEmpty();
    }

    /** @param knownTerm a term that the replica remembers, though its files may not */
    Answer answer(long nonce, int knownTerm, long mapVersion) {
        Log log = files.log();
        boolean isDamaged = !damage().isEmpty();
        return new Answer(
                nonce,
                Math.max(
                        knownTerm, Math.max(files.hardState().term(), log.last().term())),
                log.last(),
                log.position(files.commitIndex()),
                true,
                false,
                isDamaged || files.hardState().isImpaired(),
                isDamaged && !files.hasNoTerm(),
                log.members(),
                log.membersAt(files.commitIndex()).voters(),
                mapVersion);
    }

    /** Whether its log may have entries that damage keeps it from using, and is not known to differ from its group's. */
    boolean mayLend() {
        return !damage().isEmpty() && !keepsDamage;
    }

    /**
     * Has a reader look at the log from where it meets another replica's: at that one's end, or else at its last commit. Failing
     * both it starts at its own first entry, which the other may have. There is nothing if it cannot be read. Blocks.
     */
    <T> List<T> peekAfter(Answer other, Function<Log, List<T>> reader) {
        try {
            List<T> seen = peekAfter(other.last(), false, reader);
            if (seen.isEmpty()) {
                seen = peekAfter(other.committed(), true, reader);
            }
            if (!seen.isEmpty()) {
                return seen;
            }
            return LogFiles.firstEntry(folder, group)
                    .filter(first -> first.index() > other.committed().index()
                            && first.index() <= other.last().index())
                    .map(first -> peekAfter(first, false, reader))
                    .orElse(List.of());
        } catch (UncheckedIOException e) {
            return List.of();
        }
    }

    private <T> List<T> peekAfter(LogPosition position, boolean isCommitted, Function<Log, List<T>> reader) {
        return new LogFiles(scope, folder, group, position, mark.members()).peek(isCommitted, reader);
    }

    /** Whether a loan has anything for this log. */
    boolean mayBorrow(Loan loan) {
        return damage().isEmpty()
                && !files.isDetached()
                && !loan.newTo(files.log(), files.commitIndex()).isEmpty();
    }

    /** Saves what some loans have for this log. Blocks. */
    void borrow(List<Loan> loans, long salt) {
        for (Loan loan : loans) {
            if (mayBorrow(loan)) {
                files.append(loan.newTo(files.log(), files.commitIndex()), salt);
            }
        }
    }

    /** Has {@link #adopt} set damaged files aside, because no other replica is known to have what they hold. */
    void keepDamage() {
        keepsDamage = !damage().isEmpty();
    }

    /** Makes what was read all that the folder holds. Blocks. */
    void adopt(HardState hardState, long salt) {
        if (keepsDamage) {
            setAside(folder, files, generation, salt);
        }
        deleteUnfinished(folder);
        // This makes what was read of it durable, so it comes before any of the log is deleted.
        if (hasCheckpoint()) {
            requireSameMark();
            storage.checkpoints().takeBackTo(folder.folder(CHECKPOINT_PREFIX + generation), mark.position());
            Checkpoint checkpoint = openCheckpoint(generation);
            saved = SavedRows.load(
                    checkpoint, CheckpointMigration.run(checkpoint, mark, tuning.overlayBytes()), tuning);
        }
        files.adopt(generation, hardState, salt);
        otherCheckpoints(folder, generation).forEach(folder::delete);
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

    private boolean hasCheckpoint() {
        return folder.list().contains(CHECKPOINT_PREFIX + generation);
    }

    /** The wait at the gate may have been long. */
    private void requireSameMark() {
        Mark now = storage.checkpoints()
                .inspect(folder.folder(CHECKPOINT_PREFIX + generation))
                .mark();
        if (!(now == null ? LogPosition.ORIGIN : now.position()).equals(mark.position())) {
            throw new DamageException("the checkpoint has changed since it was read");
        }
    }

    private static List<String> otherCheckpoints(Disk folder, long generation) {
        return folder.list().stream()
                .filter(name -> generationOf(name) > 0 && generationOf(name) != generation)
                .toList();
    }

    private static void setAside(Disk folder, LogFiles files, long generation, long salt) {
        String prefix = GivenUpFiles.prefix(salt);
        files.setAside(prefix);
        otherCheckpoints(folder, generation).forEach(name -> folder.rename(name, prefix + name));
        GivenUpFiles.finish(folder, prefix);
    }

    private void inspectCheckpoint(boolean hasFailedRead) {
        Disk own = folder.folder(CHECKPOINT_PREFIX + generation);
        try {
            if (hasFailedRead) {
                storage.checkpoints().readThrough(own);
            }
            Checkpoints.Contents contents = storage.checkpoints().inspect(own);
            mark = Objects.requireNonNullElse(contents.mark(), mark);
            hasUnlistedTables = contents.hasUnlistedTables();
        } catch (DamageException | UnreadableException e) {
            checkpointDamage = String.valueOf(e.getMessage());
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
