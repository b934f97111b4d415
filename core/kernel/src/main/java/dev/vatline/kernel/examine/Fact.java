package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Unobserved;
import java.util.List;
import java.util.Optional;

/** What one row says, for an operator. Times are since the epoch, by the clock of the kernel that has the row. */
public sealed interface Fact {
    /** Whether this is what holds, carries or answers a name. */
    default boolean concerns(long name) {
        return false;
    }

    /** It adds to what one vat has saved, or to what waits for it. */
    sealed interface OfVat extends Fact {
        long vat();
    }

    /**
     * A place.
     *
     * @param cause its resolver, the target of the call whose result it is, the vat whose connection must have room, or
     *     {@link Names#NONE} if it waits for the last of many tail calls
     * @param forwarder the object or promise that it has been resolved to, or {@link Names#NONE}
     * @param roster the name under which its watchers after the first are kept
     * @param references what it has been resolved to, or what its value mentions
     */
    record Home(
            long name,
            boolean isHidden,
            boolean isResolved,
            long sinceMillis,
            long cause,
            long forwarder,
            int forwarderHome,
            long queuedFrames,
            long queuedBytes,
            long firstTicket,
            long roster,
            long[] references)
            implements Fact {
        @Override
        public boolean concerns(long other) {
            return other == firstTicket || other == roster;
        }
    }

    /** One of a place's watchers after its first. */
    record Subscription(long roster, long ticket) implements Fact {
        @Override
        public boolean concerns(long name) {
            return name == ticket;
        }
    }

    /**
     * A c-list entry.
     *
     * @param hasPlace false for a result that its caller only waits for
     * @param failure what a settled promise broke with, or nothing
     * @param cut why sends on it are refused, or nothing
     */
    record Holding(
            long holder,
            long name,
            int home,
            long ticket,
            boolean isUnresolved,
            boolean hasPlace,
            long sinceMillis,
            long mentions,
            boolean isKept,
            Excerpt value,
            String failure,
            String cut)
            implements Fact {}

    /**
     * A frame that is at rest.
     *
     * @param owner the peer, place, vat or object whose queue it is in
     * @param index its place in that queue, its sequence number on a link, or its position at the gate
     * @param place the promise that its outcome resolves
     * @param ticket of the watch that it is, carries or answers
     * @param seam the seam that it must reach before a splice can pass
     * @param messages the start of each message of a chain
     * @param trace the two halves of a traced call's trace id, in exclusive or
     * @param sender the connection that a call counts against
     */
    record Resting(
            Space space,
            long owner,
            long index,
            Kind kind,
            long target,
            long place,
            long ticket,
            long seam,
            List<Excerpt> messages,
            long sizeBytes,
            long[] references,
            Obstacle obstacle,
            Optional<Long> trace,
            Optional<Sender> sender)
            implements Fact {
        public enum Kind {
            CALL,
            COUNT,
            WATCH,
            ANSWER,
            CLOSE,
            SPLICE,
            RESOLVE,
            CREDIT
        }

        /** Whether a promise or a ticket gets its outcome from this frame. */
        public boolean decides(long name) {
            return name == place || name == ticket;
        }

        @Override
        public boolean concerns(long name) {
            return decides(name)
                    || name == seam
                    || trace.equals(Optional.of(name))
                    || (!Names.isPromise(name) && Via.contains(references, name));
        }
    }

    /** A vat, and the kernel that it sent to. For a client's session, that is a number that no kernel has. */
    record Sender(long vat, int connection) {}

    /** The position or the seam that a frame is parked for, or the client's object that is not yet published again. */
    record Obstacle(long subject, boolean isSeam, long sinceMillis) {
        public static final Obstacle NONE = new Obstacle(0, false, 0);
    }

    /** An object, and the vat that has it. */
    record Exported(long name, long vat) implements Fact {}

    /** The kernel that a vat has moved to. Its birth kernel always knows. */
    record Whereabouts(int kernel) implements Fact {}

    /** A move from this kernel. Once its vat has stopped here, what the vat has may be in neither kernel for a while. */
    record Leaving(VatMove move, boolean hasStopped) implements Fact {}

    /** A vat that has stopped for a move. The kernel's system vat stands for any that its leader does not remember. */
    record Stopped(long vat) implements Fact {}

    /** A vat or a client's session. */
    record Hosted(
            long id,
            String name,
            String program,
            boolean isSession,
            boolean isEnding,
            long inboxHead,
            long inboxLength,
            long notices,
            VatLoad load)
            implements Fact {}

    /** What a vat has saved, by its counters. */
    record Sizes(long vat, SavedSizes.Totals totals) implements OfVat {}

    /** A session's client. The times mean something only while it is not connected. */
    record Attendance(
            long vat,
            boolean isConnected,
            long sinceMillis,
            long expiresMillis,
            long openCalls,
            long lastDelivered,
            long unreadEvents)
            implements OfVat {}

    /** An object's fields, or with a key, one row of its tables. */
    record Saved(long owner, byte[] key, Excerpt value) implements Fact {
        @Override
        public boolean concerns(long name) {
            return Via.contains(value.references(), name);
        }
    }

    /**
     * A continuation or a timer.
     *
     * @param missing how many more of its promises must settle
     * @param hasFailed whether it is only kept so that an operator can retry it
     * @param vatOfOldCutWait present only if it waits for a cut, and was saved without its reference
     */
    record Continuing(
            long id,
            long object,
            Excerpt message,
            long[] promises,
            long missing,
            long deadlineMillis,
            boolean awaitsCut,
            boolean hasFailed,
            long sinceMillis,
            Optional<Long> vatOfOldCutWait)
            implements Fact {
        @Override
        public boolean concerns(long name) {
            return Via.contains(message.references(), name);
        }
    }

    /** One connection's backlog. */
    record Flow(long vat, int connection, long undeliveredBytes, boolean isPaced, boolean isCut, boolean wantsRoom)
            implements OfVat {}

    /** An object whose turns are held back. */
    record Paced(long vat, long object, int connection, long debtBytes, long calls, long continuations)
            implements OfVat {}

    /** A failure that nobody observed. */
    record Failed(Unobserved failure, boolean canRetry) implements Fact {}

    /** A parked turn. */
    record Parked(ParkedTurn turn) implements Fact {}

    /**
     * An object whose turns must follow a parked one.
     *
     * @param parked its own parked turn, or {@link Names#NONE} if its first call waits for another object's step
     * @param via the promises that its first call came through
     */
    record Stalled(long vat, long object, long parked, long calls, long steps, long[] via) implements OfVat {}

    /** A continuation that is parked, or ready and behind its object's parked turn. */
    record StalledStep(long object, long id, long[] promises) implements Fact {
        @Override
        public boolean concerns(long name) {
            return name == id || Via.contains(promises, name);
        }
    }

    /** The link to a peer. {@code stalledMillis} is how long this leader has had no acknowledgment that it is owed. */
    record Outgoing(int peer, long frames, long bytes, long stalledMillis) implements Fact {}

    /** The link from a peer. */
    record Incoming(int peer, long received) implements Fact {}

    /** Some of a vat's rows in one space. */
    record Total(long vat, Space space, long rows, long bytes) implements OfVat {}
}
