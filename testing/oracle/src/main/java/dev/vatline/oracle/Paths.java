package dev.vatline.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way that a message is entitled to take, and when it would get to each stop: to the home of its target, on from
 * there as soon as each promise is resolved, and straight to the object if the sender had been told.
 */
final class Paths {
    /** Being at a machine, at a time. */
    record Stop(int machine, long millis) {}

    private final Facts facts;
    private final Map<String, Integer> machines;
    private final long delayMillis;
    private final Bursts bursts;
    private final Map<String, List<Stop>> byMessage = new HashMap<>();

    Paths(Facts facts, Map<String, Integer> machines, long delayMillis, Bursts bursts) {
        this.bursts = bursts;
        this.facts = facts;
        this.machines = machines;
        this.delayMillis = delayMillis;
    }

    Stop at(Step step) {
        return new Stop(machineOf(step.vat()), step.timeMillis());
    }

    Stop hop(Stop from, int machine) {
        return from.machine == machine
                ? from
                : new Stop(machine, bursts.departureMillis(from.machine, machine, from.millis) + delayMillis);
    }

    /** Starts where it was sent, and ends at its object. The message must lead to one. */
    List<Stop> of(String message) {
        List<Stop> stops = byMessage.get(message);
        if (stops == null) {
            Facts.At<Event.Sent> sent = facts.sent(message);
            Step step = facts.stepOf(sent);
            stops = toObject(shortened(sent.event().target(), step), at(step));
            byMessage.put(message, stops);
        }
        return stops;
    }

    List<Stop> toObject(Ref target, Stop start) {
        List<Stop> stops = new ArrayList<>(List.of(start));
        if (walk(target, stops) instanceof Result.Reference(Ref object)) {
            stops.add(hop(stops.getLast(), machineOf(facts.makers.get(object))));
        }
        return stops;
    }

    /** Where a promise's final value is first known, and when something that started out toward it would learn it. */
    Stop toValue(Ref promise, Stop start) {
        List<Stop> stops = new ArrayList<>(List.of(start));
        walk(promise, stops);
        return stops.getLast();
    }

    /** When a holder would hear a promise's final value, if it subscribed from where it is. */
    Stop heard(Ref promise, Stop holder) {
        return hop(toValue(promise, holder), holder.machine);
    }

    /** The first stop of anything that is sent on an object, or on a promise which has a resolution. */
    int homeOf(Ref promise) {
        Event.Sent call = facts.callsByResult.get(promise);
        return call == null
                ? machineOf(facts.makers.get(promise))
                : of(call.message()).get(1).machine;
    }

    private Result walk(Ref start, List<Stop> stops) {
        Result next = new Result.Reference(start);
        while (next instanceof Result.Reference(Ref promise) && promise.isPromise()) {
            Facts.Resolution resolution = Objects.requireNonNull(facts.resolutions.get(promise));
            Step resolver = facts.stepOf(resolution.at());
            Event.Sent call = facts.callsByResult.get(promise);
            if (call == null) {
                visit(hop(at(resolver), homeOf(promise)), stops);
            } else {
                List<Stop> ahead = of(call.message());
                ahead.subList(1, ahead.size() - 1).forEach(stop -> visit(stop, stops));
                visit(at(resolver), stops);
            }
            next = resolution.result() instanceof Result.Reference(Ref value)
                    ? new Result.Reference(shortened(value, resolver))
                    : resolution.result();
        }
        return next;
    }

    /** Goes to a stop, and waits there until its time. */
    private void visit(Stop stop, List<Stop> stops) {
        stops.add(new Stop(stop.machine, Math.max(stop.millis, hop(stops.getLast(), stop.machine).millis)));
    }

    /** The object, if a step shows that its vat has been told it. */
    static Ref shortened(Ref ref, Step step) {
        for (Event event : step.events()) {
            if (event instanceof Event.Told(Ref promise, Result.Reference(Ref object)) && promise.equals(ref)) {
                return object;
            }
        }
        return ref;
    }

    int machineOf(@Nullable String vat) {
        return Objects.requireNonNull(machines.get(vat), vat);
    }
}
