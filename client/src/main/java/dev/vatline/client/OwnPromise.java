package dev.vatline.client;

import static dev.vatline.wire.session.Fingerprint.mix;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.values.Orders;
import dev.vatline.values.ValueHash;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a promise that the program made counts as in a fingerprint: its outcome, if the program has decided that, and otherwise
 * a number that no other process has. The promise and its resolver share it. The loop owns it.
 */
final class OwnPromise {
    /** Fixed by the first fingerprint, so that one process's attempts agree. The promises of one stage share it. */
    private final AtomicLong identity;

    /** The first answer since the promise or its resolver was used. It is null until that use. */
    Answers.@Nullable Next firstAnswer;

    private boolean isResolverUsed;
    private @Nullable Outcome decision;
    private @Nullable Orders orders;
    private List<Long> references = List.of();

    OwnPromise(AtomicLong identity) {
        this.identity = identity;
    }

    /** Notes what a draft does with the program's own promises and resolvers. */
    static void noteDecisions(Draft draft) {
        for (Draft.Step step : draft.steps) {
            for (Held held : step.mentions()) {
                if (held.own != null && !Names.isPromise(held.name())) {
                    held.own.isResolverUsed = true;
                }
            }
            // A stage that completes in a keyed block is decided again after it.
            if (step instanceof Draft.Resolve(Held resolver, Outcome outcome, List<Held> mentions)
                    && resolver.own != null
                    && !(resolver.isOfStage && resolver.own.isResolverUsed)) {
                resolver.own.decide(outcome, mentions);
                resolver.own.orders = draft.orders;
            }
        }
    }

    /** If the resolver was passed on or used before, only the kernel knows which decision counts. */
    private void decide(Outcome outcome, List<Held> mentions) {
        decision = isResolverUsed ? null : outcome;
        references = lastingNames(mentions);
        isResolverUsed = true;
    }

    /** Whether the program has decided it once, and nobody else has its resolver. */
    boolean isDecidedOnlyHere() {
        return decision != null;
    }

    /** Whether the program decided it with a set or a map that has an order of its own, which a true retry may not repeat. */
    boolean hasOrder() {
        return orders != null && decision instanceof Outcome.Data(Value value) && orders.in(value.bytes()) != null;
    }

    long identityOf(Held promise) {
        if (identity.get() == Names.NONE) {
            Outcome settled = promise.outcome();
            Outcome outcome = settled == null || (hasOrder() && settled instanceof Outcome.Data) ? decision : settled;
            List<Long> names = settled == null ? references : lastingNames(promise.inside);
            identity.set(outcome == null || names.contains(Names.NONE) ? promise.name() : hash(outcome, names));
        }
        return identity.get();
    }

    /** {@link Names#NONE} stands for each that another process would know by another name. */
    private static List<Long> lastingNames(List<Held> handles) {
        return handles.isEmpty()
                ? List.of()
                : handles.stream().map(OwnPromise::lastingName).toList();
    }

    private static long lastingName(Held held) {
        if (held.export != null) {
            return held.export.lastingName;
        }
        return Names.kind(held.name()) == Names.Kind.OBJECT ? held.name() : Names.NONE;
    }

    private long hash(Outcome outcome, List<Long> names) {
        return switch (outcome) {
            case Outcome.Data(Value value) -> {
                var hash = new ValueHash(value, false, ValueHash.Way.strict(orders));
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
}
