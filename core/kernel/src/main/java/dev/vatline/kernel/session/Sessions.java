package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RestoredSessions;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The life of clients' sessions: starting, taking over, leaving, expiring, and their part in their vats' steps. */
public final class Sessions {
    private static final int MOST_SEARCHED = 1000;

    public final CutRecords partings;

    private final Store store;
    private final Settings settings;
    private final Vats vats;
    private final Alarms alarms;
    private final Events events;
    final Leases leases;
    final OpenCalls openCalls;
    private final SessionRows rows;
    private final LabelWalk labels;
    private final IdempotencyKeys keys;

    private final Table<Session> sessions;

    /** The connection that each session is attached to. A new leader starts with none. */
    private final Map<Long, Attachment> attachments = new HashMap<>();

    public Sessions(
            Store store,
            Settings settings,
            Vats vats,
            Alarms alarms,
            Events events,
            OpenCalls openCalls,
            SessionRows rows,
            IdempotencyKeys keys) {
        this.store = store;
        this.settings = settings;
        this.vats = vats;
        this.alarms = alarms;
        this.events = events;
        leases = new Leases(store, events);
        this.openCalls = openCalls;
        this.rows = rows;
        labels = new LabelWalk(vats, rows, openCalls.claims, events, leases);
        this.keys = keys;

        partings = new CutRecords(store, settings, alarms);
        sessions = store.table(Space.SESSIONS, Session::write, Session::read);
    }

    Session edit(long id) {
        return Objects.requireNonNull(sessions.edit(id, 0));
    }

    public Session peek(long id) {
        return Objects.requireNonNull(sessions.peek(id, 0));
    }

    @Nullable
    Session find(Principal principal, FromClient.Attach attach) {
        return find(nameKey(principal, attach));
    }

    private @Nullable Session find(byte[] nameKey) {
        byte[] id = store.rows().get(nameKey);
        return id == null ? null : edit(Decoder.whole(id, Decoder::name));
    }

    Session add(String holder, String name, boolean isLasting) {
        long id = vats.add(new Vat(store.fresh(Names.Kind.RECORD), name, "", true)).id;
        byte[] nameKey = nameKey(holder, name, isLasting);
        store.rowsToChange().insert(nameKey, new Encoder().name(id).finish());
        Session session = sessions.add(id, 0, new Session(id, nameKey, isLasting));
        watch(session, false);
        return session;
    }

    void open(Act.OpenSession open) {
        Session session = find(nameKey(open.holder(), open.name(), true));
        rows.setWhenEnded(session == null ? add(open.holder(), open.name(), true) : session, open.whenEnded());
    }

    /**
     * Starts an incarnation, in place of any other.
     *
     * @param lent the leases that it may already know
     */
    void begin(Session session, long incarnation, Leases.@Nullable Spare lent) {
        finish(session);
        session.hasIncarnation = true;
        session.incarnation = incarnation;
        session.maker = store.kernel();
        leases.lend(session, lent);
        walkLabels(session);
    }

    /** Ends the incarnation, and the session too unless it is lasting. */
    void leave(Session session) {
        if (session.isLasting) {
            finish(session);
            walkLabels(session);
        } else {
            end(session);
        }
    }

    /** Ends every incarnation. Each lasting session gets a whole lifetime, from now, to be taken up in. */
    void leaveAll() {
        for (Key key : sessions.allKeys()) {
            Session session = edit(key.major());
            RestoredSessions.mark(store, session.id);
            if (session.hasIncarnation) {
                leave(session);
            }
            if (session.isLasting && isNamed(session)) {
                watch(session, false);
            }
        }
        leases.forgetSpares();
    }

    @Nullable
    public Attachment attachment(long id) {
        return attachments.get(id);
    }

    void connect(Session session, Attachment attachment) {
        attachments.put(session.id, attachment);
        watch(session, true);
        wake(session);
    }

    void disconnect(long id) {
        attachments.remove(id);
        watch(edit(id), false);
    }

