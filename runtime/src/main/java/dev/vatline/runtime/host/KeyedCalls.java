package dev.vatline.runtime.host;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One host's part of the idempotency keys that belong to no session: those that hash to it. */
public record KeyedCalls(Table<Key, First> firsts, TurnScope scope) {
    public static final int KEY_CHARS = 255;

    /** Each holder of tokens has its own keys. */
    public record Key(String holder, String key) {}

    /**
     * The first request with a key.
     *
     * @param result of its last call
     * @param start the result of its first call
     */
    public record First(String fingerprint, Promise<Object> result, Optional<Promise<Object>> start) {
        /** If the last call did not run, the chain has the certainty of its first. */
        boolean hasEndedUnknown(String failureType) {
            return result.failure()
                    .filter(last -> last.type().equals(failureType))
                    .flatMap(last -> last.certainty() == Failure.Certainty.NOT_RUN
                            ? start.flatMap(Promise::failure)
                            : Optional.of(last))
                    .filter(failure -> failure.certainty() == Failure.Certainty.UNKNOWN)
                    .isPresent();
        }
    }

    /** The key was used before, for another request. */
    static final class KeyReused extends RuntimeException {
        KeyReused(String key) {
            super("the key " + Values.quote(key) + " was used for a different request", null, false, false);
        }
    }

    FrontDesk.Keyed call(Key key, String fingerprint, Remote target, List<Packed> messages) {
        First first = firsts.get(key);
        if (first == null) {
            NameHandle start = scope.call(
                    References.exported(target, scope), messages.getFirst().unpack(scope));
            NameHandle last = start;
            for (Packed message : messages.subList(1, messages.size())) {
                last = scope.call(last, message.unpack(scope));
            }
            first = new First(
                    fingerprint,
                    References.promise(last, Object.class),
                    Optional.of(References.promise(start, Object.class)));
            firsts.put(key, first);
        } else if (Collections.disjoint(digests(first.fingerprint), digests(fingerprint))) {
            throw new KeyReused(key.key);
        }
        return new FrontDesk.Keyed(first.start, first.result, Optional.empty());
    }

    /** A result's value, if the promises in it have settled to so much that it cannot be sent with them. */
    @Nullable
    Value grown(Promise<Object> result) {
        Delivery delivery = scope.delivery();
        return delivery.settled(References.exported(result, scope).name()) instanceof Outcome.Data(Value value)
                        && SettledValues.fillsFrame(value, delivery::settled)
                ? value
                : null;
    }

    /** A value's references, by the names that they are shown by, in lots that can each be sent. */
    List<Map<String, Remote>> lotsOf(Value value) {
        Map<String, Remote> light = new LinkedHashMap<>();
        List<Map<String, Remote>> lots = new ArrayList<>(List.of(light));
        for (long name : Arrays.stream(value.references()).distinct().toArray()) {
            Remote reference = References.promise(scope.handle(name), Object.class);
            if (Names.isPromise(name) && scope.delivery().settled(name) instanceof Outcome.Data) {
                lots.add(Map.of(Names.show(name), reference));
            } else if (Names.kind(name) != Names.Kind.RESOLVER) {
                light.put(Names.show(name), reference);
            }
        }
        return lots;
    }

    /** A failure as the operator sees it. A node can end between giving it to a caller and saying so. */
    static Failure unshown(Key key, Failure failure) {
        String origin = "%s (the POST of %s with the key %s, which has expired; its caller may have seen this)"
                .formatted(failure.origin(), key.holder, Values.quote(key.key));
        return new Failure(failure.certainty(), failure.type(), failure.message(), origin, failure.details());
    }

    private static List<String> digests(String fingerprint) {
        return List.of(fingerprint.split(" ", -1));
    }
}
