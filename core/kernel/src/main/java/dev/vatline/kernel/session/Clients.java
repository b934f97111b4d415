package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.base.Part;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.store.ArrivedParts;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.PartPackets;
import dev.vatline.wire.session.Principal;
import dev.vatline.wire.session.ToClient;
import dev.vatline.wire.session.ToClient.Cause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The kernel's end of its clients' connections. */
public final class Clients {
    /** A client that leaves has heard all that it was waiting for, so it need not be given every result. */
    private static final int FAREWELL_BYTES = 64 << 10;

    /** The memory that a packet's acts may take, beside their values. */
    private static final int ACTS_BYTES = 16 << 20;

    /** Of two processes that begin to open a session within this time, either may count as the newer. */
    private static final long TIE_MILLIS = 1000;

    private static final ToClient.Ended TAKEN_OVER =
            new ToClient.Ended(Cause.TAKEN_OVER, "another process has taken the session over");

    private final Store store;
    private final Sessions sessions;
    private final Events events;
    private final Requests requests;
    private final boolean hasDirectory;
    private final Reports reports;
    private final Map<Long, Attachment> connections = new HashMap<>();
    private final List<Output> ownPackets = new ArrayList<>();

    public Clients(
            Store store, Sessions sessions, Events events, Requests requests, Reports reports, boolean hasDirectory) {
        this.hasDirectory = hasDirectory;
        this.store = store;
        this.reports = reports;
        this.sessions = sessions;
        this.events = events;
        this.requests = requests;
    }

    public void connected(long connection, Principal principal, long waitedMillis) {
        var parts = new ArrivedParts(store, requests.mostBytes());
        connections.put(connection, new Attachment(connection, principal, store.timeMillis() - waitedMillis, parts));
    }

    public void disconnected(long connection) {
        Attachment attachment = connections.remove(connection);
        if (attachment != null) {
            detach(attachment);
        }
    }

    /** Returns false if a request in it lacks memory, or is over its rate. The same packet must then come again. */
    public boolean receive(long connection, byte[] packet) {
        Attachment attachment = connections.get(connection);
        if (attachment == null || attachment.isOver) {
            return true;
        }
        attachment.isOverRate =
                attachment.isOverRate && !attachment.principal.rate().hasRecovered();
        if (attachment.isOverRate || !requests.claims(attachment, attachment.awaitedHeapBytes)) {
            return false;
        }
        Part part = PartPackets.decode(packet);
        if (part != null) {
            attachment.parts.add(part);
            return true;
        }
        Decoder in = attachment.parts.open(packet).spendingAtMost((long) requests.mostBytes() + ACTS_BYTES);
        List<FromClient> messages = FromClient.decode(in);
        for (; attachment.takenMessages < messages.size() && !attachment.isOver; attachment.takenMessages++) {
            receive(attachment, messages.get(attachment.takenMessages));
            if (attachment.awaitedHeapBytes > 0 || attachment.isOverRate) {
                return false;
            }
        }
        attachment.takenMessages = 0;
        attachment.parts.clear();
        return true;
    }

    /** The flow that a connection's requests belong to. */
    public long flowOf(long connection) {
        Attachment attachment = connections.get(connection);
        return attachment == null ? Names.NONE : attachment.session;
    }

    public void open(Act.OpenSession open) {
        sessions.open(open);
    }

    /** After a restore, no process may go on with a session: it may have seen what these rows have not. */
    public void disownAll() {
        sessions.leaveAll();
    }

    /** When a seal next has something to tell a client, since the epoch, or Long.MAX_VALUE. */
    public long dueMillis() {
        return ownPackets.isEmpty() ? reports.dueMillis() : 0;
    }

    public void seal(List<Output> outputs, Pressure pressure) {
        outputs.addAll(ownPackets);
        ownPackets.clear();
        reports.seal(outputs, pressure);
    }