    void wake(Session session) {
        vats.wake(vats.edit(session.id));
    }

    /**
     * A session ends a lifetime after its last connection. One to an earlier leader lasted until this one began.
     *
     * @param detail of the alarm: when that lifetime began, or zero if it has not been prolonged
     */
    public void expire(long id, long detail) {
        Session session = edit(id);
        long lifetimeMillis = session.lifetimeMillis(settings);
        long sinceMillis = detail == 0 ? session.alarmMillis - lifetimeMillis : detail;
        long remainingMillis = alarms.leaps.remainingMillis(sinceMillis, lifetimeMillis);
        if (attachments.containsKey(id)) {
            watch(session, true);
        } else if (session.wasConnected) {
            watch(session, false, store.openedMillis());
        } else if (remainingMillis > 0) {
            session.alarmMillis = store.timeMillis() + remainingMillis;
            alarms.set(session.alarmMillis, new Alarms.Alarm(Alarms.Kind.SESSION, id, id, sinceMillis));
        } else {
            if (!session.isLasting && lifetimeMillis < settings.sessionMillis() && session.maker == store.kernel()) {
                partings.setAside(session, settings.sessionMillis() - lifetimeMillis);
                // Its leases must go to nobody else.
                session.hasIncarnation = false;
            }
            end(session);
        }
    }

    /** Does a step of the session's own work, and returns false if there was none. */
    public boolean step(long id) {
        byte[] labelsFrom = peek(id).labelsFrom;
        if (labelsFrom != null && labels.mayGoOn(peek(id))) {
            labels.takePage(edit(id), labelsFrom);
        } else if (peek(id).sweepFrom != Names.NONE) {
            events.sweep(edit(id));
        } else if (openCalls.isBehind(peek(id))) {
            openCalls.catchUp(edit(id));
        } else {
            return false;
        }
        return true;
    }

    /** Whether a session may read more of its mail, which waits while its client is behind with its events. */
    public boolean mayRead(long id) {
        return events.hasRoom(peek(id));
    }

    /** Comes after a request has asked a host for a lane. */
    void askedForLane(Session session, long promise, NameUse lane) {
        if (store.version() >= Versions.V7 && events.kept(session, promise) > 0) {
            events.lanes.add(session.id, promise, lane);
        }
    }

    /** Tells the client of a promise that has settled, if it still holds it. */
    public void tell(long id, long promise, Outcome outcome, boolean isThroughOthers) {
        Session session = edit(id);
        if (!events.mayTell(session, promise)) {
            return;
        }
        events.give(
                session,
                outcome.references(),
                following -> new Event.Told(promise, outcome, following, isThroughOthers));
        Attachment attachment = attachments.get(id);
        if (attachment != null && isCertain(attachment, promise, outcome)) {
            attachment.certainEvents.add(session.events.tail());
        }
    }

    /** Notes an answer that cannot be taken back. The session tells of it before it reads more mail. */
    public void noteCertain(long id, Mail.Told answer) {
        Attachment attachment = attachments.get(id);
        if (attachment != null) {
            // The note can outlast the answer's rows, and a value that is stored apart goes with those.
            boolean isStoredApart = answer.answer().outcome() instanceof Outcome.Data data
                    && !data.value().isInMemory();
            attachment.certainAnswer = isStoredApart ? null : answer;
        }
    }

    /** Runs a step that an idempotency key saved. */
    public void resume(long id, Continuation step) {
        keys.resume(id, step);
    }

    public void deliver(long id, Call call) {
        openCalls.add(edit(id), call, null);
    }

    /** Gives the client a call that failed again, under the same id, since its first attempt may have had an effect. */
    public void retry(long id, Continuation kept) {
        openCalls.add(edit(id), kept.asCall(), kept.callId);
    }

