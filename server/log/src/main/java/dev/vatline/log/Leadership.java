package dev.vatline.log;

import dev.vatline.base.RowFetcher;
import dev.vatline.base.Rows;
import dev.vatline.log.store.View;
import java.util.List;
import java.util.Optional;

/**
 * One replica's time as the leader of a kernel. It starts once everything that earlier leaders committed is in {@link
 * #rows}, but for {@linkplain TentativeBatches#inherited undecided batches}. When it ends, uncommitted writes are forgotten and waiting callbacks never run.
 */
public interface Leadership {
    /** The committed state, under every write of this leadership. */
    Rows rows();

    default RowFetcher fetcher() {
        return RowFetcher.NONE;
    }

    /**
     * Appends the writes since the last call as one batch, and returns at once. Runs {@code then} on the loop when that
     * batch and all before it have been synced by a majority, which need not include this replica. With no writes, it only waits for earlier batches.
     */
    void commit(Runnable then);

    TentativeBatches tentative();

    /**
     * Runs {@code then} once the disks show that the batches whose callbacks have run are final. That is at once unless they were
     * {@linkplain TentativeBatches tentative}. Tasks run in the order in which they were given.
     */
    default void whenMarked(Runnable then) {
        then.run();
    }

    /** Whether the voters are in several regions, so that a commit takes a round trip between two. */
    boolean isSpread();

    /** Whether a follower in another region answers, and it and this replica have synced all that has committed. */
    default boolean hasCopyElsewhere() {
        return false;
    }

    /** Whether this replica and each of these followers have synced all that has committed. */
    default boolean isCopiedTo(List<Integer> followers) {
        return false;
    }

    /** Empty unless the group {@linkplain dev.vatline.log.rejoin.DesiredMembers#setTakesAttendance takes attendance}. */
    default Optional<Attendance> attendance() {
        return Optional.empty();
    }

    /**
     * The follower that would learn of the next commit in the region of {@code destination}, sooner than this leader could
     * tell it. {@link Replica#NOBODY} if there is none.
     */
    int releaserFor(int destination);

    /**
     * Has a follower that {@link #releaserFor} has just named {@linkplain Replica.Listener#release release} a packet when
     * the next batch commits. If that follower lags, {@code fallback} runs some time after the commit. Like any packet, it
     * may still be lost or sent twice.
     */
    void delegate(int releaser, byte[] packet, Runnable fallback);

    /**
     * Runs {@code then} once the next batch and what is {@linkplain #delegate delegated} with it have left for the followers, or it
     * has committed. They can then learn of the commit with no more help from this leader. Tasks run in the order given.
     * A leader that leaves gaps between its syncs runs it at once, since each hop of a chain would otherwise wait for a gap.
     */
    default void whenHandedOn(Runnable then) {
        then.run();
    }

    /** How much longer the last sync took on the slowest replica than on the quickest. */
    long syncLagMillis();

    /** How much longer than at its best a follower that releases packets often takes to sync a batch. */
    default long latenessNanos() {
        return 0;
    }

    /** Whether a handover could lose the next batch. That lasts until a successor that was asked has declined, or is absent. */
    default boolean mayBeHandingOver() {
        return false;
    }

    /** Whether so much is waiting to commit that the kernel should not run further ahead. */
    boolean isBacklogged();

    /** Whether it is on the way to being backlogged, so that those who write much should wait and the rest need not. */
    boolean isStrained();

    /**
     * As {@link #commit}, but it asks a majority even if nothing was written. So when {@code then} runs, no later leader
     * had been elected at the time of this call.
     */
    void confirm(Runnable then);

    /**
     * Runs {@code then} once a majority's disks show that these voters, with no learner, have been committed as the members.
     * Only then can a restart do without the former ones. It commits no writes, and does nothing if the members are others
     * or an earlier call is still waiting.
     */
    void confirmMembers(List<Integer> voters, Runnable then);

    /** The rows as they are now, including writes that have not committed or been decided yet. It must be closed. */
    View view();

    /**
     * Has each follower {@linkplain Replica.Listener#cut take a view} of the rows as they are now, if that can be done. A
     * commit must follow before any more are written.
     */
    default void markCut(long cut) {}
}
