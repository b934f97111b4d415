package dev.vatline.oracle;

import dev.vatline.oracle.Paths.Stop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each call may have to wait for, besides its path. That goes with references: from a giver to a recipient, and from
 * a resolver to every holder.
 *
 * <p>A history does not show when a kernel is told a value that its program never looks at, nor when it forgets a
 * reference. So here a vat hears of a value as soon as there is one, and forgets nothing.
 */
final class Holdups {
    private record Holding(String vat, Ref ref) {}

    /** What goes with some references: a grip on each unresolved promise, and on each object that they lead to. */
    private record Fork(Map<Ref, Grip> grips) {
        static final Fork EMPTY = new Fork(Map.of());
    }

    private record Decision(Result result, Fork fork, long millis) {}

    private final Facts facts;
    private final Paths paths;
    private final SlowerCase slowerCase;
    private final Map<Holding, Grip> grips = new HashMap<>();
    private final Map<String, Fork> targets = new HashMap<>();
    private final Map<String, Fork> arguments = new HashMap<>();
    private final Map<Ref, List<Consumer<Decision>>> subscribers = new HashMap<>();

    /** Where resolvers race, the history may not show which of them won. */
    private final Map<Ref, List<Decision>> decisions = new HashMap<>();

    Holdups(Facts facts, Paths paths) {
        this.facts = facts;
        this.paths = paths;
        slowerCase = new SlowerCase(facts, paths);
        facts.history.forEach(step -> step.events().forEach(event -> apply(step, event)));
    }

    /** Whether a call came in the same millisecond as one that it had to follow. */
    boolean isRightBehindPredecessor(Facts.At<Event.Delivered> call) {
        return pastOf(call.event()).stream()
                .map(grip -> facts.deliveries.get(grip.message))
                .anyMatch(ahead -> ahead != null
                        && ahead.rank() < call.rank()
                        && facts.stepOf(ahead).timeMillis()
                                == facts.stepOf(call).timeMillis());
    }

    /** Whether its sender, or a vat that it had to follow, was in the slower case until it came. */
    boolean isInTheSlowerCase(Facts.At<Event.Delivered> call) {
        long millis = facts.stepOf(call).timeMillis();
        return pastOf(call.event()).stream()
                .anyMatch(grip ->
                        slowerCase.lastsUntil(millis, grip.step, call.event().object()));
    }

    private Set<Grip> pastOf(Event.Delivered call) {
        Stream<Fork> ofResolvers = facts
                .follow(facts.sent(call.message()).event().target())
                .promises()
                .stream()
                .flatMap(promise -> decisionsOf(promise).stream())
                .map(Decision::fork);
        return Grip.pastOf(gripsOn(call.object(), Stream.concat(Stream.of(targets.get(call.message())), ofResolvers)));
    }

    private void apply(Step step, Event event) {
        switch (event) {
            case Event.Created(Ref ref) -> new Receipt(step).take(Fork.EMPTY, List.of(ref));
            case Event.Sent sent -> send(step, sent);
            case Event.Delivered(String message, Ref _, List<Ref> refs, List<Ref> _) ->
                new Receipt(step).take(arguments.getOrDefault(message, Fork.EMPTY), refs);
            case Event.Returned(String message, Result result) ->
                decide(step, facts.sent(message).event().result(), result);
            case Event.Resolved(Ref promise, Result result) -> decide(step, promise, result);
            default -> {}
        }
    }

    private void send(Step step, Event.Sent sent) {
        Fork target = fork(step, facts.follow(sent.target()).object() == null ? List.of() : List.of(sent.target()));
        targets.put(sent.message(), target);
        target.grips.forEach(
                (ref, grip) -> grips.put(new Holding(step.vat(), ref), new Grip(step, grip, sent.message())));
        arguments.put(sent.message(), fork(step, sent.arguments()));
        if (sent.result() != null) {
            new Receipt(step).take(Fork.EMPTY, List.of(sent.result()));
        }
    }

