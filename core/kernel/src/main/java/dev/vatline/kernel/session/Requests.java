package dev.vatline.kernel.session;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.TurnSize;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.vat.Effects;
import dev.vatline.kernel.vat.HeapWaits;
import dev.vatline.kernel.vat.Rules;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.Principal;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a client's requests. Each is one turn of its session's vat: all of its acts take effect, or none. */
public final class Requests {

    private final Caps caps;
    private final Vats vats;
    private final Effects effects;
    private final Sessions sessions;
    private final Events events;
    private final OpenCalls openCalls;
    private final SessionRows rows;
    private final IdempotencyKeys keys;
    private final HeapWaits heapWaits;
    private final Protocol protocol;
    private final Surroundings surroundings;

    public Observer observer = Observer.NONE;

    public Requests(
            Caps caps,
            Vats vats,
            Effects effects,
            Sessions sessions,
            Events events,
            OpenCalls openCalls,
            SessionRows rows,
            IdempotencyKeys keys,
            HeapWaits heapWaits,
            Protocol protocol,
            Surroundings surroundings) {
        this.surroundings = surroundings;
        this.caps = caps;
        this.vats = vats;
        this.effects = effects;
        this.sessions = sessions;
        this.events = events;
        this.openCalls = openCalls;
        this.rows = rows;
        this.keys = keys;
        this.heapWaits = heapWaits;
        this.protocol = protocol;
    }

    /** The most that a client may send before its request is looked at. */
    int mostBytes() {
        return caps.packetBytes();
    }

    ToClient.OpenKeys openKeys(long session) {
        return keys.open(session);
    }

    /** Why a client must be cut instead of running a request, or null. A request that sends nothing needs no room. */
    Outcome.@Nullable Failure cut(Session session, FromClient.Request request) {
        String source = "this client's session";
        if (Math.max(session.keptNames, session.events.length() - Events.WINDOW_EVENTS) > caps.clientReferences()) {
            return Errors.connectionCut(
                    source, "its references and unread events", Long.toString(caps.clientReferences()));
        }
        if (session.eventBytes + vats.edit(session.id).answerBytes > caps.hardBytes()) {
            return Errors.connectionCut(source, "the results that it has not read", caps.hardBytes() + " bytes");
        }
        return sends(request) ? protocol.connections.refusal(session.id, Charge.SESSION) : null;
    }

    private static boolean sends(FromClient.Request request) {
        for (Act act : request.acts()) {
            if (act instanceof Act.Send) {
                return true;
            }
        }
        return false;
    }

    /** Claims the memory for a connection's request, or notes how much that waits for. */
    boolean claims(Attachment attachment, long bytes) {
        boolean isGiven = heapWaits.admitsRequest(attachment.session, bytes);
        attachment.awaitedHeapBytes = isGiven ? 0 : bytes;
        return isGiven;
    }

