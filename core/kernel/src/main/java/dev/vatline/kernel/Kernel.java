package dev.vatline.kernel;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.session.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/**
 * What a driver sees of a kernel: a state machine with no I/O, thread, clock or randomness.
 *
 * <p>A driver opens one over the rows that it leads, and then repeats: {@link #setTime}, hand over what arrived, {@link
 * #work}, and if {@link #shouldSeal} then {@link #seal}, commit the rows, and only then send the outputs. A kernel
 * whose method threw anything but a {@code MalformedException} must be dropped, with its uncommitted rows.
 */
public interface Kernel {
    /** Opens the kernel that {@code rows} hold. Empty rows are a new kernel. */
    static Kernel open(int id, Rows rows, Programs programs, Settings settings) {
        return new KernelStateMachine(id, rows, programs, settings);
    }

    /** Comes before any other call, and whenever time has passed. */
    void setTime(long wallMillis, long steadyMillis);

    /**
     * As {@link #setTime}, where up to {@code leapMillis} of the time since the last call, or since the last commit, may not
     * really have passed. That much does not count toward the life of a key or a session.
     */
    void leapTo(long wallMillis, long steadyMillis, long leapMillis);

    /**
     * Takes a packet that another kernel put out.
     *
     * @throws dev.vatline.base.MalformedException and nothing has changed
     * @throws LostHistoryException if the peer has seen more of this kernel than its rows hold
     */
    void receive(int peer, byte[] packet);

    /** As {@link #receive}, for a packet that its sender may yet lose. Nothing in it is previewed. */
    void receiveEarly(int peer, byte[] packet);

    /** Says that packets to a peer may have been lost, so that they go again without waiting for a timeout. */
    void routeChanged(int peer);

    /**
     * Asks a peer what it remembers of their link, unless this leader has heard from it. An answer that shows lost commits throws
     * {@link LostHistoryException}, as any packet from it would.
     *
     * @return whether it asked
     */
    boolean inquire(int peer);

    /**
     * Gives this leader's term, before the first seal. The rows may lack commits that peers have seen, so each peer checks that it
     * has had no frame from those, before it takes a new one from this leader or a later one.
     *
     * @param isOverriddenSince is asked about the last term in which the rows changed. If so, ids skip past those of lost commits.
     * @param isRestartedSince is asked the same. If so, the folders may have gone back by moments, and ids skip less far.
     */
    void lead(int term, IntPredicate isOverriddenSince, IntPredicate isRestartedSince);

    /** Starts a client's connection. Its number must be higher than that of every earlier one. */
    default void clientConnected(long connection, Principal principal) {
        clientConnected(connection, principal, 0);
    }

    /** The same, for a client that its node welcomed {@code waitedMillis} ago. Nothing that it sends here is older. */
    void clientConnected(long connection, Principal principal, long waitedMillis);

    /**
     * Takes a packet from a client. If it is malformed, this throws and nothing has changed.
     *
     * @return false if a request in it must wait for memory. The packet must then soon be given again, before any later one.
     */
    boolean receiveFromClient(long connection, byte[] packet);

    void clientDisconnected(long connection);

    /** Does about {@code budget} turns and other small steps, and returns whether more are ready.
     * It stops early when the batch is full, and then does no more until it is sealed. Heavy work that its
     * {@link Pressure} does not admit is not ready.
     */
    boolean work(int budget);

    /** How long the driver may sleep before it calls {@link #work} and {@link #shouldSeal}, or Long.MAX_VALUE. */
    long millisUntilDue();

    /** Whether something is waiting for a commit, or has waited long enough for one to ride on. */
    boolean shouldSeal();

    /** The round trip to the nearest kernel that waits for the next seal. It is zero if a client or a chain does, or no kernel. */
    long nearestWaiterMillis();

    /** Whether so much has changed that no more work is done until the next seal. */
    boolean isBatchFull();

    /** Whether some link that is moving has more than it can soon deliver. */
    boolean isLinkBehind();

    /** Writes every change to the rows, and returns the packets that may leave once those have committed. */
    List<Output> seal();

    /** Replaces the observer, which is at first {@link Observer#NONE}. */
    void observe(Observer observer);

    /** Replaces the source of pressure, which is at first {@link Pressure#NONE}. */
    void heed(Pressure pressure);

