package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Debt;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.ArrivedParts;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Principal;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One client connection, and how much it has been told. It is not stored. */
final class Attachment {
    final long connection;
    final Principal principal;

    /** When its node welcomed it, by the kernel's time. */
    final long welcomedMillis;

    final ArrivedParts parts;
    final Debt debt = new Debt();

    /** {@link Names#NONE} until it attaches, and again once it is over. */
    long session = Names.NONE;

    /** How much later its process may have begun than its session says, until that shows that it is alive. */
    long doubtMillis;

    /** What the request that stopped its last packet must claim, and how many messages came before that one. */
    long awaitedHeapBytes;

    int takenMessages;

    /** Whether that request was stopped by its principal's rate instead. */
    boolean isOverRate;

    /** The last request that its rate has counted. */
    long countedRequest;

    boolean isOver;
    boolean isGreeted;

    /** For its greeting, if it has asked. */
    ToClient.@Nullable OpenKeys openKeys;

    long eventsSent;

    /** How many of the parts that go ahead of the next event have been sent. */
    int partsSent;

    /** The size of the events that have been sent on this connection, and that the client has not acknowledged. */
    long unacknowledgedBytes;

    /** The last request that the client has been told is saved, or -1. */
    long savedSent = -1;

    /** What it will be told next, once the events up to {@link #eventsBeforeSaved} have been sent. */
    long savedNext = -1;

    long eventsBeforeSaved;

    /** What it has been told that it may have unsaved, or -1. */
    long allowedBytes = -1;

    /** The last answer that the session has read and that another kernel had committed. */
    Mail.@Nullable Told certainAnswer;

    /** The numbers of the unsent events that may be previewed. */
    final Deque<Long> certainEvents = new ArrayDeque<>(0);

    /** The open calls whose dependents it has asked for, and has yet to be told. */
    final Set<Long> askedCalls = LinkedHashSet.newLinkedHashSet(0);

    Attachment(long connection, Principal principal, long welcomedMillis, ArrivedParts parts) {
        this.welcomedMillis = welcomedMillis;
        this.parts = parts;
        this.connection = connection;
        this.principal = principal;
    }

    /** Notes that the next event has been put out. */
    void sent(Event event) {
        eventsSent++;
        partsSent = 0;
        unacknowledgedBytes += event.sizeBytes();
    }
}
