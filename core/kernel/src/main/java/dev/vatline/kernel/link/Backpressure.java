package dev.vatline.kernel.link;

import dev.vatline.base.Names;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the wait for a long queue back to whatever feeds it. A turn that sends into one holds the timers of the object whose
 * timer led to it. Any other such turn makes its object {@linkplain SlowObjects slow}, which passes the wait on to that object's callers.
 */
public final class Backpressure {
    private static final long NO_CALL = -1;

    /** With no wait, overdue timers would fire at full speed whenever a crowded link's queue was young. */
    private static final long LEAST_LINK_MILLIS = 50;

    private final SlowedSenders senders = new SlowedSenders();
    final SlowObjects objects;

    private final LongSupplier steadyMillis;

    /** The longest wait that the present turn's calls have met. */
    private long turnWaitMillis = NO_CALL;

    /** The queue that has it, unless it is zero. */
    private @Nullable LongSupplier longestQueue;

    /** The slowest object that it has called. */
    private SlowObjects.@Nullable Slow slowest;

    /** Whether its last call on a crowded link has yet to leave, at a time. */
    private @Nullable LongPredicate isQueued;

    private int slowCalls;

    Backpressure(LongSupplier steadyMillis, ObjIntConsumer<SlowObjects.Notice> tell, IntPredicate probe) {
        this.steadyMillis = steadyMillis;
        objects = new SlowObjects(tell, probe);
    }

    /** Notes a call that has joined an inbox. {@code inbox} gives the wait for that, if it has been long. */
    public void noteArrival(long object, int sender, @Nullable LongSupplier inbox) {
        objects.noteCall(object, sender, steadyMillis.getAsLong());
        if (inbox != null) {
            objects.put(object, inbox.getAsLong(), inbox, steadyMillis.getAsLong());
        }
    }

    /** Notes a call, and its link if that is crowded. Only half of a wait is passed on, so objects that call each other cannot keep each other slow. */
    void noteSend(Envelope call, long target, @Nullable Link crowded) {
        SlowObjects.Slow slow = objects.find(target, steadyMillis.getAsLong());
        turnWaitMillis = Math.max(turnWaitMillis, 0);
        slowCalls += slow != null || crowded != null ? 1 : 0;
        if (crowded != null) {
            noteQueued(crowded, call.flow(), target, Position.sequence(call.position()));
        } else if (slow != null) {
            slow.expectRenewal(steadyMillis.getAsLong());
        }
        if (slow != null && (slowest == null || slow.waitMillis > slowest.waitMillis)) {
            slowest = slow;
            noteQueue(() -> slow.waitMillis / 2);
        }
    }

    /** Follows a turn that no timer has led to. A host works for everyone, so it passes nothing on. */
    public void slowCallers(long object) {
        if (turnWaitMillis != NO_CALL && !Names.isHost(object)) {
            objects.put(object, turnWaitMillis, longestQueue, steadyMillis.getAsLong());
        }
    }

    /** Follows a step that an object's timer has led to, at its vat's time. Later word on what it called changes the wait. */
    public void slowTimers(long object, long vatMillis) {
        if (slowCalls == 0) {
            return;
        }
        SlowObjects.Slow slow = slowest;
        LongPredicate isOnLink = isQueued;
        long sinceMillis = steadyMillis.getAsLong();
        LongUnaryOperator leftMillisAt = nowMillis -> isOnLink != null && isOnLink.test(nowMillis)
                ? Long.MAX_VALUE
                : slow == null ? 0 : sinceMillis + slow.waitMillis - nowMillis;
        senders.add(object, vatMillis, slowCalls, leftMillisAt, sinceMillis);
    }

    /** See {@link SlowedSenders#delayMillis}. */
    public long timerDelayMillis(long object, long setMillis) {
        return senders.delayMillis(object, setMillis, steadyMillis.getAsLong());
    }

    /** Forgets the calls so far, which were another step's. */
    public void endStep() {
        turnWaitMillis = NO_CALL;
        longestQueue = null;
        slowest = null;
        isQueued = null;
        slowCalls = 0;
    }

    /** Comes with each seal. */
    void review(long nowMillis) {
        senders.forgetOld(nowMillis);
        objects.review(nowMillis);
    }

    /** A flow with a backlog apart keeps nobody else waiting, and is left to its window. */
    private void noteQueued(Link link, long flow, long target, long sequence) {
        noteQueue(() -> link.slowsSenders(steadyMillis.getAsLong())
                ? Math.max(link.queueMillis(flow, target, steadyMillis.getAsLong()) / 2, LEAST_LINK_MILLIS)
                : 0);
        if (!link.outbox.unsent.hasBacklogApart(flow)) {
            isQueued = nowMillis -> link.isQueued(flow, target, sequence, nowMillis);
        }
    }

    private void noteQueue(LongSupplier queue) {
        long waitMillis = queue.getAsLong();
        if (waitMillis > turnWaitMillis) {
            turnWaitMillis = waitMillis;
            longestQueue = queue;
        }
    }
}