    /** Runs a request, and charges its client. One that lacks memory has no effect, and sets {@link Attachment#awaitedHeapBytes}. */
    void run(Session session, Attachment attachment, FromClient.Request request, long waitedMillis) {
        Principal principal = attachment.principal;
        Rights rights = new Rights(session, session.reach(request.acts().size()));
        long entryBytes = heapWaits.entryBytes(request.acts(), Outcome.Data.NOTHING, Names.NONE, rights);
        if (!claims(attachment, entryBytes)) {
            return;
        }
        Trace trace = sends(request) ? observer.requested(vats.edit(session.id).name, request.trace()) : null;
        if (trace != null) {
            observer.acted(session.id, request.acts(), Outcome.Data.NOTHING);
        }
        Actor actor = Actor.ofRequest(session.id, trace, principal.grant());
        actor.waitedMillis = waitedMillis;
        FromClient.Once once = request.once();
        if (surroundings.carriesCaller(principal.name())) {
            actor.askedBy(new Requester(principal.name(), once == null ? null : once.key(), true, null));
        }
        Outcome.Failure breach = Rules.check(caps, actor, rights, request.acts(), Outcome.Data.NOTHING);
        if (breach == null) {
            long bytes = TurnSize.weigh(protocol, session.id, request.acts(), Outcome.Data.NOTHING, caps.nodeBytes());
            breach = TurnSize.refusal(bytes, caps.nodeBytes());
            if (breach == null && !heapWaits.claims(session.id, bytes)) {
                attachment.awaitedHeapBytes = bytes;
                return;
            }
        }
        if (breach == null) {
            breach = checkMethods(principal, request.acts());
        }
        if (once != null && once.result() == Names.NONE && request.acts().isEmpty()) {
            events.add(session, new Event.KeyFound(request.sequence(), keys.useOf(session, once)));
            once = null;
        }
        if (breach == null && once != null) {
            breach = check(once, request.acts());
        }
        SavedKey first = once == null ? null : keys.find(session, once.key());
        if (once != null && first != null && once.onlyReads()) {
            breach = breach == null ? keys.read(session, once, first) : breach.asUnknown();
        } else if (once != null && first != null) {
            if (breach == null && keys.mayBeOfWiderToken(session, first)) {
                breach = checkNames(principal, request.acts());
            }
            breach = breach == null ? keys.repeat(session, once, first) : breach.asUnknown();
        }
        if (breach != null) {
            refuse(session, request, rights, breach);
        } else if (once != null && first != null) {
            keep(session, once.result());
        } else {
            effects.apply(actor, request.acts(), Outcome.Data.NOTHING, null);
            apply(session, request.acts());
            if (session.isLasting) {
                noteLaneQuestions(session, request.acts());
            }
            if (once != null && !once.onlyReads()) {
                keys.remember(session, once);
            }
        }
        request.acts().forEach(act -> spend(session, act, rights));
        sessions.leases.topUp(session, request.acts().isEmpty());
        session.savedRequest = request.sequence();
        events.noteNews(session.id);
        protocol.router.endStep();
        attachment.debt.add(actor.debt());
    }

    /** Makes the results that the client keeps, as failed promises, since requests that use them may be on their way. */
    private void refuse(Session session, FromClient.Request request, Rights rights, Outcome.Failure breach) {
        events.add(session, new Event.Refused(request.sequence(), breach));
        Set<Long> results = new HashSet<>();
        boolean hasOneWayCall = false;
        for (Act act : request.acts()) {
            if (act instanceof Act.Send send && send.result() == Names.NONE) {
                hasOneWayCall = true;
            } else if (act instanceof Act.Send send
                    && Names.isPromise(send.result())
                    && rights.isFresh(send.result())) {
                results.add(send.result());
            } else if (act instanceof Act.Keep(long name) && results.contains(name)) {
                if (events.kept(session, name) == 0) {
                    protocol.sending.addBroken(session.id, name, breach);
                }
                events.keep(session, name);
            }
        }
        if (hasOneWayCall) {
            // It has no result to fail, and its client may never ask whether it was saved.
            boolean mayHaveRun = request.once() != null && breach.certainty() == Outcome.Certainty.UNKNOWN;
            protocol.replies.fail(Reply.NONE, mayHaveRun ? breach : breach.asNotRun());
        }
    }

    private void apply(Session session, List<Act> acts) {
        Map<Long, Long> undecided = new HashMap<>();
        boolean hasSettled = false;
        for (Act act : acts) {
            switch (act) {
                case Act.MakePromise(long promise, long resolver) -> undecided.put(resolver, promise);
                case Act.Resolve(long resolver, Outcome outcome) -> {
                    Long promise = undecided.remove(resolver);
                    if (promise != null && outcome instanceof Outcome.Reference(long name) && !Names.isPromise(name)) {
                        protocol.shortening.settleOwn(session.id, promise, name);
                        hasSettled = true;
                    }
                }
                case Act.Keep(long name) -> keep(session, name);
                case Act.Release release -> events.release(session, release);
                case Act.Publish(String label, long object) -> {
                    // An object that loses its label waits for nobody any more.
                    openCalls.claim(session, rows.labelled(session, label));
                    openCalls.claim(session, object);
                    rows.publish(session, label, object);
                    sessions.wake(session);
                }
                case Act.Answer(long call, Outcome outcome) -> {
                    openCalls.answer(session, call, outcome);
                    sessions.wake(session);
                }
                case Act.Common _, Act.OfVat _ -> {}
            }
        }
        if (hasSettled) {
            // The client must hear of it before it gets a call that came through it.
            Vat vat = vats.edit(session.id);
            vat.noticesFirst = vat.notices.tail();
        }
    }

