package dev.vatline.kernel.session;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RestoredSessions;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.Failures;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls to a client's objects, from when they leave its inbox until it answers. Each new incarnation gets them again,
 * those on a published object once it has published that too. Between incarnations, calls on any other object fail. */
public final class OpenCalls {
    private static final int WINDOW_CALLS = 4096;
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int STEP_CALLS = 16;

    /**
     * @param callId what the client knows it by, also when it is retried
     * @param sinceMillis zero if an earlier release saved it
     */
    private record Row(Call call, CallId callId, long sinceMillis) {
        void write(Encoder out) {
            call.writeFields(out);
            out.id(callId).number(sinceMillis);
        }

        static Row read(Decoder in) {
            return new Row(Call.readFields(in), in.id(), in.number());
        }
    }

    private final Store store;
    private final Vats vats;
    private final Events events;
    final Claims claims;
    private final Failures failures;
    private final Protocol protocol;
    private final long idPrefix;

    /** The first message's copies have been adopted, and its references are mentioned. */
    private final Table<Row> calls;

    public OpenCalls(
            Store store, Vats vats, Events events, Claims claims, Failures failures, Protocol protocol, long idPrefix) {
        this.store = store;
        this.vats = vats;
        this.events = events;
        this.claims = claims;
        this.failures = failures;
        this.protocol = protocol;
        this.idPrefix = idPrefix;
        calls = store.table(Space.OPEN_CALLS, Row::write, Row::read);
    }

    /** @param firstId the id of a retried call's first attempt */
    void add(Session session, Call call, @Nullable CallId firstId) {
        if (firstId != null) {
            protocol.traced.sent(call.context(), call.steps());
        }
        long id = nextId(session);
        // The id that its sender saved outlasts a restore.
        CallId known = firstId == null ? call.context().id() : firstId;
        calls.add(session.id, id, new Row(call, known == null ? new CallId(idPrefix, id) : known, store.timeMillis()));
        protocol.exports.hold(call.target(), 1);
        protocol.clists.mention(session.id, message(call).references());
        if (session.openCalls++ == session.deliveredCalls + session.passedOverCalls
                && !session.isGoingBack()
                && hasRoom(session)) {
            takeNext(session, id);
        }
    }

    /** Ids must rise, so they keep the session's own number, which may be an alias. */
    long nextId(Session session) {
        return Names.of(Names.maker(session.id), store.takeSerials(1), Names.Kind.RECORD);
    }

    /** Forgets what an incarnation that has ended was given. */
    void restart(Session session) {
        session.lastDelivered = Names.NONE;
        session.deliveredCalls = 0;
        session.deliveredBytes = 0;
        session.passedOverCalls = 0;
        session.goBackFrom = Names.NONE;
    }

    /** Lets the calls on an object that an earlier incarnation published go to this one. */
    void claim(Session session, long object) {
        if (claims.claim(session, object) && session.passedOverCalls > 0) {
            claims.noteGiven(session, object, Names.NONE);
            session.goBackFrom = 1;
        }
    }

    /** Whether some calls have not been given to this incarnation, and it has room for one. */
    boolean isBehind(Session session) {
        return (session.isGoingBack() || session.deliveredCalls + session.passedOverCalls < session.openCalls)
                && hasRoom(session);
    }

    void catchUp(Session session) {
        if (session.isGoingBack()) {
            goBack(session);
            return;
        }
        for (long id : calls.minors(session.id, session.lastDelivered + 1, STEP_CALLS)) {
            if (hasRoom(session)) {
                takeNext(session, id);
            }
        }
    }

    boolean isDelivered(Session session, long id) {
        Row row = id <= session.lastDelivered ? calls.peek(session.id, id) : null;
        return row != null && !wasPassedOver(session, id, row.call);
    }

    /** The promises that wait for a call's outcome, as far as its reply names them. */
    List<Long> dependents(long session, long id) {
        Row row = calls.peek(session, id);
        Reply reply = row == null ? Reply.NONE : row.call.reply();
        return Stream.of(
                        reply.place(),
                        reply.watcher() == null ? Names.NONE : reply.watcher().ticket())
                .filter(name -> name != Names.NONE)
                .toList();
    }

    boolean awaitsClaim(Session session, Call call) {
        return claims.isUnclaimed(session, call.target());
    }

