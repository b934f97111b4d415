package dev.vatline.oracle;

import dev.vatline.oracle.Paths.Stop;
import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds hidden round trips. It needs a run with one clock, one fixed delay between any two machines, turns and commits
 * that take no time, no faults, and no turn that throws.
 *
 * <p>A call must arrive when its {@linkplain Paths path} allows, or right behind an earlier call to the same object that
 * took a longer way. A waiting vat must hear of a value one hop after it is known, without asking. One case may be
 * slower: a holder that gets a promise again, or owns its object, after someone has called it, may have its direct calls held
 * for as long as one more message takes along the old path. It may get the promise again without seeing it,
 * inside the value of another promise that it was given.
 */
public final class Punctuality {
    /** How the calls and wakings of a run were accounted for. */
    public record Report(
            long onTheirPath, long behindAnother, long inTheSlowerCase, long wakings, List<Violation> violations) {}

    private record Holding(String vat, Ref promise) {}

    /** A vat got a promise at some time. Its subscription could start from {@code subscription}. */
    private record Copy(long millis, Stop subscription) {}

    private record Window(long fromMillis, long untilMillis) {}

    private final Facts facts;
    private final Paths paths;
    private final Map<Holding, List<Copy>> copies = new HashMap<>();
    private final Map<Ref, List<Window>> slowerCases = new HashMap<>();
    private final Map<Ref, Long> firstCalledMillis = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private Punctuality(List<Step> history, Map<String, Integer> machines, long delayMillis) {
        facts = new Facts(history, _ -> {});
        paths = new Paths(facts, machines, delayMillis);
    }

    /**
     * Checks a history in which {@link Oracle#check} finds nothing.
     *
     * @param machines where each vat runs
     */
    public static Report check(List<Step> history, Map<String, Integer> machines, long delayMillis) {
        Punctuality check = new Punctuality(history, machines, delayMillis);
        for (Facts.At<Event.Sent> sent : check.facts.sends.values()) {
            check.firstCalledMillis.merge(
                    sent.event().target(), check.facts.stepOf(sent).timeMillis(), Math::min);
        }
        history.forEach(check::findCopies);
        check.copies.forEach((holding, held) ->
                held.forEach(copy -> check.findUnopenedCopies(holding.vat, holding.promise, copy, new HashSet<>())));
        return check.checkCalls(check.checkWakings());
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
        Facts.Chain chain = facts.follow(promise);
        if (!promise.isPromise() || chain.end() == null) {
            return;
        }
        Stop here = paths.at(step);
        List<Copy> held = copies.computeIfAbsent(new Holding(step.vat(), promise), _ -> new ArrayList<>());
        held.add(new Copy(here.millis(), fromAfar ? new Stop(paths.homeOf(promise), here.millis()) : here));
        Ref object = chain.object();
        boolean mayHearOtherwise = held.size() > 1 || (object != null && paths.homeOf(object) == here.machine());
        if (mayHearOtherwise) {
            allowSlowerCase(promise, here);
        }
    }

    /**
     * A kernel is told a value whether or not the program looks, and takes in the promises that are in it. Such a copy
     * counts only as a second one of a promise that the vat is seen to hold, and gives no waking any more time.
     */
    private void findUnopenedCopies(String vat, Ref outer, Copy copy, Set<Ref> opened) {
        if (!(facts.follow(outer).end() instanceof Result.Data data) || !opened.add(outer)) {
            return;
        }
        Stop heard = paths.hop(paths.toValue(outer, copy.subscription), paths.machineOf(vat));
        for (Ref inner : data.refs()) {
            if (copies.getOrDefault(new Holding(vat, inner), List.of()).stream()
                    .anyMatch(first -> first.millis <= heard.millis())) {
                allowSlowerCase(inner, heard);
            }
            findUnopenedCopies(vat, inner, new Copy(heard.millis(), heard), opened);
        }
    }

    private void allowSlowerCase(Ref promise, Stop here) {
        Facts.Chain chain = facts.follow(promise);
        Ref object = chain.object();
        if (object != null && firstCalledMillis.getOrDefault(promise, Long.MAX_VALUE) <= here.millis()) {
            Stop told = paths.hop(paths.toValue(promise, here), here.machine());
            long closedMillis = paths.toObject(promise, told).getLast().millis();
            slowerCases
                    .computeIfAbsent(object, _ -> new ArrayList<>())
                    .add(new Window(Math.max(here.millis(), resolvedMillis(chain)), closedMillis));
        }
    }

    private long resolvedMillis(Facts.Chain chain) {
        return chain.promises().stream()
                .map(facts.resolutions::get)
                .mapToLong(resolution -> facts.stepOf(resolution.at()).timeMillis())
                .max()
                .orElse(0);
    }

    private Report checkCalls(long wakings) {
        long onTheirPath = 0;
        long behindAnother = 0;
        long inTheSlowerCase = 0;
        Map<Ref, Long> lastDeliveryMillis = new HashMap<>();
        for (Facts.At<Event.Delivered> at : facts.deliveries.values()) {
            Event.Delivered delivered = at.event();
            long millis = facts.stepOf(at).timeMillis();
            long dueMillis = paths.of(delivered.message()).getLast().millis();
            Long previousMillis = lastDeliveryMillis.put(delivered.object(), millis);
            if (millis <= dueMillis) {
                onTheirPath++;
            } else if (previousMillis != null && previousMillis == millis) {
                behindAnother++;
            } else if (slowerCases.getOrDefault(delivered.object(), List.of()).stream()
                    .anyMatch(window -> window.fromMillis <= millis && millis <= window.untilMillis)) {
                inTheSlowerCase++;
            } else {
                violations.add(Violation.of(
                        Rule.PUNCTUALITY,
                        "{0} arrived at {1}, and was due at {2}",
                        delivered.message(),
                        millis,
                        dueMillis));
            }
        }
        return new Report(onTheirPath, behindAnother, inTheSlowerCase, wakings, violations);
    }

    private long checkWakings() {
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
                        violations.add(Violation.of(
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
