package dev.vatline.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A history as people read it. */
public final class Story {
    private static final int MOST_LINES = 60;

    private Story() {}

    /** The violation, and then only the events that concern its messages and the promises that they came through. */
    public static String explain(Violation violation, List<Step> history) {
        Facts facts = new Facts(history, _ -> {});
        Set<String> names = new HashSet<>(violation.subjects());
        if (violation.subjects().stream().anyMatch(facts.sends::containsKey)) {
            facts.deliveries
                    .values()
                    .forEach(at -> names.remove(at.event().object().name()));
        }
        for (String subject : violation.subjects()) {
            Facts.At<Event.Sent> sent = facts.sends.get(subject);
            Facts.Chain chain = facts.follow(
                    sent == null ? Ref.promise(subject) : sent.event().target());
            for (Ref promise : chain.promises()) {
                names.add(promise.name());
                Event.Sent call = facts.callsByResult.get(promise);
                if (call != null) {
                    names.add(call.message());
                }
            }
        }
        List<String> lines = new ArrayList<>();
        Set<String> said = new HashSet<>();
        for (Step step : history) {
            for (Event event : step.events()) {
                String text = describe(event);
                boolean concerned = List.of(text.split("[ ,\\[\\]]+")).stream().anyMatch(names::contains);
                if (concerned && !(event instanceof Event.Holds) && said.add(step.vat() + text)) {
                    lines.add(line(step, text));
                }
            }
        }
        return violation + "\n" + lines.stream().limit(MOST_LINES).collect(Collectors.joining());
    }

    /** Every event, one a line. */
    public static String tell(List<Step> history) {
        StringBuilder text = new StringBuilder();
        history.forEach(step -> step.events().forEach(event -> text.append(line(step, describe(event)))));
        return text.toString();
    }

    private static String line(Step step, String text) {
        return "%9d ms  %-10s %s\n".formatted(step.timeMillis(), step.vat(), text);
    }

    private static String describe(Event event) {
        return switch (event) {
            case Event.Created(Ref object) -> "makes " + object;
            case Event.Decides(Ref resolver, Ref promise) -> "has " + resolver + " to resolve " + promise;
            case Event.Sent sent ->
                "sends " + sent.message() + " on " + sent.target() + with(sent.arguments())
                        + (sent.result() == null ? "" : " for " + sent.result());
            case Event.WillThrow doomed -> "knows that " + doomed.message() + " will throw";
            case Event.Delivered delivered ->
                "gets " + delivered.message() + " at " + delivered.object() + with(delivered.arguments());
            case Event.Returned(String message, Result result) -> "answers " + message + " with " + describe(result);
            case Event.Resolved(Ref promise, Result result) -> "resolves " + promise + " to " + describe(result);
            case Event.Told(Ref promise, Result result) -> "sees that " + promise + " is " + describe(result);
            case Event.Holds(Ref holder, List<Ref> promises) -> "keeps " + promises + " in " + holder;
            case Event.Carries(String id, List<Ref> refs) -> "keeps " + refs + " for " + id;
            case Event.Awaited wait ->
                "waits as " + wait.id() + " for " + wait.needed() + " of " + wait.promises()
                        + (wait.deadlineMillis() == Event.Awaited.NEVER ? "" : " until " + wait.deadlineMillis());
            case Event.Woken(String id, List<Ref> _) -> "wakes from " + id;
            case Event.Cancelled(String id) -> "cancels " + id;
            case Event.Ended(String vat) -> "ends " + vat;
            case Event.MayBePaced _ -> "lowers the soft limit";
            case Event.Repaired span ->
                "had repaired the losses from " + span.fromMillis() + " to " + span.untilMillis();
            case Event.MayBeLost loss -> "abandoned the kernels of " + loss.vats() + " from " + loss.fromMillis();
            case Event.MayBeBroken(Ref promise) -> "may have broken " + promise;
            case Event.Escaped(String vat, long millis) -> "has moved " + vat + " out of the lost kernels by " + millis;
            case Event.Cut(String vat) -> "cuts a connection of " + vat;
            case Event.Restored _ -> "restores a backup";
            case Event.MayBeCut _ -> "lowers the hard cap";
            case Event.ParkedAlone(String id) -> "has " + id + " parked alone";
            case Event.Parked(String id, Ref object) -> "has " + id + " parked at " + object;
            case Event.Renewed(Ref ref) -> "renews " + ref;
            case Event.Paid(String message, long cents) -> "pays " + cents + " cents by " + message;
            case Event.Minted(long cents) -> "mints " + cents;
            case Event.Balance(String account, long cents) -> "has " + cents + " cents in " + account;
            case Event.Counted(String table, long entries, long _) -> "counts " + entries + " in " + table;
            case Event.Timed(long trueMillis, long _) -> "runs at " + trueMillis + " ms by a sound clock";
            case Event.Complained(String complaint) -> "complains: " + complaint;
        };
    }

    private static String describe(Result result) {
        return switch (result) {
            case Result.Reference(Ref ref) -> ref.name();
            case Result.Data(String text, List<Ref> refs) -> "data " + text + with(refs);
            case Result.Failure(Result.Certainty certainty, String cause) -> certainty + " " + cause;
        };
    }

    private static String with(List<Ref> refs) {
        return refs.isEmpty() ? "" : " " + refs;
    }
}
