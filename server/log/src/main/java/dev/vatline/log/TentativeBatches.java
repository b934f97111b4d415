package dev.vatline.log;

import java.util.List;

/**
 * A leader's batches that a later leader may make void. No replica applies one, or anything after it, until the log says which
 * it is. Only release 0.6.0 and later can read a log that has one.
 */
public interface TentativeBatches {
    /**
     * The notes of those that earlier leaders left undecided, oldest first. Until {@link #keep}, the leadership's rows lack these
     * batches, and it must write no row that they may have written.
     */
    List<byte[]> inherited();

    /** Adds the first so many inherited batches to the rows, and logs that the rest are void. */
    void keep(int count);

    /** The size of the writes since the last commit. */
    long writtenBytes();

    /**
     * As {@link Leadership#confirm}, for a tentative batch. Until it is marked final, every batch with writes must be one too.
     *
     * @param note for a leader that inherits it
     * @param finals how many of the oldest unmarked ones it marks final
     */
    void commit(byte[] note, int finals, Runnable then);

    /** Logs a mark now, on a tentative batch that is empty. The writes since the last commit wait for the next. */
    void mark(byte[] note, int finals);

    /** Marks all the unmarked ones final. Checkpoints wait for that, so it must not wait for the end of a backlog. */
    void markAllFinal();
}
