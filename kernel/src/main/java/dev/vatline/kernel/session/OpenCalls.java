package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Protocol;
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
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Calls to a client's objects, from when they leave its inbox until it answers. Each new incarnation gets them again. */
public final class OpenCalls {
    private static final int WINDOW_CALLS = 4096;
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int STEP_CALLS = 16;

    private final Store store;
    private final Vats vats;
    private final Events events;
    private final Failures failures;
    private final Protocol protocol;

    /** The first message's copies have been adopted, and its references are mentioned. */
    private final Table<Call> calls;

    public OpenCalls(Store store, Vats vats, Events events, Failures failures, Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.events = events;
        this.failures = failures;
        this.protocol = protocol;
        calls = store.table(Space.OPEN_CALLS, Call::writeFields, Call::readFields);
    }

    void add(Session session, Call call) {
        // Ids must rise, also after the session's kernel has been merged into one with a lower number.
        long id = Names.of(Names.maker(session.id), store.takeSerials(1), Names.Kind.RECORD);
        calls.add(session.id, id, call);
        protocol.exports.hold(call.target(), 1);
        protocol.clists.mention(session.id, message(call).references());
        if (session.openCalls++ == session.deliveredCalls && hasRoom(session)) {
            deliver(session, id);
        }
    }

    /** Whether some calls have not been given to this incarnation, and it has room for one. */
    boolean isBehind(Session session) {
        return session.deliveredCalls < session.openCalls && hasRoom(session);
    }

    void catchUp(Session session) {
        for (long id : calls.minors(session.id, session.lastDelivered + 1, STEP_CALLS)) {
            if (hasRoom(session)) {
                deliver(session, id);
            }
        }
    }

    boolean isDelivered(Session session, long id) {
        return id <= session.lastDelivered && calls.peek(session.id, id) != null;
    }

    void answer(Session session, long id, Outcome outcome) {
        Call call = calls.remove(session.id, id);
        if (call == null) {
            return;
        }
        session.openCalls--;
        if (id <= session.lastDelivered) {
            session.deliveredCalls--;
            session.deliveredBytes -= message(call).sizeBytes();
        }
        if (call.steps().rest() == null) {
            protocol.replies.credit(call.context().charge());
        }
        Trace trace = call.context().trace();
        if (!(outcome instanceof Outcome.Failure failure
                && failures.failAndKeep(vats.edit(session.id), call, failure, trace))) {
            protocol.sending.answer(session.id, call, outcome, trace);
        }
        protocol.clists.unmention(session.id, message(call).references());
        protocol.exports.release(call.target(), 1);
    }

    public void replace(long session, long id, UnaryOperator<Call> change) {
        calls.replace(session, id, change);
    }

    /** Fails some of the calls of a session that has ended. Any of them may have run. */
    void abandon(Session session) {
        Arrays.stream(calls.minors(session.id, 0, STEP_CALLS)).forEach(id -> answer(session, id, Errors.unanswered()));
    }

    private boolean hasRoom(Session session) {
        return session.hasIncarnation
                && session.deliveredCalls < WINDOW_CALLS
                && session.deliveredBytes < WINDOW_BYTES
                && events.hasRoom(session);
    }

    private void deliver(Session session, long id) {
        Call call = Objects.requireNonNull(calls.peek(session.id, id));
        Value message = message(call);
        session.lastDelivered = id;
        session.deliveredCalls++;
        session.deliveredBytes += message.sizeBytes();
        events.give(
                session, message.references(), following -> new Event.Deliver(id, call.target(), message, following));
    }

    private static Value message(Call call) {
        return call.steps().first().value();
    }
}
