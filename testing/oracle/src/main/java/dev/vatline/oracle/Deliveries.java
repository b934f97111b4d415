package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.function.Consumer;

/** Each message that leads to an object reaches it, unchanged, and after the resolutions that it came through. */
final class Deliveries {
    private Deliveries() {}

    static void check(Facts facts, Consumer<Violation> violations) {
        for (Facts.At<Event.Delivered> at : facts.deliveries.values()) {
            Facts.At<Event.Sent> sent = facts.sends.get(at.event().message());
            if (sent == null) {
                violations.accept(Violation.of(
                        Rule.EXACTLY_ONCE,
                        "{0} was delivered, but no committed turn sent it",
                        at.event().message()));
            } else {
                compare(facts, sent.event(), at, violations);
            }
        }
        for (Facts.At<Event.Sent> at : facts.sends.values()) {
            String message = at.event().message();
            if (!facts.deliveries.containsKey(message) && !facts.throwers.containsKey(message)) {
                Ref object = facts.follow(at.event().target()).object();
                if (object != null
                        && !facts.mayHaveEnded(object)
                        && !facts.mayBeCut(at)
                        && !facts.mayBeLost(at, at.event().target())) {
                    violations.accept(Violation.of(Rule.EXACTLY_ONCE, "{0} never reached {1}", message, object));
                }
            }
        }
    }

    private static void compare(
            Facts facts, Event.Sent sent, Facts.At<Event.Delivered> at, Consumer<Violation> violations) {
        Event.Delivered delivered = at.event();
        Facts.Chain chain = facts.follow(sent.target());
        if (!delivered.object().equals(chain.object())) {
            violations.accept(Violation.of(
                    Rule.RIGHT_RESULT,
                    "{0} reached {1}, where {2} does not lead",
                    sent.message(),
                    delivered.object(),
                    sent.target()));
        }
        if (!facts.hasItsArguments(at)) {
            violations.accept(Violation.of(Rule.RIGHT_RESULT, "{0} arrived with other arguments", sent.message()));
        }
        for (Ref promise : chain.promises()) {
            if (delivered.untold().contains(promise)) {
                violations.accept(Violation.of(
                        Rule.RESOLUTION_FIRST,
                        "{0} came through {1} before its holder was told",
                        sent.message(),
                        promise));
            }
        }
    }
}
