package dev.vatline.wire;

import dev.vatline.base.Names;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a turn, or of a client's request. The kernel applies a turn's acts in order, all or none.
 *
 * <p>An act may mention a name that is in the vat's c-list, that an earlier act of the same turn made, or that is a
 * {@linkplain Names#host host}. A client can call a host but not pass one. A name leaves the c-list when nothing saved mentions it at the end of a turn.
 */
public sealed interface Act {
    /** An act that vats and clients share. */
    sealed interface Common extends Act {}

    /** An act that only a vat inside the cluster can make. */
    sealed interface OfVat extends Act {}

    /** An act that only a client can make. */
    sealed interface OfClient extends Act {}

    /** Calls an object or a promise. {@code result} is a fresh promise name, or {@link Names#NONE}. */
    record Send(long target, Value message, long result) implements Common {}

    /** Makes an object in this vat, under a fresh name. */
    record MakeObject(long object) implements Common {}

    /** Makes a promise and its resolver, under fresh names. */
    record MakePromise(long promise, long resolver) implements Common {}

    /** Uses a resolver, which may have been made anywhere. Only the first use to reach its home counts. */
    record Resolve(long resolver, Outcome outcome) implements Common {}

    /**
     * Makes a promise that resolves, to nothing, when the connection that a reference uses has room: when it has less
     * than half of the soft limit under way, and is not cut.
     *
     * @param promise a fresh name
     */
    record AwaitRoom(long reference, long promise) implements Common {}

    /**
     * Saves a message as {@link Await} does, to be delivered once the connection that a reference now uses is cut, or
     * at once if the reference is broken. {@link Cancel} withdraws it.
     */
    record AwaitCut(long id, long object, Value message, long reference) implements OfVat {}

    /**
     * Mends a reference that was broken when a send on it was refused. Later sends follow the ones that were saved
     * before the cut. If the connection is still cut, the next send is refused and breaks it again.
     */
    record Renew(long reference) implements OfVat {}

    /**
     * Lets the vat's later turns find a reference by a label, for as long as the vat holds it. The label does not keep the
     * reference, and is taken from any other that has it. From cluster version 6 on.
     */
    record Label(long reference, LabelId label) implements OfVat {}

    /**
     * Makes an object that this turn has made one of a kin, which every copy of the reference names. What one vat or client sends to
     * kindred objects is delivered in the order sent, and its references to them break together. From cluster version 6 on.
     */
    record Kin(long object, LabelId label) implements OfVat {}

    /**
     * Tells this kernel the kin of an object that was made before cluster version 6. Only the system vat can.
     *
     * @param home where it was lately, in case its maker has been abandoned
     */
    record LearnKin(long object, LabelId label, int home) implements OfVat {}

    /** Gives the kins that this kernel has learned to one more page of its c-lists. Only the system vat can. */
    record SweepKin() implements OfVat {}

    /** Says that every kernel has done so, which ends the raise to version 7. Only the system vat can. */
    record EndRaise() implements OfVat {}

    /**
     * Lets the turn's last send on a reference pass a cut, if an earlier one of this turn was taken. That send is small, and only asks
     * when those have arrived. This act comes just before it.
     */
    record Trail(long reference) implements OfVat {}

    /** Appends an entry to a topic. From cluster version 6 on. */
    record Emit(String topic, byte[] item) implements OfVat {}

    /**
     * Says how far each of a topic's subscribers has got in this kernel. Only the system vat can.
     *
     * @param edition of the list of subscribers that the host has
     * @param wakesHost whether some subscriber waits for the next entry
     */
    record PassEntries(String topic, Map<String, ReadPosition> positions, long edition, boolean wakesHost)
            implements OfVat {}

    /** Gives an idempotency key to the {@link Requester} of the turn's later sends. Only the system vat can. */
    record UseKey(String key) implements OfVat {}

    /**
     * Notes beside a reference's label why the reference is broken, or that it is whole. Sends on it are not affected. From cluster
     * version 7 on, a break keeps the reference until that is renewed or another takes its label.
     */
    record NoteBreak(long reference, Outcome.@Nullable Failure failure) implements OfVat {}

    /** Saves the fields of the turn's object, or of one that the turn made. */
    record Save(long object, Value state) implements OfVat {}

    /** Saves one row of the turn's object, or of one that the turn made. A null row deletes it. */
    record Put(long object, byte[] key, @Nullable Value row) implements OfVat {}

    /**
     * Saves a message to the turn's object, or to one that the turn made. It is delivered once: when {@code needed} of
     * {@code promises} have settled, or at the deadline. An object among {@code promises} counts as settled.
     *
     * @param id a fresh {@link Names.Kind#RECORD} name
     * @param deadlineMillis since the epoch, or {@link #NEVER}
     */
    record Await(long id, long object, Value message, long[] promises, int needed, long deadlineMillis)
            implements OfVat {
        public static final long NEVER = Long.MAX_VALUE;

        /** Such a step calls no program, and some last for days. So it is no part of the call that set it. */
        public boolean isTimerOfHost() {
            return promises.length == 0 && Names.isHost(object);
        }
    }

    /** Withdraws one of this vat's {@link Await}s, unless it has been delivered. */
    record Cancel(long id) implements OfVat {}

    /**
     * Makes a vat in this kernel, with one object, which enters the maker's c-list. Only the system vat can.
     *
     * @param root a fresh object name
     * @param state the object's first state, which can mention no reference
     */
    record MakeVat(long root, String name, String program, byte[] state) implements OfVat {}

    /** Ends the vat that has {@code object}, whose home must be this kernel. Only the system vat can. */
    record EndVat(long object) implements OfVat {}

    /**
     * Moves the vat that has {@code object} from this kernel to another, which must have its program. Only the system vat can,
     * and until the move is over it can neither move that vat again nor end it.
     *
     * @param promise a fresh name. It resolves, to nothing, when the vat runs there.
     */
    record MoveVat(long object, int kernel, long promise) implements OfVat {}

    /** Has this kernel learn where an object is now, so that the references to it that it passes on lead straight there. */
    record Locate(long object) implements OfVat {}

    /** Runs the parked turns of a program's vats again, since its code has changed. Only the system vat can. */
    record RetryParked(String program) implements OfVat {}

    /**
     * Makes a lasting session, unless this kernel has it. Only the system vat can.
     *
     * @param whenEnded the message that the host gets when the session ends, in place of any earlier one
     */
    record OpenSession(String holder, String name, byte[] whenEnded) implements OfVat {}

    /**
     * Adds one to the times that the client holds a name. The client is told when a promise that it holds settles. A
     * result that its request does not keep costs less: a chain of such calls travels as one frame.
     */
    record Keep(long name) implements OfClient {}

    /**
     * Subtracts from the times that the client holds a name.
     *
     * @param isUnseen whether it is a result that the program never looked at, so that a failure must be listed
     */
    record Release(long name, int times, boolean isUnseen) implements OfClient {
        public Release(long name, int times) {
            this(name, times, false);
        }
    }

    /** Ends the client's turn for a call that was delivered to it. Until then, the call can be delivered again. */
    record Answer(long call, Outcome outcome) implements OfClient {}

    /** Gives one of the client's objects a label, by which a later process in the same session finds it. That one gets
     * the object's calls once it has done the same. */
    record Publish(String label, long object) implements OfClient {}
}
