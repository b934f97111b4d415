package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.Fingerprint.Group;
import dev.vatline.wire.session.Fingerprint.Mention;
import dev.vatline.wire.session.FromClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A session's idempotency keys. Each has a row with its first request's result and fingerprint. A later request with the key
 * never runs, so its own result can wait until the promises in both have settled, and show whether they are the same.
 */
public final class IdempotencyKeys {
    private static final Outcome.Failure REUSED = new Outcome.Failure(
            Outcome.Certainty.NOT_RUN, "KeyReused", "this key was used for a different request", "kernel");
    private static final Outcome.Failure MAYBE_REUSED = new Outcome.Failure(
            Outcome.Certainty.UNKNOWN,
            "KeyReused",
            "an earlier release saved this key for a different request, or for this one with a set in another order",
            "kernel");

    /** The {@code own} of a difference that the order of a set may explain. */
    private static final long DEPENDS_ON_ORDER = 1;

    /**
     * A key's row. Format 1 saved no fingerprint, and such a key answers any request.
     *
     * @param knowsGroups false for a fingerprint of format 2, which depends on the order of the items that are groups now
     * @param targets for each call, the unresolved promise that it was sent on, or {@link Names#NONE}. Empty if there were
     *     none, or if an earlier version saved the key.
     * @param plainSum the fingerprint's sum before any reference was folded into it, unless an earlier version saved the key
     */
    record First(
            long result,
            long incarnation,
            @Nullable Fingerprint fingerprint,
            boolean knowsGroups,
            List<Long> targets,
            OptionalLong plainSum) {}

    private final Store store;
    private final KeyExpiry expiry;
    private final StandIns standIns;
    private final Heap heap;
    private final Continuations continuations;
    private final Protocol protocol;

    public IdempotencyKeys(
            Store store, Leaps leaps, Settings settings, Heap heap, Continuations continuations, Protocol protocol) {
        this.store = store;
        expiry = new KeyExpiry(store, leaps, heap, continuations, protocol.clists, settings.idempotencyMillis());
        standIns = new StandIns(store, heap, continuations, protocol);
        this.heap = heap;
        this.continuations = continuations;
        this.protocol = protocol;
    }

    @Nullable
    First find(Session session, String key) {
        Value row = heap.row(session.id, SessionRows.key(SessionRows.ONCE, key));
        if (row == null) {
            return null;
        }
        long result = row.references()[0];
        return row.bytes().length == 0
                ? new First(result, 0, null, false, List.of(), OptionalLong.empty())
                : Decoder.whole(row.bytes(), in -> readFirst(result, in));
    }

    private static First readFirst(long result, Decoder in) {
        long incarnation = in.number();
        Fingerprint start = Fingerprint.readUngrouped(in);
        boolean knowsGroups = in.remaining() > 0;
        Fingerprint fingerprint = knowsGroups ? start.readGroups(in) : start;
        List<Long> targets = in.remaining() > 0 ? in.list(Decoder::name) : List.of();
        OptionalLong plainSum = in.remaining() > 0 ? OptionalLong.of(in.number()) : OptionalLong.empty();
        return new First(result, incarnation, fingerprint, knowsGroups, targets, plainSum);
    }

    private static Fingerprint readDifference(Decoder in) {
        Fingerprint start = Fingerprint.readUngrouped(in);
        return in.remaining() > 0 ? start.readGroups(in) : start;
    }

    /** Objects are folded into the sum, so a key keeps alive only its result and the promises that had not settled. */
    void remember(Session session, FromClient.Once once, List<Act> acts) {
        Fingerprint fingerprint = reduce(session.id, once.fingerprint());
        Encoder out = new Encoder().number(session.incarnation);
        fingerprint.write(out);
        List<Long> targets = targetsOf(acts).stream()
                .map(name -> session.isLasting && standIns.isUnresolved(session.id, name) ? name : Names.NONE)
                .toList();
        long[] promises = targets.stream()
                .mapToLong(Long::longValue)
                .filter(name -> name != Names.NONE)
                .toArray();
        out.list(promises.length > 0 ? targets : List.<Long>of(), (name, to) -> to.name(name));
        out.number(once.fingerprint().sum());
        long[] names =
                Arrays.stream(with(promises, fingerprint.names())).distinct().toArray();
        byte[] key = SessionRows.key(SessionRows.ONCE, once.key());
        heap.put(session.id, session.id, key, new Value(out.finish(), with(names, once.result())));
        expiry.start(session.id, key, once.result());
    }

