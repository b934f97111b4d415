package dev.vatline.kernel.session;

import dev.vatline.base.LargeArray;
import dev.vatline.base.Limits;
import dev.vatline.base.Part;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.order.Connections;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.PartPackets;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells clients of their events and their saved requests. Events stay in the store until a client's socket can take
 * them, and large ones take turns, so that neither many clients nor slow ones can fill the heap.
 */
public final class Reports {
    private static final int PACKET_BYTES = 1 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 32;

    /** What a client with small events can be given, however much the others have. */
    private static final int OWN_BYTES = 16 << 10;

    /** What all clients with large events together are given in one seal, since that is read from disk and then encrypted. */
    private static final int BULK_BYTES = 4 * Limits.PART_BYTES;

    private static final int SMALL_EVENT_BYTES = 1 << 10;
    private static final int RETRY_MILLIS = 2;

    private final Store store;
    private final Caps caps;
    private final Connections charges;
    private final Sessions sessions;
    private final Events events;

    /** Sessions that have more to hear, longest waiting first. */
    private Set<Long> waiting = new LinkedHashSet<>();

    private long retryMillis = Long.MAX_VALUE;

    public Reports(Store store, Caps caps, Connections charges, Sessions sessions, Events events) {
        this.store = store;
        this.caps = caps;
        this.charges = charges;
        this.sessions = sessions;
        this.events = events;
    }

    /** When a seal next has something to tell a client, since the epoch, or Long.MAX_VALUE. */
    long dueMillis() {
        return events.sessionsWithNews().isEmpty() ? retryMillis : 0;
    }

    void seal(List<Output> outputs, Pressure pressure) {
        if (waiting.isEmpty() && events.sessionsWithNews().isEmpty()) {
            return;
        }
        Set<Long> due = waiting;
        due.addAll(events.sessionsWithNews());
        events.sessionsWithNews().clear();
        waiting = new LinkedHashSet<>();
        retryMillis = Long.MAX_VALUE;
        List<Long> served = new ArrayList<>();
        long sharedBytes = Math.min(4L * PACKET_BYTES, caps.leavingBytes() - pressure.unwrittenBytes());
        boolean isFull = sharedBytes <= 0;
        long bulkBytes = BULK_BYTES;
        for (long id : due) {
            Attachment attachment = sessions.attachment(id);
            if (attachment == null) {
                continue;
            }
            Session session = sessions.peek(id);
            long waitMillis = charges.payOff(id, attachment.debt);
            boolean isBulk = !hasSmallEvents(attachment, session);
            long ownBytes = sharedBytes > 0 ? PACKET_BYTES : isBulk ? 0 : OWN_BYTES;
            if (isFull && isBulk && pressure.unwrittenBytes(attachment.connection) == 0) {
                pressure.lacksRoomForClient();
            }
            long allowedBytes = ownBytes - pressure.unwrittenBytes(attachment.connection);
            long givenBytes = report(
                    attachment,
                    session.savedRequest,
                    waitMillis > 0
                            ? 0
                            : Math.min(
                                    charges.allowanceOf(id),
                                    attachment.principal.rate().windowBytes()),
                    isBulk ? Math.min(allowedBytes, bulkBytes) : allowedBytes,
                    outputs);
            sharedBytes -= givenBytes;
            bulkBytes -= isBulk ? givenBytes : 0;
            preview(attachment, session, pressure, outputs);
            waitMillis = attachment.eventsSent < session.events.tail() || !attachment.askedCalls.isEmpty()
                    ? RETRY_MILLIS
                    : waitMillis;
            if (waitMillis > 0) {
                (givenBytes > 0 ? served : waiting).add(id);
                retryMillis = Math.min(retryMillis, store.timeMillis() + waitMillis);
            }
        }
        waiting.addAll(served);
    }

