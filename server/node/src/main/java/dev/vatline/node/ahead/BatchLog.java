package dev.vatline.node.ahead;

import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.log.Leadership;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Logs a leader's batches so that the next leader can take back those that die. The undecided ones are all of one form. */
sealed interface BatchLog permits MarkedLog, UndoLog {
    /**
     * What earlier leaders left undecided, oldest first. They are of one term, and are its last batches.
     *
     * @param keeper keeps the first so many, and takes the rest back
     */
    record Inheritance(List<UndecidedBatch> batches, IntConsumer keeper) {}

    static BatchLog of(int clusterVersion, Leadership log, long undoBytes) {
        return hasMarks(clusterVersion) ? new MarkedLog(log) : new UndoLog(log, undoBytes);
    }

    /** A leader reads whichever form it finds, since its map may be older or newer than the last leader's. */
    static Inheritance inherit(Leadership log) {
        Inheritance tentative = MarkedLog.inherit(log);
        return tentative.batches.isEmpty() ? UndoLog.inherit(log) : tentative;
    }

    private static boolean hasMarks(int clusterVersion) {
        return clusterVersion >= Versions.V6;
    }

    /** Whether another form should follow, once no batch is undecided. */
    default boolean isOutdated(int clusterVersion) {
        return this instanceof UndoLog && hasMarks(clusterVersion);
    }

    /** What the kernel writes to. They stay right for the form that follows. */
    Rows rows();

    /** The size of the present batch. */
    long writtenBytes();

    /** Whether the present batch could still be made one that can be taken back. */
    default boolean canBeRevocable() {
        return true;
    }

    default void makeRevocable() {}

    /** Whether the present batch has grown too large to be taken back. */
    default boolean isTooLarge() {
        return false;
    }

    boolean hasUndecided();

    /** Notes that the batches up to a number will not die. Returns whether the next commit has something to say so. */
    boolean settle(long throughNumber);

    /** Settles every batch so far, and logs that with no commit, if the log's checkpoints wait to hear of it. */
    default void markNow() {}

    /** Logs at once that the batches up to a number are final, if this form has marks and has yet to say so. */
    default void markThrough(long number) {}

    /** Commits the present batch. It is given as null if it cannot die, or has no rows. */
    void commit(@Nullable UndecidedBatch batch, boolean confirms, Runnable then);
}