    /**
     * Has what a client sends next follow the calls that its repeat stands for. A session with no name ends with its process,
     * and would take the calls that wait in it along.
     */
    void follow(Session session, FromClient.Once once, First first, List<Act> skipped) {
        List<Long> targets = session.isLasting ? targetsOf(skipped) : List.of();
        // A key that lists no targets may still mention them, at the same places.
        Map<Long, Long> places = placesByName(once.fingerprint());
        Map<Long, Long> mentioned = first.fingerprint == null ? Map.of() : promisesByPlaces(first.fingerprint);
        Set<List<Long>> pairs = new HashSet<>();
        for (int i = 0; i < targets.size(); i++) {
            long target = targets.get(i);
            long earlier = i < first.targets.size()
                    ? first.targets.get(i)
                    : mentioned.getOrDefault(places.getOrDefault(target, 0L), Names.NONE);
            if (target != Names.NONE && pairs.add(List.of(target, earlier))) {
                standIns.follow(session.id, target, earlier);
            }
        }
    }

    /** The acts that carry out a request, behind the repeats before it. */
    List<Act> reroute(Session session, List<Act> acts) {
        return session.isLasting ? standIns.reroute(session.id, acts) : acts;
    }

    /** Whether saved calls may be waiting for the session to read its mail. */
    boolean holdsCalls(Session session) {
        return session.isLasting && standIns.hasAny(session.id);
    }

    void noteTold(Session session, long promise) {
        if (session.isLasting) {
            standIns.passToObject(session.id, promise);
        }
    }

    /** One for each call, which is {@link Names#NONE} if that is on the result of another of them. */
    private static List<Long> targetsOf(List<Act> acts) {
        Set<Long> results = new HashSet<>();
        List<Long> targets = new ArrayList<>();
        for (Act act : acts) {
            if (act instanceof Act.Send send) {
                targets.add(results.contains(send.target()) ? Names.NONE : send.target());
                results.add(send.result());
            }
        }
        return targets;
    }

    /** Makes the result of a request whose key has been used, or returns why the request is refused. */
    Outcome.@Nullable Failure repeat(Session session, FromClient.Once once, First first) {
        expiry.renew(session.id, once.key());
        boolean isExact = first.knowsGroups || once.fingerprint().groups().isEmpty();
        Fingerprint later = isExact ? once.fingerprint() : once.fingerprint().ungrouped();
        Fingerprint earlier = first.fingerprint == null ? later : first.fingerprint;
        if (first.incarnation == session.incarnation && earlier.own() != later.own()) {
            return REUSED;
        }
        List<Mention> mentions = new ArrayList<>(later.mentions());
        Map<Long, Long> successors = first.incarnation == session.incarnation ? Map.of() : promisesByPlaces(later);
        for (Mention mention : earlier.mentions()) {
            // An earlier process's end can break a promise that it passed, so that nobody knows what it stood for.
            boolean isLost = outcome(session.id, mention.name()) instanceof Outcome.Failure failure
                    && failure.certainty() == Outcome.Certainty.UNKNOWN;
            long name = isLost ? successors.getOrDefault(mention.place(), mention.name()) : mention.name();
            mentions.add(new Mention(-mention.place(), name));
        }
        List<Group> groups = new ArrayList<>(later.groups());
        earlier.groups().forEach(group -> groups.add(new Group(-group.place(), group.item())));
        Fingerprint difference = reduce(
                session.id,
                new Fingerprint(later.sum() - earlier.sum(), isExact ? 0 : DEPENDS_ON_ORDER, mentions, groups));
        long[] awaited = difference.names();
        long[] promises = promisesOf(new Fingerprint(0, 0, mentions, groups));
        if (awaited.length > 0) {
            // No promise can make up for other methods or data, and only a refusal now can fail the client's saved().
            if (first.plainSum.orElse(later.sum()) != later.sum()) {
                return REUSED;
            }
            long resolver = store.fresh(Names.Kind.RESOLVER);
            protocol.sending.makePromise(session.id, once.result(), resolver);
            protocol.unseen.markResult(protocol.clists.use(session.id, once.result()));
            Encoder out = new Encoder();
            difference.write(out);
            Value comparison = new Value(out.finish(), with(promises, resolver, first.result));
            continuations.add(
                    session.id,
                    new Act.Await(
                            store.fresh(Names.Kind.RECORD),
                            Names.NONE,
                            comparison,
                            awaited,
                            awaited.length,
                            Act.Await.NEVER),
                    null);
            return null;
        }
        Outcome.Failure refusal = verdict(session.id, difference, promises);
        if (refusal == null) {
            protocol.sending.makeAlias(session.id, once.result(), first.result);
            protocol.sending.settleIfGrown(session.id, once.result(), first.result);
        }
        return refusal;
    }

