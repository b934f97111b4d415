package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.List;
import java.util.function.Consumer;

/** Once a loss has been repaired, no way to a surviving object leads through the lost kernels, wherever its vat has been. A lost vat may run on, and is never repaired. */
final class Survivors {
    private Survivors() {}

    static void check(Facts facts, Consumer<Violation> violations) {
        List<Event.Repaired> spans = facts.history.stream()
                .flatMap(step -> step.events().stream())
                .filter(Event.Repaired.class::isInstance)
                .map(Event.Repaired.class::cast)
                .toList();
        for (Facts.At<Event.Told> at : facts.tellings) {
            Event.Sent call = facts.callsByResult.get(at.event().promise());
            if (call != null
                    && at.event().result() instanceof Result.Failure failure
                    && call.target().isObject()
                    && !facts.mayHaveEnded(call.target())
                    && !facts.endedVats.contains(
                            facts.stepOf(facts.sent(call.message())).vat())
                    && !facts.deliveries.containsKey(call.message())
                    && spans.stream()
                            .anyMatch(span -> failure.cause().contains(span.refusal())
                                    && isWithin(span, facts.stepOf(facts.sent(call.message())))
                                    && isWithin(span, facts.stepOf(at)))) {
                violations.accept(Violation.of(
                        Rule.RIGHT_RESULT, "{0} was refused as if {1} were lost", call.message(), call.target()));
            }
        }
    }

    private static boolean isWithin(Event.Repaired span, Step step) {
        return step.isBetween(span.fromMillis(), span.untilMillis());
    }
}