    /** Gives a client its events until they pass {@code allowedBytes}, and returns their size. It may then send {@code windowBytes}. */
    long report(Attachment attachment, long saved, long windowBytes, long allowedBytes, List<Output> outputs) {
        Session session = sessions.peek(attachment.session);
        if (attachment.savedSent == attachment.savedNext) {
            attachment.savedNext = Math.max(saved, attachment.savedSent);
            attachment.eventsBeforeSaved = session.events.tail();
        }
        List<ToClient> messages = new ArrayList<>();
        if (attachment.openKeys != null) {
            messages.add(attachment.openKeys);
            attachment.openKeys = null;
        }
        if (!attachment.isGreeted) {
            messages.add(new ToClient.Attached(session.savedRequest));
            attachment.isGreeted = true;
        }
        long givenBytes = 0;
        for (long packedBytes = 0; attachment.eventsSent < session.events.tail() && givenBytes < allowedBytes; ) {
            Event event = events.get(session, attachment.eventsSent + 1);
            boolean isLarge = event.sizeBytes() > store.partBytes();
            if (!messages.isEmpty() && (isLarge || givenBytes - packedBytes >= PACKET_BYTES)) {
                outputs.add(new Output.ForClient(attachment.connection, ToClient.encode(messages)));
                messages.clear();
                packedBytes = givenBytes;
            }
            if (isLarge) {
                byte[] packet = nextPacketOf(event, attachment);
                outputs.add(new Output.ForClient(attachment.connection, packet));
                givenBytes += packet.length;
            } else {
                messages.add(new ToClient.Numbered(attachment.eventsSent + 1, event));
                attachment.sent(event);
                givenBytes += EVENT_OVERHEAD_BYTES + event.sizeBytes();
            }
        }
        if (attachment.eventsSent == session.events.tail()) {
            attachment.savedNext = Math.max(saved, attachment.savedNext);
        }
        // A client must hear that a request was refused before it hears that it is saved.
        if (attachment.eventsSent >= attachment.eventsBeforeSaved && attachment.savedSent < attachment.savedNext) {
            messages.add(new ToClient.Saved(attachment.savedNext));
            attachment.savedSent = attachment.savedNext;
        }
        if (givenBytes < allowedBytes && !attachment.askedCalls.isEmpty()) {
            for (long call : attachment.askedCalls) {
                messages.add(new ToClient.Dependents(call, sessions.openCalls.dependents(session.id, call)));
                givenBytes += EVENT_OVERHEAD_BYTES;
            }
            attachment.askedCalls.clear();
        }
        if (attachment.allowedBytes != windowBytes) {
            messages.add(new ToClient.Allowed(windowBytes));
            attachment.allowedBytes = windowBytes;
        }
        if (!messages.isEmpty()) {
            outputs.add(new Output.ForClient(attachment.connection, ToClient.encode(messages)));
        }
        return givenBytes;
    }

    /** A large event goes as one packet for each part of its values, and then one for the rest. */
    private static byte[] nextPacketOf(Event event, Attachment attachment) {
        List<LargeArray> arrays = new ArrayList<>();
        byte[] last = ToClient.encode(List.of(new ToClient.Numbered(attachment.eventsSent + 1, event)), arrays);
        if (attachment.partsSent < Part.count(arrays)) {
            return PartPackets.encode(Part.of(arrays, attachment.partsSent++));
        }
        attachment.sent(event);
        return last;
    }

    /** Sends ahead the certain outcomes among the events that have just been put out, unless they are large. */
    private void preview(Attachment attachment, Session session, Pressure pressure, List<Output> outputs) {
        List<ToClient> previews = new ArrayList<>(0);
        while (!attachment.certainEvents.isEmpty() && attachment.certainEvents.element() <= attachment.eventsSent) {
            long number = attachment.certainEvents.remove();
            if (pressure.wantsPreviews()
                    && events.get(session, number) instanceof Event.Told told
                    && ToClient.Preview.canCarry(told)
                    && told.sizeBytes() <= OWN_BYTES) {
                previews.add(new ToClient.Preview(number, told));
            }
        }
        if (!previews.isEmpty()) {
            outputs.add(new Output.Preview(attachment.connection, ToClient.encode(previews)));
        }
    }

    private static boolean hasSmallEvents(Attachment attachment, Session session) {
        long unsentEvents = session.events.tail() - attachment.eventsSent;
        return session.eventBytes - attachment.unacknowledgedBytes <= OWN_BYTES + unsentEvents * SMALL_EVENT_BYTES;
    }
}