    /** Moves a key toward its expiry, or goes on with a stand-in or a comparison whose promises have settled. */
    void resume(long session, Continuation step) {
        long[] names = step.message.references();
        if (names.length == 0) {
            expiry.resume(session, step.message.bytes());
            return;
        }
        if (StandIns.owns(step)) {
            standIns.resume(session, step);
            return;
        }
        Fingerprint difference = reduce(session, Decoder.whole(step.message.bytes(), IdempotencyKeys::readDifference));
        Outcome.Failure refusal = verdict(session, difference, Arrays.copyOfRange(names, 2, names.length));
        protocol.sending.resolve(session, names[0], refusal == null ? new Outcome.Reference(names[1]) : refusal);
        if (refusal == null) {
            protocol.sending.settleIfGrown(session, protocol.exports.promiseOf(names[0]), names[1]);
        }
    }

    /** Each by the sum of its places, which is how a saved fingerprint mentions it. */
    private static Map<Long, Long> promisesByPlaces(Fingerprint fingerprint) {
        Map<Long, Long> promises = new TreeMap<>();
        placesByName(fingerprint).forEach((name, sum) -> {
            if (Names.isPromise(name)) {
                promises.put(sum, name);
            }
        });
        return promises;
    }

    private static Map<Long, Long> placesByName(Fingerprint fingerprint) {
        Map<Long, Long> places = new TreeMap<>();
        fingerprint.mentions().forEach(mention -> places.merge(mention.name(), mention.place(), Long::sum));
        return places;
    }

    /** If a promise of either request has failed, nobody can say that the first request was another. */
    private Outcome.@Nullable Failure verdict(long session, Fingerprint difference, long[] promises) {
        if (difference.sum() == 0) {
            return null;
        }
        for (long promise : promises) {
            if (outcome(session, promise) instanceof Outcome.Failure failure) {
                return failure.asUnknown();
            }
        }
        return difference.own() == DEPENDS_ON_ORDER ? MAYBE_REUSED : REUSED;
    }

    /** Folds in all references but the unsettled promises, and drops those that cancel out. */
    private Fingerprint reduce(long session, Fingerprint fingerprint) {
        long sum = fingerprint.sum();
        Map<Long, Long> unsettled = new TreeMap<>();
        for (Mention mention : fingerprint.mentions()) {
            Outcome outcome = outcome(session, mention.name());
            if (outcome == null) {
                unsettled.merge(mention.name(), mention.place(), Long::sum);
            } else {
                sum += Fingerprint.term(mention.place(), identity(outcome));
            }
        }
        Map<Fingerprint, Long> unsettledGroups = new LinkedHashMap<>();
        for (Group group : fingerprint.groups()) {
            Fingerprint item = reduce(session, group.item());
            if (item.mentions().isEmpty() && item.groups().isEmpty()) {
                sum += Fingerprint.term(group.place(), item.sum());
            } else {
                unsettledGroups.merge(item, group.place(), Long::sum);
            }
        }
        return new Fingerprint(
                sum,
                fingerprint.own(),
                unsettled.entrySet().stream()
                        .filter(promise -> promise.getValue() != 0)
                        .map(promise -> new Mention(promise.getValue(), promise.getKey()))
                        .toList(),
                unsettledGroups.entrySet().stream()
                        .filter(item -> item.getValue() != 0)
                        .map(item -> new Group(item.getValue(), item.getKey()))
                        .sorted(Comparator.comparingLong(group -> group.item().names()[0]))
                        .toList());
    }

    private @Nullable Outcome outcome(long session, long name) {
        if (!Names.isPromise(name)) {
            return new Outcome.Reference(name);
        }
        Entry entry = protocol.clists.peek(session, name);
        return entry == null ? null : entry.outcome();
    }

    private static long identity(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Reference(long object) -> object;
            case Outcome.Data(Value value) ->
                Arrays.stream(value.references()).reduce(Fingerprint.hash(value.bytes()), Fingerprint::mix);
            case Outcome.Failure failure -> Fingerprint.hash(failure.type().getBytes(StandardCharsets.UTF_8));
        };
    }

    private static long[] promisesOf(Fingerprint fingerprint) {
        return Arrays.stream(fingerprint.names()).filter(Names::isPromise).toArray();
    }

    private static long[] with(long[] names, long... first) {
        return LongStream.concat(Arrays.stream(first), Arrays.stream(names)).toArray();
    }
}
