package dev.vatline.oracle;

import dev.vatline.oracle.Result.Certainty;
import dev.vatline.oracle.Violation.Rule;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every holder is told what the promise was really resolved to, and a failure tells the truth about its call. */
final class Results {
    private Results() {}

    static void check(Facts facts, Consumer<Violation> violations) {
        DroppedResolvers drops = new DroppedResolvers(facts);
        for (Facts.At<Event.Told> at : facts.tellings) {
            Event.Told told = at.event();
            String vat = facts.stepOf(at).vat();
            Result end = facts.follow(told.promise()).end();
            if (told.result() instanceof Result.Failure failure
                    && (end == null || end instanceof Result.Failure || facts.isBreak(at))) {
                String cause = firstCause(facts, told.promise());
                if (cause != null && !facts.isBreak(at) && !cause.equals(failure.cause())) {
                    violations.accept(wrong(vat, told, cause));
                }
                Event.Sent call = facts.callsByResult.get(told.promise());
                if (call != null && !truths(facts, drops, at, call).contains(failure.certainty())) {
                    violations.accept(Violation.of(
                            Rule.RIGHT_RESULT,
                            "{0} was told through {1} that {2} is {3}, not {4}",
                            vat,
                            told.promise(),
                            call.message(),
                            failure,
                            truths(facts, drops, at, call)));
                }
            } else if (!facts.isRight(at)) {
                violations.accept(wrong(vat, told, end == null ? "broken" : end));
            }
        }
    }

    private static Violation wrong(String vat, Event.Told told, Object expected) {
        return Violation.of(
                Rule.RIGHT_RESULT,
                "{0} was told that {1} is {2}, not {3}",
                vat,
                told.promise(),
                told.result(),
                expected);
    }

    /** What a failure of this call may say. */
    private static Set<Certainty> truths(
            Facts facts, DroppedResolvers drops, Facts.At<Event.Told> at, Event.Sent call) {
        Ref object = facts.follow(call.target()).object();
        boolean ended = facts.mayBeLost(at, at.event().promise()) || (object != null && facts.mayHaveEnded(object));
        if (facts.deliveries.containsKey(call.message())) {
            return EnumSet.of(Certainty.THREW, Certainty.UNKNOWN);
        }
        if (object != null && facts.throwers.containsKey(call.message())) {
            return ended || facts.mayBeCut(facts.sent(call.message()))
                    ? EnumSet.allOf(Certainty.class)
                    : EnumSet.of(Certainty.THREW);
        }
        if (ended) {
            return EnumSet.of(Certainty.NOT_RUN, Certainty.UNKNOWN);
        }
        return object == null && drops.explain(at.event().result())
                ? drops.truthsBehind(call.target())
                : EnumSet.of(Certainty.NOT_RUN);
    }

    /** The program's error that broke a promise, or the calls that it waited behind. Null if the system broke it. */
    private static @Nullable String firstCause(Facts facts, Ref promise) {
        Set<Ref> seen = new HashSet<>();
        for (Ref next = promise; seen.add(next); ) {
            Facts.Chain chain = facts.follow(next);
            if (chain.end() != null) {
                return chain.end() instanceof Result.Failure failure ? failure.cause() : null;
            }
            Event.Sent call = facts.callsByResult.get(chain.promises().getLast());
            if (call == null || facts.deliveries.containsKey(call.message())) {
                return null;
            }
            Ref object = facts.follow(call.target()).object();
            if (object != null) {
                return facts.mayHaveEnded(object) ? null : facts.throwers.get(call.message());
            }
            next = call.target();
        }
        return null;
    }
}
