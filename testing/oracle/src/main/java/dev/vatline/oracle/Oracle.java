package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Judges a finished run by what its programs did and saw. It knows nothing of kernels, fences or paths.
 *
 * <p>A history is a list of {@link Step}s. It must have each vat's steps, and each object's deliveries, in the order in
 * which they happened. Nothing else about the order of the list matters, so the logs of separate machines can simply be
 * joined. The work is close to linear in its length.
 */
public final class Oracle {
    private Oracle() {}

    /** Every violation in a history that has come to rest: each send has had time to arrive, and each wait to end. */
    public static List<Violation> check(List<Step> history) {
        List<Violation> violations = new ArrayList<>();
        checkTimes(history, violations);
        Facts facts = new Facts(history, violations::add);
        Deliveries.check(facts, violations::add);
        Order.check(facts, Causality.sort(facts, violations::add), violations::add);
        Results.check(facts, violations::add);
        Finality.check(facts, violations::add);
        Survivors.check(facts, violations::add);
        Waits.check(facts, violations::add);
        ParkedObjects.check(facts, violations::add);
        checkBooks(facts, violations);
        return violations;
    }

    /**
     * How much is still open in a history that has paused: the promises that lead to one with no resolution yet, and the
     * messages that wait on them. Tables may grow with this number, and with nothing else.
     */
    public static long openPromises(List<Step> history) {
        Facts facts = new Facts(history, _ -> {});
        Stream<Ref> targets = facts.sends.values().stream().map(at -> at.event().target());
        return Stream.of(facts.callsByResult.keySet().stream(), facts.makers.keySet().stream(), targets)
                .flatMap(refs -> refs)
                .filter(ref -> facts.follow(ref).end() == null)
                .count();
    }

    private static void checkTimes(List<Step> history, List<Violation> violations) {
        for (Step step : history) {
            for (Event event : step.events()) {
                if (event instanceof Event.Timed(long trueMillis, long slackMillis)
                        && Math.abs(step.timeMillis() - trueMillis) > slackMillis) {
                    violations.add(Violation.of(
                            Rule.TIME, "{0} took {1} ms for {2} ms", step.vat(), trueMillis, step.timeMillis()));
                }
            }
        }
    }

    /** Whether lost kernels may have kept a payer from learning what became of its call. */
    private static boolean isInDoubt(Facts facts, String payment) {
        Facts.At<Event.Sent> sent = facts.sent(payment);
        Ref result = sent.event().result();
        return result != null
                && facts.mayBeLost(sent, result)
                && facts.tellings.stream()
                        .filter(at -> at.event().promise().equals(result))
                        .allMatch(at -> at.event().result() instanceof Result.Failure failure
                                && failure.certainty() == Result.Certainty.UNKNOWN);
    }

    private static void checkBooks(Facts facts, List<Violation> violations) {
        long minted = 0;
        long inDoubt = 0;
        Map<String, Long> balances = new HashMap<>();
        for (Step step : facts.history) {
            for (Event event : step.events()) {
                if (event instanceof Event.Minted(long cents)) {
                    minted += cents;
                } else if (event instanceof Event.Paid(String message, long cents) && isInDoubt(facts, message)) {
                    inDoubt += cents;
                } else if (event instanceof Event.Balance(String account, long cents)) {
                    balances.put(account, cents);
                } else if (event instanceof Event.Counted(String table, long entries, long limit) && entries > limit) {
                    violations.add(Violation.of(
                            Rule.RETIREMENT, "{0} has {1} in {2}, over {3}", step.vat(), entries, table, limit));
                } else if (event instanceof Event.Complained(String complaint)) {
                    violations.add(Violation.of(Rule.COMPLAINT, "{0}: {1}", step.vat(), complaint));
                }
            }
        }
        long held = balances.values().stream().mapToLong(Long::longValue).sum();
        if (held > minted || held < minted - inDoubt) {
            violations.add(Violation.of(Rule.MONEY, "{0} cents were minted, and accounts hold {1}", minted, held));
        }
    }
}
