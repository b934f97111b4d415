package dev.vatline.runtime.vat;

import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.values.NameHandle;
import dev.vatline.values.NamesOnly;
import dev.vatline.values.References;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Gives a vat one reference for each lane, so that E-order covers all its calls there. The kernel finds a reference that the vat
 * holds by its label, so the program must not decide alone when that goes. A turn that calls one also saves a step that holds it
 * until the service has those calls, and one that passes it saves a step that holds it until the copy has arrived.
 */
final class TurnLanes {
    /** The method of those steps, which runs none of the program's code. */
    private static final String FLUSHED = "service.flushed";

    /** Its method, the flush's result and the lane. */
    private static final int FLUSH_STEP_ITEMS = 3;

    /** Goes to an own object behind a message that has a lane. Release 0.6.0 refuses it, which shows as well that it has arrived. */
    private static final Value PASSED = Values.message("service.passed", List.of(), NamesOnly.SCOPE);

    /**
     * Each of these messages costs a turn three of its acts. So the last one stands for all further targets, which share its inbox. One
     * of those may yet take its message late, so from cluster version 7 on, steps of {@link #PASSING} then send to each.
     */
    private static final int MOST_PASSED = 100;

    private static final String PASSING = "service.passing";

    /** The references of this step are the promise that it awaits, the lane, and the targets that are still to be sent to. */
    private static final Value PASSING_STEP = Values.message(PASSING, List.of(), NamesOnly.SCOPE);

    private static final int TARGETS_IN_A_STEP = 100;

    private static final Set<String> OWN_STEPS = Set.of(FLUSHED, PASSING);

    private final TurnScope scope;
    private final List<Act> acts;
    private Map<LaneName, NameHandle> given = Map.of();
    private Set<Long> asked = Set.of();
    private Set<Long> mended = Set.of();
    private int actsSearched;

    TurnLanes(TurnScope scope, List<Act> acts) {
        this.scope = scope;
        this.acts = acts;
    }

    NameHandle find(LaneName lane, boolean renews, Supplier<NameHandle> question) {
        Delivery delivery = scope.delivery();
        if (!delivery.keepsLabels() || lane.service() == null || lane.lane() == null) {
            return question.get();
        } else if (!renews && given.containsKey(lane)) {
            return given.get(lane);
        } else if (given.isEmpty()) {
            given = new HashMap<>();
            asked = new HashSet<>();
        }
        LabelId label = lane.label();
        long held = renews ? Names.NONE : delivery.labelled(label);
        boolean isHeld = held != Names.NONE && !LaneName.foundNothing(delivery.settled(held));
        Outcome.Failure broken = isHeld ? delivery.labelBreak(held) : null;
        if (broken != null && !isMended(held)) {
            // The reference itself would be held anew by each call or field that got it, and so could never be let go.
            return scope.broken(broken);
        }
        NameHandle reference = isHeld ? scope.handle(held) : question.get();
        if (!isHeld || !Names.isPromise(held)) {
            // An object may have been found by its kin.
            scope.add(new Act.Label(reference.name(), label), 0);
            asked.add(reference.name());
        }
        given.put(lane, reference);
        return reference;
    }

    /** Whether this turn has called {@code renew} on it. No budget stops this, so it looks at each act only once. */
    private boolean isMended(long lane) {
        if (actsSearched == 0) {
            mended = new HashSet<>();
        }
        for (; actsSearched < acts.size(); actsSearched++) {
            if (acts.get(actsSearched) instanceof Act.Renew(long name)) {
                mended.add(name);
                if (scope.delivery().settled(name) instanceof Outcome.Reference(long object)) {
                    mended.add(object);
                }
            }
        }
        return mended.contains(lane);
    }

    /** Adds the last of a turn's sends. A service's own labels are those of its receipts. */
    void finish(Outcome outcome) {
        Delivery delivery = scope.delivery();
        if ((!asked.isEmpty() || delivery.mayHaveLabels())
                && !Names.isHost(delivery.object())
                && !delivery.program().equals(Surroundings.SERVICE)) {
            List<Act> own = List.copyOf(acts);
            flush(own);
            holdPassed(own, outcome);
        }
    }

    private boolean isLane(long reference) {
        return !Names.isHost(reference)
                && (asked.contains(reference) || scope.delivery().isLabelled(reference));
    }

    private void flush(List<Act> own) {
        Set<Long> called = new HashSet<>();
        for (Act act : own) {
            if (act instanceof Act.Send(long lane, Value _, long _) && isLane(lane) && called.add(lane)) {
                long answer = trail(
                        lane,
                        Values.message(LaneName.FLUSH, List.of(scope.delivery().vatName()), scope));
                scope.await(Values.message(FLUSHED, List.of(untyped(answer), untyped(lane)), scope), answer);
            }
        }
    }

    /**
     * A message is no holder. If a lane's entry went while its only copy was on the way to another of the vat's objects, the next
     * request would give a promise whose calls have no order with those on the copy.
     */
    private void holdPassed(List<Act> own, Outcome outcome) {
        SequencedMap<Long, Set<Long>> byOwnTarget = new LinkedHashMap<>();
        Set<Long> resolved = lanesIn(outcome.references());
        Set<Long> made = new HashSet<>();
        for (Act act : own) {
            if (act instanceof Act.MakeObject(long object)) {
                made.add(object);
            } else if (act instanceof Act.Resolve resolve) {
                resolved.addAll(lanesIn(resolve.outcome().references()));
            } else if (act instanceof Act.Send(long target, Value message, long _) && message.references().length > 0) {
                Set<Long> lanes = lanesIn(message.references());
                if (!lanes.isEmpty() && isOwn(target, made)) {
                    byOwnTarget
                            .computeIfAbsent(target, _ -> new LinkedHashSet<>())
                            .addAll(lanes);
                } else if (Names.isPromise(target)) {
                    resolved.addAll(lanes);
                }
            }
        }
        holdUntilDelivered(byOwnTarget);
        // Nothing says who gets a result. Each promise here adds a hop, so the second settles after a result in this
        // kernel.
        resolved.forEach(lane -> holdUntil(promiseFor(promiseFor(lane)), lane));
    }

