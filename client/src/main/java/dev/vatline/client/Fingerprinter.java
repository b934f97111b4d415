package dev.vatline.client;

import static dev.vatline.wire.session.Fingerprint.mix;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.values.ValueHash;
import dev.vatline.values.ValueHash.Way;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the fingerprint of a block of calls, once its handles have the kernel's names and its outside promises have settled. */
final class Fingerprinter {
    private static final long HOST = -1;
    private static final long OWN = -2;

    private final Map<Held, Integer> stepsByResult;
    private final LastingIdentities<Long> identities;
    private final Way way;

    /** If not, all objects count alike. */
    private final boolean tellsObjects;

    /** Null unless it takes the whole sum. Then these promises count as their outcomes, even if they are the program's own. */
    private final @Nullable Set<Held> awaited;

    private boolean hasSetOrMap;
    private boolean hasList;
    private boolean hasGivenObjects;
    private boolean hasAlikeItems;
    private boolean hasDates;
    private long sum;
    private long own;
    private int hostCalls;
    private int otherSteps;
    private boolean hasOwn;
    private boolean isExact = true;

    private Fingerprinter(
            Map<Held, Integer> stepsByResult,
            LastingIdentities<Long> identities,
            Way way,
            boolean tellsObjects,
            @Nullable Set<Held> awaited) {
        this.awaited = awaited;
        this.way = way;
        this.tellsObjects = tellsObjects;
        this.identities = identities;
        this.stepsByResult = stepsByResult;
    }

    static Fingerprint of(Draft draft, LastingIdentities<Long> identities, int version) {
        Fingerprinter usual = walk(draft, identities, Way.USUAL, true);
        long anyOrder = inAnyOrder(draft, identities);
        boolean keepsAnyOrder = version >= Versions.V7;
        boolean isExact = usual.isExact && (keepsAnyOrder || anyOrder == 0);
        Fingerprint print = usual.hasOwn
                ? new Fingerprint(usual.sum, usual.own, isExact)
                : Fingerprint.ofValues(usual.sum, usual.own, isExact);
        return print.with(new Fingerprint.Details(
                walk(draft, identities, Way.strict(null), false).sum,
                usual.hasGivenObjects,
                draft.orders == null ? 0 : walk(draft, identities, Way.strict(draft.orders), true).sum,
                usual.hasAlikeItems || usual.hasDates ? walk(draft, identities, Way.OF_FORMAT_2, true).sum : 0,
                usual.hasSetOrMap ? walk(draft, identities, Way.AS_WRITTEN, true).sum : 0,
                wholeOf(draft, identities),
                keepsAnyOrder ? anyOrder : 0));
    }

    /** Zero if no walk of a collection can have chosen an order in it. Lookups come before their calls anyway. */
    private static long inAnyOrder(Draft draft, LastingIdentities<Long> identities) {
        var any = new Fingerprinter(new HashMap<>(), identities, Way.IN_ANY_ORDER, true, null);
        draft.steps.stream().filter(Fingerprinter::counts).forEach(any::addAnywhere);
        return any.hasList || any.hostCalls > 1 || any.otherSteps > 1 ? (any.sum + any.own) | 1 : 0;
    }

    private static boolean isForHost(Draft.Call call) {
        return Names.isHost(call.target().claim.kernelName);
    }

    /** For comparing with a first request that a client of 0.5.0 sent before its promises had settled. */
    private static long wholeOf(Draft draft, LastingIdentities<Long> identities) {
        var whole = new Fingerprinter(
                        new HashMap<>(), identities, Way.strict(draft.orders), true, Set.copyOf(draft.awaitable()))
                .walk(draft);
        return whole.sum + whole.own;
    }

    private static Fingerprinter walk(Draft draft, LastingIdentities<Long> identities, Way way, boolean tellsObjects) {
        return new Fingerprinter(new HashMap<>(), identities, way, tellsObjects, null).walk(draft);
    }

    private Fingerprinter walk(Draft draft) {
        int index = 0;
        for (Draft.Step step : draft.steps) {
            if (counts(step)) {
                add(index++, step);
            }
        }
        add(mix(-1, 0), Objects.requireNonNull(draft.once).result());
        return this;
    }

    /** Only timing decides whether a stage completes inside the block. */
    private static boolean counts(Draft.Step step) {
        return !(step instanceof Draft.Resolve resolve && resolve.resolver().isOfStage);
    }

    /** A lookup's result counts as what was asked for. Others count alike, since which is used can follow from the order. */
    private void addAnywhere(Draft.Step step) {
        long before = sum;
        add(0, step);
        long hash = mix(0, sum - before);
        sum = before + hash;
        if (step instanceof Draft.Call call && isForHost(call)) {
            hostCalls++;
            stepsByResult.computeIfPresent(call.result(), (_, _) -> Long.hashCode(hash));
        } else {
            otherSteps++;
        }
    }

    private void add(int index, Draft.Step step) {
        if (step instanceof Draft.Call call) {
            add(mix(index, 0), call.target());
            add(mix(index, 1), new ValueHash(call.message(), isForHost(call), way.forMessage()), call.mentions());
            if (call.result() != null) {
                stepsByResult.put(call.result(), index);
            }
        } else if (step instanceof Draft.Resolve resolve) {
            add(mix(index, 2), resolve.resolver());
            switch (resolve.outcome()) {
                case Outcome.Data(Value value) ->
                    add(mix(index, 3), new ValueHash(value, false, way), resolve.mentions());
                case Outcome.Reference _ ->
                    add(mix(index, 4), resolve.mentions().getFirst());
                case Outcome.Failure failure ->
                    sum += Fingerprint.term(
                            mix(index, 5),
                            Fingerprint.hash((failure.type() + ": " + failure.message()).getBytes(UTF_8)));
            }
        }
    }

