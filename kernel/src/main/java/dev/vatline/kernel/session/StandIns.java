package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Keeps a client's later calls on a reference behind a call that was skipped as a repeat.
 *
 * <p>Ann's first process sent {@code open} on one promise, and her second repeats it on another. The two paths meet only in the
 * session's handle for the account, once both promises have settled there. Until then her calls go to a <em>stand-in</em>: a
 * promise of the session's own, which is then resolved to her reference, and so forks that handle.
 */
record StandIns(Store store, Heap heap, Continuations continuations, Protocol protocol) {
    /** The row that counts a session's stand-ins. Each of the others has the latest stand-in for one name. */
    private static final byte[] COUNT = SessionRows.key(SessionRows.STAND_IN, "");

    /** Whether a session's saved step is for {@link #resume}. */
    static boolean owns(Continuation step) {
        return step.message.bytes().length == 0;
    }

    /**
     * Has later calls on a repeat's target follow the first request's.
     *
     * @param earlier what that was sent on, or {@link Names#NONE} if it went straight to its object
     */
    void follow(long session, long target, long earlier) {
        if (target == earlier) {
            return;
        }
        passToObject(session, target);
        boolean isUnresolved = isUnresolved(session, target);
        long name = isUnresolved ? target : objectOf(session, target);
        long present = find(session, name);
        boolean mustWait = isUnresolved(session, earlier) ? earlier != present : isUnresolved && present == Names.NONE;
        if (name != Names.NONE && mustWait) {
            add(session, name, earlier);
        }
    }

    /** A client that knows a promise's object sends straight to that, which must then wait in its place. */
    void passToObject(long session, long promise) {
        long object = Names.isPromise(promise) ? objectOf(session, promise) : Names.NONE;
        long standIn = object == Names.NONE || count(session) == 0 ? Names.NONE : find(session, promise);
        if (standIn != Names.NONE) {
            heap.put(session, session, key(promise), null);
            add(session, object, standIn);
        }
    }

    /** Puts stand-ins into a request. An object that is passed stays as it is, since a promise would not be equal to it. */
    List<Act> reroute(long session, List<Act> acts) {
        return count(session) == 0
                ? acts
                : acts.stream().map(act -> reroute(session, act)).toList();
    }

    /** Resolves a stand-in whose wait is over. It is forgotten once it has settled, as its calls are then ahead of direct ones. */
    void resume(long session, Continuation step) {
        long[] names = step.message.references();
        long name = names[0];
        long standIn = names[1];
        if (names.length > 2) {
            release(session, name, standIn, names[2]);
            await(session, new long[] {standIn}, name, standIn);
            return;
        }
        Value row = heap.row(session, key(name));
        if (row != null && row.references()[0] == standIn) {
            heap.put(session, session, key(name), null);
        }
        addToCount(session, -1);
    }

    boolean hasAny(long session) {
        return count(session) > 0;
    }

    boolean isUnresolved(long session, long name) {
        Entry entry = name != Names.NONE && Names.isPromise(name) ? protocol.clists.peek(session, name) : null;
        return entry != null && entry.isUnresolved();
    }

    /** Settling it at once puts its calls into the object's fence, so whoever is given the object next follows them. */
    private void release(long session, long name, long standIn, long resolver) {
        long object = objectOf(session, name);
        boolean leadsToObject = object != Names.NONE
                && isUnresolved(session, standIn)
                && !protocol.places.isResolved(standIn)
                && !protocol.sending.isBroken(session, name);
        protocol.sending.resolve(session, resolver, new Outcome.Reference(name));
        if (leadsToObject) {
            protocol.shortening.settleOwn(session, standIn, object);
        }
    }

    private void add(long session, long name, long earlier) {
        long[] awaited = LongStream.of(name, earlier, find(session, name))
                .filter(promise -> isUnresolved(session, promise))
                .distinct()
                .toArray();
        long standIn = store.fresh(Names.Kind.PROMISE);
        long resolver = store.fresh(Names.Kind.RESOLVER);
        protocol.sending.makePromise(session, standIn, resolver);
        heap.put(session, session, key(name), Value.EMPTY.withReferences(new long[] {standIn}));
        await(session, awaited, name, standIn, resolver);
        addToCount(session, 1);
    }

    private void await(long session, long[] promises, long... names) {
        Value message = Value.EMPTY.withReferences(names);
        long id = store.fresh(Names.Kind.RECORD);
        continuations.add(
                session, new Act.Await(id, Names.NONE, message, promises, promises.length, Act.Await.NEVER), null);
    }

    private Act reroute(long session, Act act) {
        return switch (act) {
            case Act.Send(long target, Value message, long result) ->
                new Act.Send(route(session, target), reroute(session, message), result);
            case Act.Resolve(long resolver, Outcome outcome) -> new Act.Resolve(resolver, reroute(session, outcome));
            case Act.Answer(long call, Outcome outcome) -> new Act.Answer(call, reroute(session, outcome));
            case Act.AwaitRoom(long reference, long promise) -> new Act.AwaitRoom(route(session, reference), promise);
            default -> act;
        };
    }

    private Outcome reroute(long session, Outcome outcome) {
        return switch (outcome) {
            case Outcome.Data(Value value) -> new Outcome.Data(reroute(session, value));
            case Outcome.Reference(long name) when Names.isPromise(name) -> new Outcome.Reference(route(session, name));
            default -> outcome;
        };
    }

    /** Two promises for one object must stay unequal, so only the first gets its stand-in. */
    private Value reroute(long session, Value value) {
        Map<Long, Long> replaced = new HashMap<>();
        long[] names = value.references().clone();
        for (int i = 0; i < names.length; i++) {
            long name = names[i];
            long route = Names.isPromise(name) ? route(session, name) : name;
            if (route != name && replaced.computeIfAbsent(route, _ -> name) == name) {
                names[i] = route;
            }
        }
        return replaced.isEmpty() ? value : value.withReferences(names);
    }

    private long route(long session, long name) {
        long standIn = find(session, name);
        if (standIn == Names.NONE && Names.isPromise(name)) {
            standIn = find(session, objectOf(session, name));
        }
        return standIn == Names.NONE ? name : standIn;
    }

    /** {@link Names#NONE} unless the name has a stand-in that has yet to settle. */
    private long find(long session, long name) {
        Value row = name == Names.NONE ? null : heap.row(session, key(name));
        return row != null && isUnresolved(session, row.references()[0]) ? row.references()[0] : Names.NONE;
    }

    /**
     * {@link Names#NONE} for a promise that has not settled to one, and for a host. That must never have a stand-in, since only a
     * call that is sent straight to it carries the client's grant.
     */
    private long objectOf(long session, long name) {
        Outcome outcome = Names.isPromise(name) ? protocol.clists.outcome(session, name) : new Outcome.Reference(name);
        return outcome instanceof Outcome.Reference(long object) && !Names.isHost(object) ? object : Names.NONE;
    }

    private long count(long session) {
        Value row = heap.row(session, COUNT);
        return row == null ? 0 : Decoder.whole(row.bytes(), Decoder::number);
    }

    private void addToCount(long session, int change) {
        long count = count(session) + change;
        Value row = count == 0 ? null : new Value(new Encoder().number(count).finish(), Value.EMPTY.references());
        heap.put(session, session, COUNT, row);
    }

    private static byte[] key(long name) {
        return SessionRows.key(SessionRows.STAND_IN, Long.toString(name));
    }
}