    private void holdUntilDelivered(SequencedMap<Long, Set<Long>> lanesByTarget) {
        Map<Long, List<Long>> restByLane = new LinkedHashMap<>();
        int sent = 0;
        for (Map.Entry<Long, Set<Long>> each : lanesByTarget.entrySet()) {
            if (++sent < MOST_PASSED) {
                long delivered = trail(each.getKey(), PASSED);
                each.getValue().forEach(lane -> holdUntil(delivered, lane));
            } else {
                each.getValue()
                        .forEach(lane -> restByLane
                                .computeIfAbsent(lane, _ -> new ArrayList<>())
                                .add(each.getKey()));
            }
        }
        if (restByLane.isEmpty()) {
            return;
        }
        long delivered = trail(lanesByTarget.lastEntry().getKey(), PASSED);
        restByLane.forEach((lane, targets) -> {
            if (scope.delivery().hasSweptKin()) {
                targets.stream()
                        .gather(Gatherers.windowFixed(TARGETS_IN_A_STEP))
                        .forEach(some -> {
                            Act.Await step = passing(scope.delivery(), delivered, lane, some);
                            scope.add(step, step.message().sizeBytes());
                        });
            } else {
                holdUntil(delivered, lane);
            }
        });
    }

    private static Act.Await passing(Delivery delivery, long promise, long lane, List<Long> targets) {
        long[] awaited = {promise};
        long[] names = LongStream.concat(
                        LongStream.of(promise, lane), targets.stream().mapToLong(Long::longValue))
                .toArray();
        Value step = Step.withoutResult(PASSING_STEP.withReferences(names));
        return new Act.Await(
                delivery.freshStep(awaited, Act.Await.NEVER), delivery.object(), step, awaited, 1, Act.Await.NEVER);
    }

    private static Turn sendBehindPasses(Delivery delivery) {
        long[] names = delivery.message().references();
        List<Act> acts = new ArrayList<>();
        for (int i = 2; i < names.length; i++) {
            long delivered = delivery.fresh(Names.Kind.PROMISE);
            acts.add(new Act.Send(names[i], PASSED, delivered));
            acts.add(passing(delivery, delivered, names[1], List.of()));
        }
        return new Turn(acts, Outcome.Data.NOTHING);
    }

    private boolean isOwn(long target, Set<Long> made) {
        long object =
                Names.isPromise(target) && scope.delivery().settled(target) instanceof Outcome.Reference(long value)
                        ? value
                        : target;
        return Names.kind(object) == Names.Kind.OBJECT
                && !Names.isHost(object)
                && (made.contains(object) || scope.delivery().isInVat(object));
    }

    /** A settled promise travels with its value, so those are searched too. */
    private Set<Long> lanesIn(long[] references) {
        Set<Long> lanes = new LinkedHashSet<>();
        Set<Long> seen = new HashSet<>();
        for (Deque<long[]> pending = new ArrayDeque<>(List.of(references)); !pending.isEmpty(); ) {
            for (long name : pending.remove()) {
                if (isLane(name)) {
                    lanes.add(name);
                } else if (Names.isPromise(name)
                        && seen.add(name)
                        && scope.delivery().settled(name) instanceof Outcome.Data data) {
                    pending.add(data.references());
                }
            }
        }
        return lanes;
    }

    /** Sends a message behind all of the turn's others to a target, and returns its result. */
    private long trail(long target, Value message) {
        scope.add(new Act.Trail(target), 0);
        return scope.call(scope.handle(target), message).name();
    }

    private long promiseFor(long reference) {
        return scope.settled(new Outcome.Reference(reference)).name();
    }

    /** The step's third argument says that it has no flush. Release 0.6.0 can run it too. */
    private void holdUntil(long promise, long lane) {
        scope.await(Values.message(FLUSHED, List.of(untyped(promise), untyped(lane), true), scope), promise);
    }

    private Remote untyped(long name) {
        return References.proxy(scope.handle(name), Remote.class);
    }

    /** Whether a delivery is one of those that this class makes, and so runs none of the program's code. */
    static boolean owns(Delivery delivery) {
        return delivery.isContinuation()
                ? delivery.message().references().length >= 2 && OWN_STEPS.contains(Values.methodOf(delivery.message()))
                : !delivery.isIdle()
                        && delivery.message().sizeBytes() == PASSED.sizeBytes()
                        && PASSED.equals(delivery.message());
    }

    /** After a flush it notes whether the lane is broken. Looking at a failure keeps it from the operator's list. */
    static Turn run(Delivery delivery) {
        if (!delivery.isContinuation()) {
            return new Turn(List.of(), Outcome.Data.NOTHING);
        }
        Outcome outcome = delivery.outcome(delivery.message().references()[0]);
        if (Values.methodOf(delivery.message()).equals(PASSING)) {
            return sendBehindPasses(delivery);
        }
        long lane = delivery.message().references()[1];
        Outcome.Failure broken = LaneName.breakShownBy(outcome, delivery.settled(lane));
        boolean isKnown = ValueReader.listSize(delivery.message()) == FLUSH_STEP_ITEMS
                && (broken != null || outcome instanceof Outcome.Data);
        return new Turn(isKnown ? List.of(new Act.NoteBreak(lane, broken)) : List.of(), Outcome.Data.NOTHING);
    }
}