    /** For how much of the time since the last call it has worked, by the clock of its {@link Pressure}. */
    BusyShare takeBusyShare();

    Census census();

    /** How often this leader has searched each of its tables for a row, which is a measure of what calls cost. */
    Map<Space, Long> lookups();

    /** The kernels that have acknowledged nothing for this long, though frames wait for them. */
    List<Integer> stalledPeers(long leastMillis);

    /** The kernels in which an override has given up a frame that others still wait for here. */
    List<Integer> peersAwaitedInVain();

    /** The connections that have the most under way, largest first. */
    List<Backlog> backlogs(int limit);

    /** The vats and sessions that have lately taken the most time, busiest first. */
    List<VatLoad> busiestVats(int limit);

    /** Up to this many vats by each measure of load, for an operator. */
    Workload workload(int limit);

    /**
     * Asks the directory to move one of this kernel's vats, for the sake of balance. It is safe to repeat. Nothing happens
     * if the vat was placed by its maker, or the other kernel is in another region.
     */
    void askToMove(long vat, int kernel);

    /** Whether so few moves are under way, and of such small vats, that one more may be asked for. */
    boolean hasRoomToMove();

    /** Asks the directory to move a few more of this kernel's vats to some of these kernels, since it is to be retired. */
    void askToEmpty(List<Integer> targets);

    /** Whether it has no vat, and no part in any vat's move. That may not have committed yet. */
    boolean isEmptied();

    /** Says that a kernel's number stands for another kernel, and whether frames were ever stranded under that number. */
    void alias(int kernel, int heir, boolean hasStranded);

    /** The moves of vats, from here or to here, that this kernel has not finished with. */
    List<VatMove> moves();

    /** The vats that this leader has handed over since the last call, for an operator. That may not have committed yet. */
    List<VatMove> takeDepartures();

    /** All the failures that nobody observed, oldest first. There may be millions: {@link #examine} reads them by the page. */
    List<Unobserved> failures();

    /** All the parked turns. */
    List<ParkedTurn> parkedTurns();

    /** Delivers the message of a failure or a parked turn again. Returns false if there is none. */
    boolean retry(long id);

    /** Ends a parked turn with a failure, and lets what waits behind it go on. Returns false if there is none. */
    boolean fail(long parkedTurn, String reason);

    /** Forgets a failure. Returns false if there is none. */
    boolean dismiss(long failure);

    /** Does the work of an operator's decision and returns its count, or returns the count that it had if it was done lately. */
    int decideOnce(long decision, IntSupplier work);

    /** Adds to the audit log. It commits with the change that has just been made. */
    void audit(String who, String action, String subject, String detail);

    /** Keeps a copy of one of the map's entries of the audit log, given as its fields. */
    void auditCopy(List<Object> entry);

    /** Whether so many of those copies wait for the host that no more should be given. */
    boolean isBehindWithAuditCopies();

    /** Reads one page of the rows as they were last sealed. It changes nothing, and its work is bounded. */
    Page examine(Query query);

    /** Breaks a promise for all its holders alike. Returns false if the row that was named does not decide it. */
    boolean breakPromise(Breakage order);

    /** Whether this is the last order to break a promise that it carried out. An order is repeated when its answer is lost. */
    boolean hasJustBroken(Breakage order);

    /** Empties objects that a consistent cut has shown to be unreachable. Returns how many of the first it has finished with. */
    int collect(long[] objects);

    /** Never again hears a kernel or sends to it. What waits for that kernel goes on waiting until it is repaired.
     *
     * @param isRepaired whether the cluster's repairs are over. A kernel that was made after them is sent none.
     */
    void abandon(int peer, boolean isRepaired);

    /** Makes repairs that a {@link Surveyor} has found. Returns false if others have been made since its survey. */
    boolean repair(Repair.Batch batch);

    /** From its next batch on, it writes the forms of this cluster version, and no release that lacks that can open its rows. */
    void raiseVersion(int version);

    /** Whether it has yet to hear that all kernels have done their part of that raise. */
    boolean isRaising();

    /** The cluster version whose forms it writes. */
    int version();

    /** Saves a table's row again, in the form of its version, if the row still exists. */
    void rewrite(byte[] key);
}
