package dev.vatline.client;

import static dev.vatline.wire.session.Fingerprint.mix;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.values.ValueHash;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hashes the outcome of an {@link OwnPromise}, with all that it leads to. It gives {@link Names#NONE} if any of that is not known. */
final class OutcomeHasher {
    private static final int MOST_DEPTH = 16;

    private final LastingIdentities<Long> objects;
    private final Map<Held, Long> seen = new HashMap<>();
    private int depth;

    OutcomeHasher(LastingIdentities<Long> objects) {
        this.objects = objects;
    }

    /** @param way for a value that a vat wrote, every order counts, since nothing says which are its own */
    long of(@Nullable Outcome outcome, List<Held> inside, ValueHash.Way way) {
        if (outcome == null || depth == MOST_DEPTH) {
            return Names.NONE;
        }
        depth++;
        List<Long> names = inside.stream().map(this::of).toList();
        depth--;
        if (names.contains(Names.NONE)) {
            return Names.NONE;
        }
        return switch (outcome) {
            case Outcome.Data(Value value) -> {
                var hash = new ValueHash(value, false, way);
                yield mix(mix(hash.hash(), hash.shape()), sum(hash.places(), names));
            }
            case Outcome.Reference _ -> names.getFirst();
            case Outcome.Failure failure ->
                Fingerprint.hash((failure.type() + ": " + failure.message()).getBytes(UTF_8));
        };
    }

    private static long sum(List<ValueHash.Place> places, List<Long> names) {
        long sum = 0;
        for (ValueHash.Place place : places) {
            long inside = place.group().isEmpty() ? names.get(place.reference()) : sum(place.group(), names);
            sum += Fingerprint.term(place.path(), inside);
        }
        return sum;
    }

    private long of(Held held) {
        // A promise that leads back to itself is not known.
        Long known = seen.putIfAbsent(held, Names.NONE);
        if (known != null) {
            return known;
        }
        long hash = Names.isPromise(held.name()) ? ofPromise(held) : ofObject(held);
        seen.put(held, hash);
        return hash;
    }

    private long ofPromise(Held promise) {
        Outcome outcome = promise.outcome();
        // One that was released, or not kept, has failed only here. The vat sees its value.
        if (outcome instanceof Outcome.Failure) {
            return Names.NONE;
        }
        return promise.own == null
                ? of(outcome, promise.inside, ValueHash.Way.AS_WRITTEN)
                : promise.own.hash(promise, this);
    }

    private long ofObject(Held held) {
        if (held.export != null) {
            ExportedObject.Target target = held.export.target;
            return held.export.lastingName != Names.NONE || target == null
                    ? held.export.lastingName
                    : objects.of(target.object(), held.name());
        }
        Lookup lookup = held.lookup;
        if (lookup != null && lookup.isLane()) {
            return lookup.identityOfLane();
        }
        return Names.kind(held.name()) == Names.Kind.OBJECT ? held.name() : Names.NONE;
    }
}
