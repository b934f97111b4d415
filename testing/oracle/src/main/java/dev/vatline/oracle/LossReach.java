package dev.vatline.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which references the loss of some kernels can affect, for which vats, and from when. All else is judged as if nothing
 * were lost.
 *
 * <p>An object or a promise is affected for everybody if a lost vat made it, if its resolver may have reached one, or if it waits for something
 * affected. Any other reference is affected only for a vat that has been sent it by way of a lost vat or of an affected
 * promise, since its calls may then have to follow lost ones.
 *
 * <p>A vat that has {@linkplain Event.Escaped moved away} counts as lost only for what it made, decided or held until then.
 * Until the last repair, others may still look for the vat where it was. So the objects that it makes until then are affected,
 * and calls to them may be relayed.
 */
final class LossReach {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long ALWAYS = Long.MIN_VALUE;

    private record Holding(String vat, Ref ref) {}

    /** When a step's acts reached its kernel. A step with no true time, such as a client's, may have been at any time. */
    private record Span(long earliest, long latest) {}

    private final Facts facts;
    private final Event.MayBeLost loss;
    private final List<Span> spans = new ArrayList<>();
    private final Map<Ref, List<Facts.Resolution>> resolutions = new HashMap<>();
    private final Set<Ref> affectedForAll = new HashSet<>();
    private final Map<Holding, Long> affectedFrom = new HashMap<>();
    private final long repairedMillis;
    private boolean hasGrown = true;

    /** @param rivals every use of a resolver, since it may not show which of them won */
    LossReach(Facts facts, Event.MayBeLost loss, List<Facts.At<Event.Resolved>> rivals) {
        this.facts = facts;
        this.loss = loss;
        repairedMillis = facts.history.stream()
                .flatMap(step -> step.events().stream())
                .mapToLong(event ->
                        event instanceof Event.Repaired span && span.untilMillis() == NEVER ? span.fromMillis() : NEVER)
                .min()
                .orElse(NEVER);
        facts.history.forEach(step -> spans.add(spanOf(step)));
        facts.resolutions.forEach(this::add);
        rivals.forEach(
                at -> add(at.event().promise(), new Facts.Resolution(at.event().result(), at)));
        Map<Ref, Long> madeMillis = new HashMap<>();
        for (int step = 0; step < spans.size(); step++) {
            for (Event event : facts.history.get(step).events()) {
                if (event instanceof Event.Created(Ref ref)) {
                    madeMillis.put(ref, spans.get(step).earliest);
                    boolean mayBeMislaid = ref.isObject() && !isAfterRepairs(step);
                    affectForAll(ref, isExposed(vatOf(step), mayBeMislaid ? ALWAYS : spans.get(step).earliest));
                }
            }
        }
        facts.brokenPromises.forEach(promise -> affectForAll(promise, true));
        while (hasGrown) {
            hasGrown = false;
            resolutions.forEach((promise, all) -> all.forEach(resolution -> resolve(promise, resolution)));
            facts.sends.values().forEach(this::send);
            facts.makers.forEach((ref, maker) -> hold(maker, ref, madeMillis.getOrDefault(ref, ALWAYS)));
        }
    }

    /** Whether the reference, or anything on the way to its value, is affected for the vat that took a step. */
    boolean affects(int step, Ref ref) {
        Facts.Chain chain = facts.follow(ref);
        Ref object = chain.object();
        return (object != null && isHeldAffected(step, object))
                || chain.promises().stream().anyMatch(promise -> isHeldAffected(step, promise));
    }

    /** Whether the loss accounts for a step seeing this failure of a promise. */
    boolean explains(int step, Ref promise, Result.Failure failure) {
        long trueMillis = spans.get(step).earliest;
        long millis = trueMillis == ALWAYS ? facts.history.get(step).timeMillis() : trueMillis;
        return millis >= loss.fromMillis()
                && loss.causes().stream().anyMatch(failure.cause()::contains)
                && affects(step, promise);
    }

    private boolean isHeldAffected(int step, Ref ref) {
        long from = from(vatOf(step), ref);
        return from != NEVER && from <= spans.get(step).latest;
    }

    private void resolve(Ref promise, Facts.Resolution resolution) {
        int step = resolution.at().step();
        affectForAll(
                promise,
                isExposed(vatOf(step), spans.get(step).earliest)
                        || (resolution.result() instanceof Result.Reference(Ref next) && affects(step, next)));
        if (affectedForAll.contains(promise)) {
            loseResolversIn(promise);
        }
    }

