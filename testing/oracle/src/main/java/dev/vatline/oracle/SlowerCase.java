package dev.vatline.oracle;

import dev.vatline.oracle.Paths.Stop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The one case in which a call may be later than its path and its predecessors. A holder got a copy of a promise that
 * follows someone else's calls, and the answer to its own watch does not cover that copy. Its direct calls may then be as
 * late as without shortening, and no later, until one message has had time to go along the old path after it was told.
 */
final class SlowerCase {
    private record Holding(String vat, Ref object) {}

    /**
     * A copy in a value that nobody looks at comes at a time that the history only bounds.
     *
     * @param overMillis after this it can hold nothing up, whatever step is asked about
     */
    private record Copy(Ref promise, long earliestMillis, Stop latest, List<Grip> givers, Stop told, long overMillis) {}

    private final Facts facts;
    private final Paths paths;
    private final Map<Holding, List<Copy>> copies = new HashMap<>();

    SlowerCase(Facts facts, Paths paths) {
        this.facts = facts;
        this.paths = paths;
        facts.deliveries.values().forEach(this::addCall);
    }

    void addCopy(String vat, Ref promise, long earliestMillis, Stop latest, List<Grip> givers) {
        Ref object = facts.follow(promise).object();
        if (object != null) {
            Stop told = paths.heard(promise, latest);
            copies.computeIfAbsent(new Holding(vat, object), _ -> new ArrayList<>())
                    .add(new Copy(promise, earliestMillis, latest, givers, told, closedMillis(promise, told)));
        }
    }

    /** Just before a call, its receiver is told of the promises that it came through, as by settled copies of them. */
    private void addCall(Facts.At<Event.Delivered> call) {
        Step step = facts.stepOf(call);
        for (Ref promise : facts.follow(
                        facts.sent(call.event().message()).event().target())
                .promises()) {
            addCopy(step.vat(), promise, step.timeMillis(), paths.at(step), List.of());
        }
    }

    /** Whether the copies that a vat had at some step may hold up, until a time, what follows that step. */
    boolean lastsUntil(long millis, Step step, Ref object) {
        List<Copy> held = copies.getOrDefault(new Holding(step.vat(), object), List.of()).stream()
                .filter(copy -> copy.earliestMillis <= step.timeMillis())
                .toList();
        for (int i = 0; i < held.size(); i++) {
            Copy copy = held.get(i);
            Stop told = copy.told;
            Stop closing = new Stop(told.machine(), Math.min(told.millis(), step.timeMillis()));
            if (millis <= copy.overMillis
                    && resolvedMillis(copy.promise) <= step.timeMillis()
                    && millis <= closedMillis(copy.promise, closing)
                    && hasRival(held, i, told)
                    && followsOthers(copy, step.vat())) {
                return true;
            }
        }
        return false;
    }

    private long closedMillis(Ref promise, Stop closing) {
        return paths.toObject(promise, closing).getLast().millis();
    }

    private static boolean followsOthers(Copy copy, String vat) {
        return Grip.pastOf(copy.givers).stream()
                .anyMatch(grip -> grip.message != null && !grip.step.vat().equals(vat));
    }

    /** Whether another copy came first, so that the watch is that one's, or may have come settled ahead of the answer. */
    private boolean hasRival(List<Copy> held, int index, Stop told) {
        Copy copy = held.get(index);
        for (int i = 0; i < held.size(); i++) {
            Copy other = held.get(i);
            if (i != index && other.promise.equals(copy.promise)) {
                boolean mayBeSettled = other.latest.millis() >= resolvedMillis(copy.promise);
                if (other.earliestMillis <= (mayBeSettled ? told : copy.latest).millis()) {
                    return true;
                }
            }
        }
        return false;
    }

    private long resolvedMillis(Ref promise) {
        return facts.follow(promise).promises().stream()
                .map(facts.resolutions::get)
                .mapToLong(resolution -> facts.stepOf(resolution.at()).timeMillis())
                .max()
                .orElse(0);
    }
}