    private void noteLaneQuestions(Session session, List<Act> acts) {
        for (Act act : acts) {
            if (act instanceof Act.Send(long target, Value message, long result) && Names.isHost(target)) {
                surroundings.namesIn(message).stream()
                        .filter(use -> use.lane() != null)
                        .forEach(lane -> sessions.askedForLane(session, result, lane));
            }
        }
    }

    /** A repeat reaches no host, which is where names are checked otherwise. */
    private static Outcome.@Nullable Failure checkNames(Principal principal, List<Act> acts) {
        boolean isDenied = acts.stream()
                .anyMatch(act -> act instanceof Act.Send send
                        && Names.isHost(send.target())
                        && principal.isDeniedReference().test(send.message()));
        return isDenied ? Errors.notAllowed("this key was used for a vat that this token may not look up") : null;
    }

    private void keep(Session session, long name) {
        Entry entry = events.keep(session, name);
        if (entry.kept == 1 && entry.outcome() != null) {
            vats.notice(session.id, name);
        }
    }

    private static Outcome.@Nullable Failure checkMethods(Principal principal, List<Act> acts) {
        for (Act act : acts) {
            if (act instanceof Act.Send send && !Names.isHost(send.target())) {
                String objection = principal.objection().apply(send.message());
                if (objection != null) {
                    return Errors.notAllowed(objection);
                }
            }
        }
        return null;
    }

    private static Outcome.@Nullable Failure check(FromClient.Once once, List<Act> acts) {
        if (once.key().length() > Limits.KEY_BYTES) {
            return Errors.overLimit("an idempotency key's length", once.key().length(), Limits.KEY_BYTES);
        }
        boolean isMade = false;
        List<Act> counts = new ArrayList<>(1);
        for (Act act : acts) {
            for (long name : made(act)) {
                isMade |= name == once.result();
            }
            if (act instanceof Act.Keep || act instanceof Act.Release) {
                counts.add(act);
            }
        }
        return isMade && Names.isPromise(once.result()) && counts.equals(List.of(new Act.Keep(once.result())))
                ? null
                : Errors.illegalAct("an idempotent request must make its result, and keep that and nothing else");
    }

    /** A name is used up even by a request that was refused, so the client's leases move on in step with the kernel's. */
    private static void spend(Session session, Act act, Rights rights) {
        for (long name : made(act)) {
            if (rights.isFresh(name)) {
                session.lastSerial = Names.serial(name);
            }
        }
    }

    private static long[] made(Act act) {
        return switch (act) {
            case Act.Send send -> new long[] {send.result()};
            case Act.MakeObject(long object) -> new long[] {object};
            case Act.AwaitRoom await -> new long[] {await.promise()};
            case Act.MakePromise(long promise, long resolver) -> new long[] {promise, resolver};
            default -> new long[0];
        };
    }

    private final class Rights implements Rules.Rights {
        private final Session session;

        private final long reach;

        Rights(Session session, long reach) {
            this.session = session;
            this.reach = reach;
        }

        @Override
        public boolean isFresh(long name) {
            return Names.maker(name) == session.maker
                    && Names.serial(name) > session.lastSerial
                    && Names.serial(name) <= reach
                    && session.isLeased(Names.serial(name));
        }

        @Override
        public boolean holds(long name) {
            return events.kept(session, name) > 0 || isOwn(name);
        }

        @Override
        public boolean mayCallHost(int kernel) {
            return kernel == session.maker || surroundings.isKernel(kernel);
        }

        @Override
        public @Nullable Outcome settled(long promise) {
            return protocol.clists.outcome(session.id, promise);
        }

        @Override
        public @Nullable String objection(Act.OfClient act) {
            return switch (act) {
                case Act.Answer answer
                when !openCalls.isDelivered(session, answer.call()) -> "there is no such call to answer";
                case Act.Publish(String _, long object)
                when object != Names.NONE
                        && !isOwn(object)
                        && !(isFresh(object) && Names.kind(object) == Names.Kind.OBJECT) ->
                    "only the client's own objects can be published";
                default -> null;
            };
        }

        private boolean isOwn(long name) {
            Export export = protocol.exports.find(name);
            return export != null && export.vat() == session.id;
        }
    }
}
