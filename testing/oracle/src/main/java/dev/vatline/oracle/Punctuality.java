package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds hidden round trips. It needs a run with one clock, one fixed delay between any two machines, turns and commits
 * that take no time, no faults, and no turn that throws.
 *
 * <p>A call must arrive when its {@linkplain Paths path} allows, or in the same millisecond as a {@linkplain Holdups
 * predecessor} that took a longer way. {@linkplain SlowerCase One case} may be slower. {@linkplain Wakings Wakings} have no
 * excuse.
 */
public final class Punctuality {
    /** How the calls and wakings of a run were accounted for. */
    public record Report(
            long onTheirPath, long behindAnother, long inTheSlowerCase, long wakings, List<Violation> violations) {}

    private Punctuality() {}

    /**
     * Checks a history in which {@link Oracle#check} finds nothing. Steps of one millisecond must be in their true order.
     *
     * @param machines where each vat runs
     */
    public static Report check(List<Step> history, Map<String, Integer> machines, long delayMillis) {
        return check(history, machines, delayMillis, new Bursts(Double.POSITIVE_INFINITY));
    }

    /** The same, where each hop may also wait for the end of a burst on its link. */
    public static Report check(List<Step> history, Map<String, Integer> machines, long delayMillis, Bursts bursts) {
        Facts facts = new Facts(
                history.stream()
                        .sorted(Comparator.comparingLong(Step::timeMillis))
                        .toList(),
                _ -> {});
        Paths paths = new Paths(facts, machines, delayMillis, bursts);
        List<Violation> violations = new ArrayList<>();
        long wakings = new Wakings(facts, paths).check(violations::add);
        Holdups holdups = new Holdups(facts, paths);
        long onTheirPath = 0;
        long behindAnother = 0;
        long inTheSlowerCase = 0;
        for (Facts.At<Event.Delivered> at : facts.deliveries.values()) {
            String message = at.event().message();
            long millis = facts.stepOf(at).timeMillis();
            long dueMillis = paths.of(message).getLast().millis();
            if (millis <= dueMillis) {
                onTheirPath++;
            } else if (holdups.isRightBehindPredecessor(at)) {
                behindAnother++;
            } else if (holdups.isInTheSlowerCase(at)) {
                inTheSlowerCase++;
            } else {
                violations.add(Violation.of(
                        Rule.PUNCTUALITY, "{0} arrived at {1}, and was due at {2}", message, millis, dueMillis));
            }
        }
        return new Report(onTheirPath, behindAnother, inTheSlowerCase, wakings, violations);
    }
}