    void answer(Session session, long id, Outcome answer) {
        Row row = calls.remove(session.id, id);
        if (row == null) {
            return;
        }
        Call call = row.call;
        Outcome outcome = answer instanceof Outcome.Failure refusal ? asFarAsKnown(session, id, refusal) : answer;
        session.openCalls--;
        if (id <= session.lastDelivered && wasPassedOver(session, id, call)) {
            session.passedOverCalls--;
        } else if (id <= session.lastDelivered) {
            session.deliveredCalls--;
            session.deliveredBytes -= message(call).sizeBytes();
        }
        if (call.steps().rest() == null) {
            protocol.replies.credit(call.context().charge());
        }
        protocol.traced.taken(call);
        Trace trace = call.context().trace();
        if (!(outcome instanceof Outcome.Failure failure
                && failures.failAndKeep(vats.edit(session.id), call, row.callId, failure, trace))) {
            protocol.sending.answer(session.id, call, outcome, trace);
        }
        protocol.clists.unmention(session.id, message(call).references());
        protocol.exports.release(call.target(), 1);
    }

    private Outcome.Failure asFarAsKnown(Session session, long id, Outcome.Failure failure) {
        if (RestoredSessions.has(store, session.id)) {
            return failure.afterARestore();
        }
        return failure.certainty() == Outcome.Certainty.NOT_RUN && id <= session.lastGivenEarlier
                ? failure.asUnknown()
                : failure;
    }

    public void replace(long session, long id, UnaryOperator<Call> change) {
        calls.replace(session, id, row -> new Row(change.apply(row.call), row.callId, row.sinceMillis));
    }

    /** When the oldest call came, for each of the first sessions that have any. */
    Map<Long, Long> oldestBySession(int limit) {
        Map<Long, Long> times = new LinkedHashMap<>();
        Key end = new Key(Long.MAX_VALUE, 0);
        List<Key> found = calls.keys(new Key(0, 0), end, 1);
        while (!found.isEmpty() && times.size() < limit) {
            Key oldest = found.getFirst();
            long sinceMillis = Objects.requireNonNull(calls.peek(oldest.major(), oldest.minor())).sinceMillis;
            times.put(oldest.major(), sinceMillis == 0 ? store.openedMillis() : sinceMillis);
            found = calls.keys(new Key(oldest.major() + 1, 0), end, 1);
        }
        return times;
    }

    /** Fails some of the calls of a session that has ended. Any of them may have run. */
    void abandon(Session session) {
        Arrays.stream(calls.minors(session.id, 0, STEP_CALLS)).forEach(id -> answer(session, id, Errors.unanswered()));
    }

    private boolean hasRoom(Session session) {
        if (session.labelsFrom != null) {
            return false;
        }
        if (!session.hasIncarnation) {
            return session.hasClaims;
        }
        return session.deliveredCalls < WINDOW_CALLS
                && session.deliveredBytes < WINDOW_BYTES
                && events.hasRoom(session);
    }

    private void takeNext(Session session, long id) {
        Row row = Objects.requireNonNull(calls.peek(session.id, id));
        if (claims.isUnclaimed(session, row.call.target())) {
            session.passedOverCalls++;
        } else if (session.hasIncarnation) {
            deliver(session, id, row);
        } else {
            answer(session, id, Errors.exporterEnded());
        }
        session.lastDelivered = id;
    }

    private void goBack(Session session) {
        long[] ids = calls.minors(session.id, session.goBackFrom, STEP_CALLS);
        for (long id : ids) {
            if (id <= session.lastDelivered && !hasRoom(session)) {
                return;
            }
            Row row = id <= session.lastDelivered ? calls.peek(session.id, id) : null;
            if (row != null && claims.isOwed(session, row.call.target(), id)) {
                claims.noteGiven(session, row.call.target(), id);
                session.passedOverCalls--;
                deliver(session, id, row);
            }
            session.goBackFrom = id + 1;
        }
        if ((ids.length < STEP_CALLS || session.goBackFrom > session.lastDelivered)
                && !claims.forgetSomeProgress(session)) {
            session.goBackFrom = Names.NONE;
        }
    }

    private boolean wasPassedOver(Session session, long id, Call call) {
        return session.passedOverCalls > 0
                && (claims.isUnclaimed(session, call.target()) || claims.isOwed(session, call.target(), id));
    }

    private void deliver(Session session, long id, Row row) {
        Value message = message(row.call);
        session.deliveredCalls++;
        session.deliveredBytes += message.sizeBytes();
        events.give(
                session,
                message.references(),
                following -> new Event.Deliver(id, row.call.target(), message, following, row.callId));
    }

    private static Value message(Call call) {
        return call.steps().first().value();
    }
}
