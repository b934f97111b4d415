package dev.vatline.oracle;

import java.util.List;
import java.util.Map;

/** Rewrites a history in which some programs knew a reference under a name of their own. */
public record Renaming(Map<Ref, Ref> commonNames) {
    public Step apply(Step step) {
        return new Step(
                step.vat(),
                step.timeMillis(),
                step.events().stream().map(this::event).toList());
    }

    private Event event(Event event) {
        return switch (event) {
            case Event.Created(Ref ref) -> new Event.Created(ref(ref));
            case Event.Decides(Ref resolver, Ref promise) -> new Event.Decides(ref(resolver), ref(promise));
            case Event.Sent(String message, Ref target, List<Ref> arguments, Ref result) ->
                new Event.Sent(message, ref(target), refs(arguments), result == null ? null : ref(result));
            case Event.Delivered(String message, Ref object, List<Ref> arguments, List<Ref> untold) ->
                new Event.Delivered(message, ref(object), refs(arguments), refs(untold));
            case Event.Returned(String message, Result result) -> new Event.Returned(message, result(result));
            case Event.Resolved(Ref promise, Result result) -> new Event.Resolved(ref(promise), result(result));
            case Event.Told(Ref promise, Result result) -> new Event.Told(ref(promise), result(result));
            case Event.Holds(Ref holder, List<Ref> promises) -> new Event.Holds(ref(holder), refs(promises));
            case Event.Awaited(String id, Ref object, List<Ref> promises, int needed, long deadlineMillis) ->
                new Event.Awaited(id, ref(object), refs(promises), needed, deadlineMillis);
            case Event.Carries(String id, List<Ref> carried) -> new Event.Carries(id, refs(carried));
            case Event.MayBeBroken(Ref promise) -> new Event.MayBeBroken(ref(promise));
            case Event.Woken(String id, List<Ref> untold) -> new Event.Woken(id, refs(untold));
            case Event.Parked(String id, Ref object) -> new Event.Parked(id, ref(object));
            default -> event;
        };
    }

    private Result result(Result result) {
        return switch (result) {
            case Result.Reference(Ref ref) -> new Result.Reference(ref(ref));
            case Result.Data(String text, List<Ref> refs) -> new Result.Data(text, refs(refs));
            case Result.Failure _ -> result;
        };
    }

    private List<Ref> refs(List<Ref> refs) {
        return refs.stream().map(this::ref).toList();
    }

    private Ref ref(Ref ref) {
        return commonNames.getOrDefault(ref, ref);
    }
}
