package dev.vatline.oracle;

import dev.vatline.oracle.Paths.Stop;
import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A waiting vat must hear of a value one hop after it is known, without asking. */
final class Wakings {
    private record Holding(String vat, Ref promise) {}

    /** A vat got a promise at some time. Its subscription could start from {@code subscription}. */
    private record Copy(long millis, Stop subscription) {}

    private final Facts facts;
    private final Paths paths;
    private final Map<Holding, List<Copy>> copies = new HashMap<>();

    Wakings(Facts facts, Paths paths) {
        this.facts = facts;
        this.paths = paths;
        facts.history.forEach(this::findCopies);
    }

    private void findCopies(Step step) {
        for (Event event : step.events()) {
            switch (event) {
                case Event.Created(Ref ref) -> addCopy(step, ref, false);
                case Event.Sent sent when sent.result() != null -> addCopy(step, sent.result(), false);
                case Event.Told(Ref _, Result.Data data) -> data.refs().forEach(ref -> addCopy(step, ref, false));
                case Event.Delivered delivered -> {
                    List<Stop> path = paths.of(delivered.message());
                    boolean fromAfar = path.get(path.size() - 2).machine()
                            != path.getLast().machine();
                    delivered.arguments().forEach(ref -> addCopy(step, ref, fromAfar));
                }
                default -> {}
            }
        }
    }

    /** A passer on another machine subscribes for the recipient, so that takes no longer than the passing did. */
    private void addCopy(Step step, Ref promise, boolean fromAfar) {
        if (promise.isPromise() && facts.follow(promise).end() != null) {
            Stop here = paths.at(step);
            copies.computeIfAbsent(new Holding(step.vat(), promise), _ -> new ArrayList<>())
                    .add(new Copy(here.millis(), fromAfar ? new Stop(paths.homeOf(promise), here.millis()) : here));
        }
    }

    /** Returns how many wakings had a time to keep. */
    long check(Consumer<Violation> violations) {
        long checked = 0;
        Map<String, Long> dueMillis = new HashMap<>();
        for (Step step : facts.history) {
            for (Event event : step.events()) {
                if (event instanceof Event.Awaited wait) {
                    dueMillis.put(wait.id(), dueMillis(step, wait));
                } else if (event instanceof Event.Woken woken) {
                    long due = dueMillis.getOrDefault(woken.id(), Long.MAX_VALUE);
                    checked += due < Long.MAX_VALUE ? 1 : 0;
                    if (step.timeMillis() > due) {
                        violations.accept(Violation.of(
                                Rule.PUNCTUALITY,
                                "{0} woke at {1}, and was due at {2}",
                                woken.id(),
                                step.timeMillis(),
                                due));
                    }
                }
            }
        }
        return checked;
    }

    private long dueMillis(Step step, Event.Awaited wait) {
        long enoughHeardMillis = wait.promises().stream()
                .mapToLong(promise -> heardMillis(step, promise))
                .sorted()
                .skip(wait.needed() - 1L)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return Math.max(step.timeMillis(), Math.min(wait.deadlineMillis(), enoughHeardMillis));
    }

    /** No time is promised for a promise that the system broke: a dropped resolver, say, is noticed lazily. */
    private long heardMillis(Step step, Ref ref) {
        int machine = paths.at(step).machine();
        return ref.isObject()
                ? 0
                : copies.getOrDefault(new Holding(step.vat(), ref), List.of()).stream()
                        .filter(copy -> copy.millis <= step.timeMillis())
                        .mapToLong(copy -> paths.hop(paths.toValue(ref, copy.subscription), machine)
                                .millis())
                        .max()
                        .orElse(Long.MAX_VALUE);
    }
}