    private void add(long place, ValueHash hash, List<Held> references) {
        sum += Fingerprint.term(place, hash.hash());
        own += Fingerprint.term(place, hash.shape());
        hasSetOrMap |= hash.hasSetOrMap();
        hasList |= hash.hasUncountedList();
        hash.places().forEach(inner -> add(mix(place, inner.path()), inner, references));
    }

    private void add(long place, ValueHash.Place found, List<Held> references) {
        if (found.group().isEmpty()) {
            add(place, references.get(found.reference()));
            return;
        }
        var item = new Fingerprinter(stepsByResult, identities, way, tellsObjects, awaited);
        found.group().forEach(inner -> item.add(inner.path(), inner, references));
        if (awaited != null) {
            sum += Fingerprint.term(place, item.sum + item.own);
            return;
        }
        sum += Fingerprint.term(place, item.sum);
        isExact &= item.isExact;
        hasOwn |= item.hasOwn;
        hasGivenObjects |= item.hasGivenObjects;
        hasDates |= item.hasDates;
        hasList |= item.hasList;
        hasAlikeItems = true;
        own += item.own == 0 ? 0 : Fingerprint.term(place, item.own);
    }

    /** An object counts as the alias that it had at first, and a resolver as its own. No other process has those. */
    private long identityOfOwn(Held held) {
        if (held.own != null && Names.isPromise(held.name())) {
            OwnPromise.Identity identity = held.own.identityOf(held, identities);
            isExact &= identity.isExact();
            return identity.number();
        }
        // A true retry makes its resolvers anew.
        isExact &= held.own == null;
        ExportedObject.Target target = held.export == null ? null : held.export.target;
        return target == null ? held.name() : identities.of(target.object(), held.name());
    }

    private static boolean isUnpublished(Held held) {
        return held.export != null && held.export.lastingName == Names.NONE;
    }

    private static boolean isGiven(Held held) {
        return held.export == null && held.lookup == null;
    }

    private static boolean mayBeLane(Held held) {
        Lookup lookup = held.lookup;
        return lookup != null && lookup.mayBeLane();
    }

    /** Dates count only in the sums that must match the session's or an earlier client's, which cannot leave them out. */
    private @Nullable Outcome outcomeOf(Held held) {
        if (awaited != null || way.numbersAlikeItems() || !(held.outcome() instanceof Outcome.Data(Value value))) {
            return held.outcome();
        }
        Value undated = ValueHash.undated(value);
        hasDates |= undated.contentBytes() < value.contentBytes();
        return new Outcome.Data(undated);
    }

    private void add(long place, Held held) {
        Integer step = stepsByResult.get(held);
        Outcome outcome = outcomeOf(held);
        Lookup lookup = held.lookup;
        boolean isAwaited = awaited != null && Names.isPromise(held.name()) && awaited.contains(held);
        if (step != null) {
            sum += Fingerprint.term(place, OWN - 1 - step);
        } else if (Names.isHost(held.claim.kernelName)) {
            sum += Fingerprint.term(place, HOST);
        } else if (isAwaited && outcome instanceof Outcome.Reference && isUnpublished(held.inside.getFirst())) {
            // The session knows it only by its name.
            sum += Fingerprint.term(place, Fingerprint.identity(outcome));
        } else if (outcome instanceof Outcome.Data(Value value) && way.equals(Way.IN_ANY_ORDER)) {
            add(place, new ValueHash(value, false, way), held.inside);
        } else if (isUnpublished(held) || (held.own != null && !isAwaited)) {
            sum += Fingerprint.term(place, OWN);
            own += Fingerprint.term(place, identityOfOwn(held));
            hasOwn = true;
        } else if (outcome == null && !tellsObjects) {
            sum += Fingerprint.term(place, OWN);
        } else if (outcome instanceof Outcome.Data(Value value) && !tellsObjects) {
            sum += Fingerprint.term(place, Fingerprint.hash(value.bytes()));
        } else if (outcome == null && lookup != null && lookup.isLane()) {
            sum += Fingerprint.term(place, lookup.identityOfLane());
            // Another attempt may have had the lane from a vat, and so not have known its names.
            isExact = false;
        } else if (outcome == null) {
            isExact &= !mayBeLane(held) && (held.export == null || !held.export.wasCountedUnpublished(identities));
            hasGivenObjects |= isGiven(held);
            long name = Names.isPromise(held.name()) ? held.claim.kernelName : held.name();
            sum += Fingerprint.term(place, held.export == null ? name : held.export.lastingName);
        } else if (outcome instanceof Outcome.Reference) {
            add(place, held.inside.getFirst());
        } else {
            sum += Fingerprint.term(place, Fingerprint.identity(outcome));
            // The session, which may have to finish the whole sum, cannot read a shape.
            if (outcome instanceof Outcome.Data(Value value) && awaited == null) {
                var hash = new ValueHash(value, false);
                own += Fingerprint.term(place, hash.shape());
                isExact &= !hash.hasOtherSpellings();
            }
            hasGivenObjects |= held.inside.stream().anyMatch(Fingerprinter::isGiven);
            // Another process has other names for the promises in a value, and for its own objects.
            isExact &= outcome instanceof Outcome.Data
                    && held.inside.stream()
                            .noneMatch(
                                    inner -> inner.export != null || mayBeLane(inner) || Names.isPromise(inner.name()));
        }
    }
}
