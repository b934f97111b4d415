package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A wait that is not cancelled ends once, when it is due. A vat that is waiting for one promise, and has not been told
 * of it, is woken before any message that comes through that promise.
 */
final class Waits {
    private final Facts facts;
    private final Consumer<Violation> violations;
    private final String vat;
    private final Map<String, Event.Awaited> open = new LinkedHashMap<>();
    private final Map<Ref, List<String>> firstInLine = new HashMap<>();

    private Waits(Facts facts, Consumer<Violation> violations, String vat) {
        this.facts = facts;
        this.violations = violations;
        this.vat = vat;
    }

    static void check(Facts facts, Consumer<Violation> violations) {
        Map<String, Waits> vats = new LinkedHashMap<>();
        for (Step step : facts.history) {
            vats.computeIfAbsent(step.vat(), vat -> new Waits(facts, violations, vat))
                    .apply(step);
        }
        vats.values().forEach(Waits::finish);
    }

    private void apply(Step step) {
        Set<Ref> told = new HashSet<>();
        for (Event event : step.events()) {
            if (event instanceof Event.Told telling) {
                told.add(telling.promise());
            }
        }
        for (Event event : step.events()) {
            switch (event) {
                case Event.Awaited wait -> begin(wait, told);
                case Event.Cancelled(String id) -> open.remove(id);
                case Event.Woken(String id, List<Ref> untold) -> wake(id, untold, step.timeMillis());
                case Event.Delivered delivered -> deliver(delivered.message(), delivered.object());
                default -> {}
            }
        }
    }

    private void begin(Event.Awaited wait, Set<Ref> told) {
        open.put(wait.id(), wait);
        if (wait.needed() == 1 && wait.promises().stream().noneMatch(ref -> ref.isObject() || told.contains(ref))) {
            for (Ref promise : wait.promises()) {
                firstInLine.computeIfAbsent(promise, _ -> new ArrayList<>()).add(wait.id());
            }
        }
    }

    private void wake(String id, List<Ref> untold, long timeMillis) {
        Event.Awaited wait = open.remove(id);
        if (wait == null) {
            violations.accept(Violation.of(Rule.WAKING, "{0} woke {1} again, or after it was cancelled", id, vat));
            return;
        }
        int settled = wait.promises().size() - untold.size();
        if (timeMillis < wait.deadlineMillis() && (wait.promises().isEmpty() || settled < wait.needed())) {
            violations.accept(Violation.of(Rule.WAKING, "{0} woke {1} before it was due", id, vat));
        }
    }

    private void deliver(String message, Ref object) {
        Facts.At<Event.Sent> sent = facts.sends.get(message);
        if (sent == null || firstInLine.isEmpty()) {
            return;
        }
        for (Ref promise : facts.follow(sent.event().target()).promises()) {
            for (String id : firstInLine.getOrDefault(promise, List.of())) {
                Event.Awaited wait = open.get(id);
                if (wait != null && (!facts.mayBePaced || wait.object().equals(object))) {
                    violations.accept(Violation.of(
                            Rule.RESOLUTION_FIRST, "{0} came through {1} before {2} woke", message, promise, id));
                }
            }
            firstInLine.remove(promise);
        }
    }

    private void finish() {
        if (!facts.endedVats.contains(vat)) {
            open.values()
                    .forEach(
                            wait -> violations.accept(Violation.of(Rule.WAKING, "{0} never woke {1}", wait.id(), vat)));
        }
    }
}