    /** A call's references count from when it is sent, since its kernel may take them in though its turn is undone. */
    private void send(Facts.At<Event.Sent> at) {
        Event.Sent sent = at.event();
        Ref object = facts.follow(sent.target()).object();
        String receiver = facts.makers.get(object);
        if (affects(at.step(), sent.target())) {
            sent.arguments().forEach(this::loseResolversIn);
        }
        // The way to an object that has moved may still lead through the kernel that it left.
        boolean mayBeRelayed = affectedForAll.contains(object)
                && !(receiver != null
                        && isAfterRepairs(at.step())
                        && !isExposed(receiver, spans.get(at.step()).earliest));
        if (receiver != null) {
            for (Ref argument : sent.arguments()) {
                pass(at.step(), receiver, argument, ALWAYS);
                hold(receiver, argument, mayBeRelayed ? ALWAYS : spans.get(at.step()).earliest);
                if (sent.target().isPromise() && affects(at.step(), sent.target())) {
                    carry(receiver, argument, spans.get(at.step()).earliest);
                }
            }
        }
        if (sent.result() != null) {
            boolean hasArrived = sent.target().isObject() && facts.deliveries.containsKey(sent.message());
            affectForAll(sent.result(), mayBeRelayed || (!hasArrived && affects(at.step(), sent.target())));
            hold(vatOf(at.step()), sent.result(), spans.get(at.step()).earliest);
        }
    }

    /** A promise that has settled takes along its giver's own references to what is in its value. */
    private void pass(int step, String receiver, Ref ref, long notBefore) {
        for (Ref each : reachedFrom(ref)) {
            if (isHeldAffected(step, each)) {
                long millis = Math.max(from(vatOf(step), each), spans.get(step).earliest);
                affect(receiver, each, Math.max(millis, notBefore));
            }
        }
    }

    /** A vat that holds a promise is given its value, whether or not it looks. */
    private void hold(String vat, Ref ref, long sinceMillis) {
        if (isExposed(vat, sinceMillis)) {
            loseResolversIn(ref);
            reachedFrom(ref).forEach(each -> affect(vat, each, ALWAYS));
        }
        for (Ref promise : reachedFrom(ref)) {
            for (Facts.Resolution resolution : resolutions.getOrDefault(promise, List.of())) {
                int step = resolution.at().step();
                resolution.result().refs().forEach(inner -> pass(step, vat, inner, sinceMillis));
                long millis = Math.max(from(vat, promise), Math.max(sinceMillis, spans.get(step).earliest));
                if (resolution.result() instanceof Result.Reference(Ref next)) {
                    affect(vat, next, millis);
                } else {
                    resolution.result().refs().forEach(inner -> carry(vat, inner, millis));
                }
            }
        }
    }

    /** A kernel on the way may be the one that subscribes to a promise for its recipient. */
    private void carry(String vat, Ref ref, long millis) {
        reachedFrom(ref).stream().filter(Ref::isPromise).forEach(promise -> affect(vat, promise, millis));
    }

    /** Nobody can tell whether a lost kernel used its copy of a resolver, so the promise breaks. */
    private void loseResolversIn(Ref ref) {
        for (Ref each : reachedFrom(ref)) {
            Ref promise = facts.promisesByResolver.get(each);
            if (promise != null) {
                affectForAll(promise, true);
            }
        }
    }

    private Set<Ref> reachedFrom(Ref start) {
        Set<Ref> reached = new LinkedHashSet<>();
        for (Deque<Ref> next = new ArrayDeque<>(List.of(start)); !next.isEmpty(); ) {
            Ref ref = next.remove();
            if (reached.add(ref)) {
                resolutions
                        .getOrDefault(ref, List.of())
                        .forEach(each -> next.addAll(each.result().refs()));
            }
        }
        return reached;
    }

    private long from(String vat, Ref ref) {
        return isExposed(vat, NEVER) || affectedForAll.contains(ref) || isNeverResolved(ref)
                ? ALWAYS
                : affectedFrom.getOrDefault(new Holding(vat, ref), NEVER);
    }

    /** Whether the vat may have been in a lost kernel at this time, or later. */
    private boolean isExposed(String vat, long millis) {
        return loss.vats().contains(vat) && millis <= facts.escapes.getOrDefault(vat, NEVER);
    }

    /** Whether a survivor took this step once no way led through a lost kernel any more. */
    private boolean isAfterRepairs(int step) {
        long millis = spans.get(step).earliest;
        return millis > repairedMillis && !isExposed(vatOf(step), millis);
    }

    /** A history does not show where such a promise's resolver went. */
    private boolean isNeverResolved(Ref ref) {
        return ref.isPromise() && !resolutions.containsKey(ref) && !facts.callsByResult.containsKey(ref);
    }

    private void affect(String vat, Ref ref, long millis) {
        if (millis < from(vat, ref)) {
            affectedFrom.put(new Holding(vat, ref), millis);
            hasGrown = true;
        }
    }

    private void affectForAll(Ref ref, boolean isAffected) {
        hasGrown |= isAffected && affectedForAll.add(ref);
    }

    private void add(Ref promise, Facts.Resolution resolution) {
        resolutions.computeIfAbsent(promise, _ -> new ArrayList<>()).add(resolution);
    }

    private String vatOf(int step) {
        return facts.history.get(step).vat();
    }

    private static Span spanOf(Step step) {
        for (Event event : step.events()) {
            if (event instanceof Event.Timed(long trueMillis, long _)) {
                return new Span(trueMillis, trueMillis);
            }
        }
        return new Span(ALWAYS, NEVER);
    }
}