    private void receive(Attachment attachment, FromClient message) {
        if ((message instanceof FromClient.Attach) != (attachment.session == Names.NONE)) {
            end(attachment, Cause.BREACH, "a connection must attach once, before anything else");
            return;
        }
        if (attachment.doubtMillis > 0 && attachment.isGreeted) {
            sessions.edit(attachment.session).openedMillis += attachment.doubtMillis;
            attachment.doubtMillis = 0;
        }
        switch (message) {
            case FromClient.Attach attach -> attach(attachment, attach);
            case FromClient.Request request -> {
                Session session = sessions.edit(attachment.session);
                if (request.sequence() == session.savedRequest + 1) {
                    run(attachment, session, request);
                } else if (request.sequence() > session.savedRequest) {
                    end(
                            attachment,
                            Cause.BREACH,
                            "request " + request.sequence() + " came after " + session.savedRequest);
                }
            }
            case FromClient.Acknowledge(long event) -> {
                Session session = sessions.edit(attachment.session);
                boolean wasFull = !events.hasRoom(session);
                long bytesBefore = session.eventBytes;
                events.acknowledge(session, Math.min(event, attachment.eventsSent));
                attachment.unacknowledgedBytes -= bytesBefore - session.eventBytes;
                if (wasFull) {
                    sessions.wake(session);
                }
            }
            case FromClient.AskDependents(long call) -> {
                if (sessions.openCalls.isDelivered(sessions.peek(attachment.session), call)) {
                    attachment.askedCalls.add(call);
                    events.noteNews(attachment.session);
                }
            }
            case FromClient.AskOpenKeys _ -> {
                if (!attachment.isGreeted && attachment.openKeys == null) {
                    attachment.openKeys = requests.openKeys(attachment.session);
                }
            }
            case FromClient.AskTime _ -> tell(attachment, new ToClient.Time(store.timeMillis()));
            case FromClient.Leave _ -> leave(attachment, Cause.LEFT, "the client has left", FAREWELL_BYTES);
        }
    }

    private void run(Attachment attachment, Session session, FromClient.Request request) {
        if (attachment.countedRequest < request.sequence()
                && !attachment.principal.rate().admits(request.acts())) {
            attachment.isOverRate = true;
            return;
        }
        attachment.countedRequest = request.sequence();
        Outcome.Failure cut = requests.cut(session, request);
        if (cut == null) {
            long waitedMillis = request.sentMillis() == 0 ? 0 : Math.max(0, store.timeMillis() - request.sentMillis());
            requests.run(session, attachment, request, waitedMillis);
        } else {
            sessions.partings.remember(session, cut.message());
            leave(attachment, Cause.CUT, cut.message(), Long.MAX_VALUE);
        }
    }

    /** Ends an incarnation, after telling it exactly which of its requests were saved. */
    private void leave(Attachment attachment, Cause cause, String reason, long allowedBytes) {
        Session session = sessions.edit(attachment.session);
        reports.report(attachment, session.savedRequest, 0, allowedBytes, ownPackets);
        end(attachment, cause, reason);
        sessions.leave(session);
    }

