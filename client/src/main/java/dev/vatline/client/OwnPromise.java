package dev.vatline.client;

import dev.vatline.base.Names;
import dev.vatline.values.Orders;
import dev.vatline.values.ValueHash.Way;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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
    private List<Held> references = List.of();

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
        references = decision == null ? List.of() : mentions;
        isResolverUsed = true;
    }

    /** Whether the program has decided it once, and nobody else has its resolver. */
    boolean isDecidedOnlyHere() {
        return decision != null;
    }

    /** Whether the program decided it with a set or a map that has an order of its own, which a true retry may not repeat. */
    private boolean hasOrder() {
        return orders != null && decision instanceof Outcome.Data(Value value) && orders.in(value.bytes()) != null;
    }

    /** The answers of the directory that its decision leads to. They settle unaided, so a request can wait for them. */
    Stream<Held> lookups() {
        Set<Held> found = new LinkedHashSet<>();
        var remaining = new ArrayDeque<>(references);
        for (Held held = remaining.poll(); held != null; held = remaining.poll()) {
            if (found.add(held) && held.own != null) {
                remaining.addAll(held.own.references);
            }
        }
        return found.stream().filter(held -> held.lookup != null);
    }

    /** @param isExact false if a true retry's promise could count as another number */
    record Identity(long number, boolean isExact) {}

    Identity identityOf(Held promise, LastingIdentities<Long> objects) {
        long present = hash(promise, new OutcomeHasher(objects));
        identity.compareAndSet(Names.NONE, present == Names.NONE ? promise.name() : present);
        boolean isUndecided = decision == null && promise.outcome() == null;
        boolean isPlain = present == identity.get()
                && !hasOrder()
                && decision != null
                && !(decision instanceof Outcome.Failure)
                && references.stream().allMatch(OwnPromise::isSameEachTime);
        return new Identity(identity.get(), isUndecided || isPlain);
    }

    private static boolean isSameEachTime(Held held) {
        Lookup lookup = held.lookup;
        return held.export != null || (lookup != null && !lookup.mayBeLane());
    }

    long hash(Held promise, OutcomeHasher hasher) {
        Outcome settled = promise.outcome();
        if (settled == null || (settled instanceof Outcome.Data && decision instanceof Outcome.Reference)) {
            return hasher.of(decision, references, Way.strict(orders));
        }
        Outcome outcome = hasOrder() && settled instanceof Outcome.Data ? decision : settled;
        return hasher.of(outcome, promise.inside, decision == null ? Way.AS_WRITTEN : Way.strict(orders));
    }
}