    private void decide(Step step, @Nullable Ref promise, Result result) {
        if (promise == null) {
            return;
        }
        Fork fork = fork(step, result.refs());
        if (result instanceof Result.Reference(Ref next) && next.isPromise()) {
            fork.grips.remove(next); // Its holders get no copy of that.
        }
        Decision decision = new Decision(result, fork, step.timeMillis());
        List<Consumer<Decision>> waiting = List.copyOf(subscribers.getOrDefault(promise, List.of()));
        decisions.computeIfAbsent(promise, _ -> new ArrayList<>()).add(decision);
        waiting.forEach(subscriber -> subscriber.accept(decision));
    }

    /** What a vat gives along with some references, and with those in their values. */
    private Fork fork(Step step, List<Ref> refs) {
        Fork fork = new Fork(new HashMap<>());
        Set<Ref> seen = new HashSet<>();
        for (Deque<Ref> next = new ArrayDeque<>(refs); !next.isEmpty(); ) {
            Ref ref = next.remove();
            Facts.Chain chain = facts.follow(ref);
            Ref object = chain.object();
            if (object != null) {
                fork.grips.put(object, grip(step, object));
                if (Paths.shortened(ref, step).isPromise()) {
                    fork.grips.put(ref, grip(step, ref));
                }
            } else if (chain.end() != null && seen.add(ref)) {
                decisionsOf(chain.promises().getLast()).forEach(decision -> next.addAll(contents(decision.result)));
            }
        }
        return fork;
    }

    private Grip grip(Step step, Ref ref) {
        return grips.compute(
                new Holding(step.vat(), ref),
                (_, grip) -> grip != null && grip.step.timeMillis() == step.timeMillis()
                        ? grip
                        : new Grip(step, grip, null));
    }

    private List<Decision> decisionsOf(Ref promise) {
        return decisions.getOrDefault(promise, List.of());
    }

    private static List<Grip> gripsOn(Ref ref, Stream<Fork> forks) {
        return forks.flatMap(fork -> Stream.ofNullable(fork.grips.get(ref))).toList();
    }

    private static List<Ref> contents(Result result) {
        return result instanceof Result.Data data ? data.refs() : List.of();
    }

    /** References that a vat got together, and all that it goes on to find in their values. */
    private final class Receipt {
        private final Step step;
        private final List<Fork> forks = new ArrayList<>();
        private final Map<Ref, Integer> times = new HashMap<>();

        Receipt(Step step) {
            this.step = step;
        }

        void take(Fork fork, List<Ref> refs) {
            join(fork, step.timeMillis());
            arrive(refs, step.timeMillis(), paths.at(step));
        }

        private void join(Fork fork, long millis) {
            forks.add(fork);
            fork.grips.forEach(
                    (ref, givers) -> grip(new Step(step.vat(), millis), ref).follow(givers));
        }

        /** Values can contain each other. A third copy adds nothing to the second. */
        private void arrive(List<Ref> refs, long earliestMillis, Stop latest) {
            for (Ref ref : new LinkedHashSet<>(refs)) {
                if (ref.isPromise() && facts.follow(ref).end() != null && times.merge(ref, 1, Integer::sum) <= 2) {
                    slowerCase.addCopy(step.vat(), ref, earliestMillis, latest, gripsOn(ref, forks.stream()));
                    subscribe(ref, earliestMillis, paths.heard(ref, latest));
                }
            }
        }

        private void subscribe(Ref promise, long earliestMillis, Stop heard) {
            Consumer<Decision> subscriber = decision -> {
                long millis = Math.max(earliestMillis, decision.millis);
                join(decision.fork, millis);
                arrive(contents(decision.result), millis, heard);
                if (decision.result instanceof Result.Reference(Ref next) && next.isPromise()) {
                    subscribe(next, millis, heard);
                }
            };
            subscribers.computeIfAbsent(promise, _ -> new ArrayList<>()).add(subscriber);
            decisionsOf(promise).forEach(subscriber);
        }
    }
}
