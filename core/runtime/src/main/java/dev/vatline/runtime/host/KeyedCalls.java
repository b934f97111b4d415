package dev.vatline.runtime.host;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.kernel.session.KeySweep;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Keyed;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One host's part of the idempotency keys that belong to no session: those that hash to it.
 *
 * @param firsts the keys whose calls have not ended, or have ended with more than a plain value
 * @param failuresShown for each key whose call has failed: whether a caller has been given that
 */
public record KeyedCalls(
        Table<Key, First> firsts,
        Table<Key, Boolean> failuresShown,
        AnsweredKeys answered,
        LostKeys lost,
        ShownReferences shown,
        Hosts hosts)
        implements Calls.OfKeyedCalls, Steps.OfKeyedCalls {
    public static final int KEY_CHARS = 255;

    /**
     * Each holder of tokens has its own keys.
     *
     * @param holder its name. If it has {@linkplain Grant#keyShards shards of its own}, the key's follows, since only a client's
     *     own request comes with the grant.
     */
    public record Key(String holder, String key) {
        /** No holder's name has it. */
        private static final char BEFORE_SHARD = 0;

        static Key of(Grant grant, String key, Topology topology) {
            String shard =
                    grant.keyShards().isEmpty() ? "" : BEFORE_SHARD + Integer.toString(grant.shardOfKey(key, topology));
            return new Key(grant.holder() + shard, key);
        }

        String holderName() {
            int end = holder.indexOf(BEFORE_SHARD);
            return end < 0 ? holder : holder.substring(0, end);
        }

        int shard(Topology topology) {
            int mark = holder.indexOf(BEFORE_SHARD);
            return mark < 0 ? topology.shardOf(key) : Integer.parseInt(holder.substring(mark + 1));
        }
    }

    /**
     * The first request with a key.
     *
     * @param result of its last call
     * @param start the result of its first call
     */
    public record First(String fingerprint, Promise<Object> result, Optional<Promise<Object>> start) {
        /** The chain's failure. If the last call did not run, that has the certainty of the first, once that is known. */
        Optional<Failure> failure() {
            return result.failure().flatMap(last -> {
                if (last.certainty() != Failure.Certainty.NOT_RUN) {
                    return Optional.of(last);
                }
                return start.filter(Promise::isSettled)
                        .map(first -> first.failure().map(Failure::certainty).orElse(Failure.Certainty.THREW))
                        .map(certainty ->
                                new Failure(certainty, last.type(), last.message(), last.origin(), last.details()));
            });
        }

        boolean hasEndedUnknown(String failureType) {
            return failure()
                    .filter(it -> it.type().equals(failureType) && it.certainty() == Failure.Certainty.UNKNOWN)
                    .isPresent();
        }
    }

    /** The key was used before, for another request. */
    static final class KeyReused extends RuntimeException {
        KeyReused(String key) {
            super("the key " + Values.quote(key) + " was used for a different request", null, false, false);
        }
    }

    @Override
    public Promise<Keyed> callVatUnlessKnown(Key key, String fingerprint, String vat, List<Packed> messages) {
        return unlessKnown(key, fingerprint, () -> {
            useKey(key);
            return call(key, fingerprint, NameRequests.findUnordered(vat, hosts), messages);
        });
    }

    @Override
    public Promise<Keyed> callUnlessKnown(Key key, String fingerprint, Remote target, List<Packed> messages) {
        hosts.after(target).lookedUpAgain();
        return unlessKnown(key, fingerprint, () -> call(key, fingerprint, target, messages));
    }

    Promise<Keyed> unlessKnown(Key key, String fingerprint, Supplier<Keyed> call) {
        AnsweredKeys.Answer answer = answered.find(key);
        if (answer != null && answer.isFor(digests(fingerprint))) {
            return Promise.of(resultsOf(answer));
        } else if (answer != null) {
            throw new KeyReused(key.key);
        }
        First first = firsts.get(key);
        if (first == null) {
            Refusal refusal = lost.refusalOfKey(key);
            return refusal == null ? Promise.of(call.get()) : Promise.failed(refusal);
        } else if (Collections.disjoint(digests(first.fingerprint), digests(fingerprint))) {
            throw new KeyReused(key.key);
        }
        return Promise.of(resultsOf(key, first));
    }

    @Override
    public Promise<Optional<Keyed>> findKey(Key key) {
        AnsweredKeys.Answer answer = answered.find(key);
        if (answer != null) {
            return Promise.of(Optional.of(resultsOf(answer)));
        }
        First first = firsts.get(key);
        if (first != null) {
            return Promise.of(first.result.isSettled() ? Optional.of(resultsOf(key, first)) : Optional.empty());
        }
        Refusal refusal = lost.refusalOfKey(key);
        return Promise.failed(refusal == null ? new Refusals.NoSuchKey() : refusal);
    }

    private Keyed resultsOf(AnsweredKeys.Answer answer) {
        NameHandle result = hosts.scope().settled(new Outcome.Data(answer.result()));
        return new Keyed(Optional.empty(), References.promise(result, Scalar.ANY), Optional.empty());
    }

    private Keyed resultsOf(Key key, First first) {
        Value grown = grown(first.result);
        return grown == null ? new Keyed(first.start, first.result, Optional.empty()) : withoutReferences(key, grown);
    }

    @Override
    public void lookedUpAgain() {}

    @Override
    public Promise<Keyed> refuseKey(Key key, String vat) {
        return Promise.failed(refusalOfVat(key, vat));
    }

    /** For a token that may not look the vat up. */
    Refusal refusalOfVat(Key key, String vat) {
        Refusal refusal = isKnown(key) ? new Refusals.NoLongerAllowed(vat) : lost.refusalOfKey(key);
        return refusal == null ? new Refusals.NotAllowed("this token may not look up " + vat) : refusal;
    }

    @Override
    public Promise<Boolean> mayHaveHad(Key key) {
        return Promise.of(!isNew(key));
    }

    boolean isNew(Key key) {
        return !isKnown(key) && lost.refusalOfKey(key) == null;
    }

    @Override
    public Promise<Boolean> keepsUnknown(Key key, String failureType) {
        First first = firsts.get(key);
        return Promise.of(first != null && first.hasEndedUnknown(failureType));
    }

    @Override
    public void keyAnswered(Key key) {
        beginLifetime(key, firsts.get(key));
    }

    /** Follows the end of a key's calls. */
    void beginLifetime(Key key, @Nullable First first) {
        byte[] plain = first == null
                ? null
                : KeySweep.plainBytes(hosts.scope().delivery().settled(hosts.nameOf(first.result)));
        if (first != null && plain != null) {
            firsts.remove(key);
            failuresShown.remove(key);
            answered.add(key, digests(first.fingerprint), plain);
            return;
        }
        if (first != null && !first.result().succeeded() && !failuresShown.containsKey(key)) {
            failuresShown.put(key, false);
        }
        hosts.after(hosts.keyLifetime()).forgetKey(key);
    }

    @Override
    public void noteFailureShown(Key key) {
        if (firsts.containsKey(key)) {
            failuresShown.put(key, true);
        }
    }

    @Override
    public void forgetKey(Key key) {
        First first = firsts.get(key);
        if (first != null && !first.result().isSettled()) {
            // Formats 1 and 2 set this timer when the request came.
            hosts.after(first.result()).keyAnswered(key);
        } else {
            if (first != null && !failuresShown.getOrDefault(key, true)) {
                var _ = hosts.after(List.of()).reportUnshown(key, first.result());
            }
            firsts.remove(key);
            failuresShown.remove(key);
        }
    }

    /**
     * Nobody holds this step's result, so its failure goes to the operator's list. A node can end between giving it to a caller and
     * saying so.
     */
    @Override
    public Promise<Void> reportUnshown(Key key, Promise<Object> result) {
        Failure failure = result.failure().orElseThrow();
        String origin = "%s (the POST of %s with the key %s, which has expired; its caller may have seen this)"
                .formatted(failure.origin(), key.holderName(), Values.quote(key.key));
        return Promise.failed(
                new Failure(failure.certainty(), failure.type(), failure.message(), origin, failure.details()));
    }

    private boolean isKnown(Key key) {
        return firsts.containsKey(key) || answered.find(key) != null;
    }

    private Keyed call(Key key, String fingerprint, Remote target, List<Packed> messages) {
        First first = start(key, fingerprint, target, messages);
        hosts.after(first.result).keyAnswered(key);
        return new Keyed(first.start, first.result, Optional.empty());
    }

    /** Tells the callees of the turn's later sends the key. It goes before their lookup, so that they travel as one chain. */
    void useKey(Key key) {
        if (hosts.scope().delivery().requester() != null) {
            hosts.scope().add(new Act.UseKey(key.key), 0);
        }
    }

    /** Sends a new key's calls. The caller must save a step that {@linkplain #beginLifetime follows} them. */
    First start(Key key, String fingerprint, Remote target, List<Packed> messages) {
        TurnScope scope = hosts.scope();
        NameHandle start = scope.call(
                References.exported(target, scope), messages.getFirst().unpack(scope));
        NameHandle last = start;
        for (Packed message : messages.subList(1, messages.size())) {
            last = scope.call(last, message.unpack(scope));
        }
        First first = new First(
                fingerprint, References.promise(last, Scalar.ANY), Optional.of(References.promise(start, Scalar.ANY)));
        firsts.put(key, first);
        return first;
    }

    /** A caller with no session is only shown the names of a result's references, so its node need not be given them. */
    private Keyed withoutReferences(Key key, Value result) {
        NameHandle kept = References.exported(shown.keepAtShards(key.holderName(), lotsOf(result)), hosts.scope());
        List<Long> names = Arrays.stream(result.references()).boxed().toList();
        return new Keyed(
                Optional.empty(),
                References.promise(kept, Scalar.ANY),
                Optional.of(new FrontDesk.Unheld(result.bytes(), names)));
    }

    /** A result's value, if the promises in it have settled to so much that it cannot be sent with them. */
    private @Nullable Value grown(Promise<Object> result) {
        TurnScope scope = hosts.scope();
        Delivery delivery = scope.delivery();
        return delivery.settled(References.exported(result, scope).name()) instanceof Outcome.Data(Value value)
                        && SettledValues.fillsFrame(value, delivery::settled)
                ? value
                : null;
    }

    /** A value's references, by the names that they are shown by, in lots that can each be sent. */
    private List<Map<String, Remote>> lotsOf(Value value) {
        TurnScope scope = hosts.scope();
        Map<String, Remote> light = new LinkedHashMap<>();
        List<Map<String, Remote>> lots = new ArrayList<>(List.of(light));
        for (long name : Arrays.stream(value.references()).distinct().toArray()) {
            Remote reference = References.promise(scope.handle(name), Scalar.ANY);
            if (Names.isPromise(name) && scope.delivery().settled(name) instanceof Outcome.Data) {
                lots.add(Map.of(Names.show(name), reference));
            } else if (Names.kind(name) != Names.Kind.RESOLVER) {
                light.put(Names.show(name), reference);
            }
        }
        return lots;
    }

    static List<String> digests(String fingerprint) {
        return List.of(fingerprint.split(" ", -1));
    }
}