    private void attach(Attachment attachment, FromClient.Attach attach) {
        if (attach.session().length() > Limits.KEY_BYTES) {
            end(attachment, Cause.BREACH, "a session's name can have at most " + Limits.KEY_BYTES + " characters");
            return;
        }
        Session session = sessions.find(attachment.principal, attach);
        if (session == null && !attach.lasting()) {
            session = takeUp(attachment, attach);
        }
        boolean returns = session != null && session.hasIncarnation && session.incarnation == attach.incarnation();
        if (!returns && (attach.resume() || (session == null && attach.lasting() && hasDirectory))) {
            turnAway(attachment, attach, session);
            return;
        }
        session = session == null
                ? sessions.add(attachment.principal.name(), attach.session(), attach.lasting())
                : session;
        if (returns && attach.eventsSeen() > session.events.tail()) {
            end(
                    attachment,
                    Cause.LOST_HISTORY,
                    "the kernel has lost history: the client has seen events that it has no record of");
            return;
        }
        Attachment earlier = sessions.attachment(session.id);
        if (earlier != null && returns && earlier.connection > attachment.connection) {
            dismiss(attachment, new ToClient.Displaced());
            return;
        }
        long openedMillis = store.timeMillis() - Math.clamp(attach.ageMillis(), 0, store.timeMillis());
        if (!returns && isHeldByALaterProcess(session, openedMillis)) {
            dismiss(attachment, TAKEN_OVER);
            return;
        }
        long lateMillis = store.timeMillis() - attachment.welcomedMillis;
        boolean mayWin = (attach.isAskedAgain() || !attach.lasting())
                && !isHeldByALaterProcess(session, openedMillis - lateMillis);
        if (!returns && lateMillis > TIE_MILLIS && !mayWin) {
            // It may be that much older than it said, and would shut out a later process.
            // If it is alive, it will say again.
            dismiss(attachment, new ToClient.Displaced());
            return;
        }
        if (earlier != null && returns) {
            dismiss(earlier, new ToClient.Displaced());
        } else if (earlier != null) {
            dismiss(earlier, TAKEN_OVER);
        }
        if (returns) {
            events.acknowledge(session, attach.eventsSeen());
        } else {
            sessions.begin(session, attach.incarnation(), null);
            // A dead process must not count as newer than it was.
            attachment.doubtMillis = lateMillis > TIE_MILLIS ? Math.min(lateMillis, openedMillis) : 0;
            session.openedMillis = openedMillis - attachment.doubtMillis;
        }
        attachment.session = session.id;
        attachment.eventsSent = session.events.head();
        sessions.connect(session, attachment);
        events.noteNews(session.id);
    }

    /** Starts a session again that was set aside, just as it first began. */
    private @Nullable Session takeUp(Attachment attachment, FromClient.Attach attach) {
        Leases.Spare lent =
                sessions.partings.takeUp(Sessions.nameKey(attachment.principal, attach), attach.incarnation());
        if (lent == null) {
            return null;
        }
        Session session = sessions.add(attachment.principal.name(), attach.session(), false);
        sessions.begin(session, attach.incarnation(), lent);
        return session;
    }

    /** A time to come says nothing: it is from a kernel that was ahead of this one, and that format 3 merged into it. */
    private boolean isHeldByALaterProcess(Session session, long openedMillis) {
        return session.hasIncarnation
                && session.openedMillis <= store.timeMillis()
                && session.openedMillis > openedMillis + TIE_MILLIS;
    }

    private void turnAway(Attachment attachment, FromClient.Attach attach, @Nullable Session session) {
        CutRecords.Parting parting =
                sessions.partings.find(Sessions.nameKey(attachment.principal, attach), attach.incarnation());
        if (parting != null) {
            dismiss(
                    attachment,
                    new ToClient.Saved(parting.savedRequest()),
                    new ToClient.Ended(Cause.CUT, parting.reason()));
        } else if (session == null) {
            end(attachment, Cause.EXPIRED, "the session has expired");
        } else {
            dismiss(attachment, TAKEN_OVER);
        }
    }

    private void end(Attachment attachment, Cause cause, String reason) {
        dismiss(attachment, new ToClient.Ended(cause, reason));
    }

    private void dismiss(Attachment attachment, ToClient... farewell) {
        tell(attachment, farewell);
        detach(attachment);
    }

    private void tell(Attachment attachment, ToClient... messages) {
        ownPackets.add(new Output.ForClient(attachment.connection, ToClient.encode(List.of(messages))));
    }

    private void detach(Attachment attachment) {
        if (attachment.session != Names.NONE) {
            sessions.disconnect(attachment.session);
        }
        attachment.session = Names.NONE;
        attachment.isOver = true;
        attachment.parts.clear();
    }
}
