package dev.vatline.runtime.vat;

import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Gives a vat one reference for each lane, so that E-order covers all its calls there. The kernel finds a reference that the vat
 * holds by its label. A turn that calls one also saves a step that holds it until the service has those calls.
 */
final class TurnLanes {
    /** The method of that step, which runs none of the program's code. */
    private static final String FLUSHED = "service.flushed";

    private final TurnScope scope;
    private final List<Act> acts;
    private Map<LaneName, NameHandle> given = Map.of();
    private Set<Long> asked = Set.of();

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

    /** Whether this turn has called {@code renew} on it. */
    private boolean isMended(long lane) {
        return acts.stream()
                .anyMatch(act -> act instanceof Act.Renew(long name)
                        && (name == lane
                                || new Outcome.Reference(lane)
                                        .equals(scope.delivery().settled(name))));
    }

    /** Adds the last of a turn's sends. A service's own labels are those of its receipts. */
    void flush() {
        Set<Long> called = Set.of();
        for (Act act : acts) {
            if (act instanceof Act.Send(long target, Value _, long _)
                    && !Names.isHost(target)
                    && (asked.contains(target) || scope.delivery().isLabelled(target))
                    && !scope.delivery().program().equals(Surroundings.SERVICE)) {
                called = called.isEmpty() ? new LinkedHashSet<>() : called;
                called.add(target);
            }
        }
        called.forEach(this::holdUntilFlushed);
    }

    private void holdUntilFlushed(long lane) {
        scope.add(new Act.Trail(lane), 0);
        long answer = scope.call(
                        scope.handle(lane),
                        Values.message(LaneName.FLUSH, List.of(scope.delivery().vatName()), scope))
                .name();
        scope.await(Values.message(FLUSHED, List.of(untyped(answer), untyped(lane)), scope), answer);
    }

    private Remote untyped(long name) {
        return References.proxy(scope.handle(name), Remote.class);
    }

    static boolean isFlushed(Delivery delivery) {
        return delivery.isContinuation()
                && delivery.message().references().length == 2
                && Values.methodOf(delivery.message()).equals(FLUSHED);
    }

    /** Notes whether the lane is broken. Looking at the flush's failure keeps it from the operator's list. */
    static Turn letGo(Delivery flushed) {
        long answer = flushed.message().references()[0];
        long lane = flushed.message().references()[1];
        Outcome.Failure broken = LaneName.breakShownBy(flushed.outcome(answer), flushed.settled(lane));
        boolean isNews = (broken == null) != (flushed.labelBreak(lane) == null);
        return new Turn(isNews ? List.of(new Act.NoteBreak(lane, broken)) : List.of(), Outcome.Data.NOTHING);
    }
}