    /** The sessions that have calls to answer. */
    public List<Unanswered> unanswered() {
        List<Unanswered> all = new ArrayList<>();
        openCalls.oldestBySession(MOST_SEARCHED).forEach((id, sinceMillis) -> {
            Session session = peek(id);
            String trouble = session.isLasting && !attachments.containsKey(id)
                    ? "its client is not connected"
                    : session.passedOverCalls > 0 ? "its client has not published their object" : "";
            all.add(new Unanswered(
                    vats.nameOf(id), false, session.openCalls, Math.max(0, store.timeMillis() - sinceMillis), trouble));
        });
        return all;
    }

    /** Whether an open call is for a label that the present process has not published. */
    public boolean awaitsLabel(long id, Call call) {
        return openCalls.awaitsClaim(peek(id), call);
    }

    public void collected(long id, long object) {
        events.add(edit(id), new Event.Collected(object));
    }

    /** Removes some of an ended session's own rows, and returns false if there were none left. */
    public boolean dismantle(long id) {
        Session session = sessions.edit(id, 0);
        if (session == null) {
            return false;
        }
        if (session.openCalls > 0) {
            openCalls.abandon(session);
        } else if (!events.lanes.dismantle(id) && !rows.remove(session)) {
            sessions.remove(id, 0);
        }
        return true;
    }

    private boolean isCertain(Attachment attachment, long promise, Outcome outcome) {
        Mail.Told answer = attachment.certainAnswer;
        attachment.certainAnswer = null;
        return answer != null
                && answer.promise() == promise
                && answer.answer().outcome().equals(outcome);
    }

    /** A session that has ended keeps its row for a while, but not its name. */
    private boolean isNamed(Session session) {
        byte[] id = store.rows().get(session.nameKey);
        return id != null && Decoder.whole(id, Decoder::name) == session.id;
    }

    private void finish(Session session) {
        finish(session, session.isLasting);
    }

    private void finish(Session session, boolean mayGoOn) {
        leases.takeBack(session);
        events.acknowledge(session, Long.MAX_VALUE);
        session.events = new Span();
        session.sweepFrom = session.epoch++ == 0 ? Names.NONE : 1;
        session.lastGivenEarlier = Math.max(session.lastGivenEarlier, session.lastGiven());
        if (!session.hasClaims && session.openCalls > 0) {
            // Formats 1 and 2 did not save how far earlier processes got.
            session.lastGivenEarlier = openCalls.nextId(session);
        }
        session.hasIncarnation = false;
        session.savedRequest = 0;
        session.keptNames = 0;
        session.hasClaims = mayGoOn;
        session.labelsFrom = null;
        openCalls.restart(session);
        wake(session);
    }

    private void walkLabels(Session session) {
        labels.start(session);
        labels.takePage(session, Objects.requireNonNull(session.labelsFrom));
    }

    private void end(Session session) {
        finish(session, false);
        alarms.cancel(session.alarmMillis, session.id);
        if (isNamed(session)) {
            store.rowsToChange().delete(session.nameKey);
        }
        Value whenEnded = rows.whenEnded(session);
        vats.end(session.id);
        if (whenEnded != null) {
            vats.tellHost(whenEnded);
        }
    }

    private void watch(Session session, boolean isConnected) {
        watch(session, isConnected, store.timeMillis());
    }

    private void watch(Session session, boolean isConnected, long sinceMillis) {
        session.wasConnected = isConnected;
        alarms.cancel(session.alarmMillis, session.id);
        session.alarmMillis = sinceMillis + session.lifetimeMillis(settings);
        alarms.set(session.alarmMillis, new Alarms.Alarm(Alarms.Kind.SESSION, session.id, session.id, 0));
    }

    static byte[] nameKey(Principal principal, FromClient.Attach attach) {
        return nameKey(principal.name(), attach.session(), attach.lasting());
    }

    private static byte[] nameKey(String holder, String name, boolean isLasting) {
        return new Encoder()
                .tag(Space.SESSION_NAMES.code())
                .text(holder)
                .flag(isLasting)
                .text(name)
                .finish();
    }
}
