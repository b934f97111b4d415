package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * E-order: send order, forks, and resolution as a fork.
 *
 * <p>Each reference that a vat holds has a past: the messages that the next send on it must follow. They all lead to
 * one object, so the whole set can be summed up by the one that was delivered last.
 */
final class Order {
    /** The message of a past that was delivered last, and one that was never delivered, or nothing. */
    private record Past(String message, long rank, String missing) {
        static final Past EMPTY = new Past("", 0, "");

        Past and(Past other) {
            Past later = other.rank > rank ? other : this;
            return new Past(later.message, later.rank, missing.isEmpty() ? other.missing : missing);
        }

        Past withoutMissing() {
            return new Past(message, rank, "");
        }
    }

    /** What a message or a resolution takes along: the past of its target, and of each reference in it. */
    private record Fork(Past target, List<Past> passed) {}

    /** One vat's pasts. */
    private static final class View {
        final Map<Ref, Past> pasts = new HashMap<>();
        final Map<Ref, Past> ownSends = new HashMap<>();

        /** Once a vat is told, a promise that it holds and the object are one reference. */
        final Map<Ref, Ref> told = new HashMap<>();

        final Map<String, List<Ref>> holdings = new HashMap<>();
        final Map<Ref, Integer> holders = new HashMap<>();
        /** A reference on which a send was refused stays broken until it is renewed or let go. */
        final Map<Ref, String> refused = new HashMap<>();

        final List<Ref> touched = new ArrayList<>();

        /** Stops waiting for the missing messages of the references that pass a test. */
        void forgive(Predicate<Ref> which) {
            pasts.replaceAll((ref, past) -> which.test(ref) ? past.withoutMissing() : past);
            ownSends.replaceAll((ref, past) -> which.test(ref) ? past.withoutMissing() : past);
        }

        boolean holds(Ref ref) {
            return holders.containsKey(ref) || told.containsValue(ref);
        }

        Past pastOf(Ref ref) {
            return pasts.getOrDefault(told.getOrDefault(ref, ref), Past.EMPTY);
        }

        void extend(Ref ref, Past past) {
            pasts.merge(told.getOrDefault(ref, ref), past, Past::and);
            touched.add(ref);
        }

        void hold(String holder, List<Ref> promises) {
            promises.forEach(promise -> holders.merge(promise, 1, Integer::sum));
            for (Ref promise : holdings.getOrDefault(holder, List.of())) {
                holders.merge(promise, -1, (held, change) -> held == 1 ? null : held + change);
                touched.add(promise);
            }
            holdings.put(holder, promises);
        }

        /** A promise that is let go and comes back starts a new fork. An object never forgets. */
        void endTurn() {
            for (Ref ref : touched) {
                if (!holders.containsKey(ref)) {
                    refused.remove(ref);
                }
                if (ref.isPromise() && !holders.containsKey(ref)) {
                    told.remove(ref);
                    pasts.put(ref, ownSends.getOrDefault(ref, Past.EMPTY));
                }
            }
            touched.clear();
        }
    }

    private final Facts facts;
    private final Consumer<Violation> violations;
    private final Map<String, View> views = new HashMap<>();
    private final Map<Event, Fork> forks = new HashMap<>();

    /** Objects that some vat has renewed. It may hold or pass a settled promise that no longer follows its resolver's lost sends. */
    private final Set<Ref> renewed = new HashSet<>();

    private Order(Facts facts, Consumer<Violation> violations) {
        this.facts = facts;
        this.violations = violations;
    }

    static void check(Facts facts, List<Step> inCausalOrder, Consumer<Violation> violations) {
        Order order = new Order(facts, violations);
        for (Step step : inCausalOrder) {
            View view = order.views.computeIfAbsent(step.vat(), _ -> new View());
            step.events().forEach(event -> order.apply(view, event));
            view.endTurn();
            if (facts.mayBeLost) {
                view.forgive(ref -> !view.holds(ref));
            }
        }
    }

    private void apply(View view, Event event) {
        switch (event) {
            case Event.Sent sent -> send(view, sent);
            case Event.Delivered delivered -> deliver(view, delivered);
            case Event.Returned returned ->
                fork(view, event, Past.EMPTY, returned.result().refs());
            case Event.Resolved resolved ->
                fork(view, event, Past.EMPTY, resolved.result().refs());
            case Event.Told told -> tell(view, told);
            case Event.Holds(Ref holder, List<Ref> refs) ->
                view.hold(
                        holder.name(),
                        facts.mayBeLost
                                ? refs
                                : refs.stream().filter(Ref::isPromise).toList());
            case Event.Awaited awaited -> view.hold(awaited.id(), awaited.promises());
            case Event.Woken(String id, List<Ref> _) -> view.hold(id, List.of());
            case Event.Renewed(Ref ref) -> {
                Optional.ofNullable(facts.follow(ref).object()).ifPresent(renewed::add);
                view.refused.clear();
                view.forgive(_ -> facts.mayBeLost);
            }
            case Event.Cancelled(String id) -> view.hold(id, List.of());
            default -> {}
        }
    }

    private void fork(View view, Event event, Past target, List<Ref> passed) {
        forks.put(event, new Fork(target, passed.stream().map(view::pastOf).toList()));
    }

    private void send(View view, Event.Sent sent) {
        Past before = view.pastOf(sent.target());
        Facts.At<Event.Delivered> delivery = facts.deliveries.get(sent.message());
        boolean isMissing = delivery == null && !facts.throwers.containsKey(sent.message());
        String refused = view.refused.get(sent.target());
        if (refused != null && delivery != null) {
            violations.accept(Violation.of(Rule.ORDER, "{0} ran although {1} was refused", sent.message(), refused));
        }
        if (isMissing && facts.mayBeCut) {
            view.refused.put(sent.target(), sent.message());
            view.touched.add(sent.target());
        } else if (isMissing || delivery != null) {
            Past own =
                    delivery == null ? new Past("", 0, sent.message()) : new Past(sent.message(), delivery.rank(), "");
            view.extend(sent.target(), own);
            view.ownSends.merge(sent.target(), own, Past::and);
        }
        fork(view, sent, before, sent.arguments());
    }

    private void deliver(View view, Event.Delivered delivered) {
        Facts.At<Event.Sent> sent = facts.sends.get(delivered.message());
        Facts.At<Event.Delivered> at = facts.deliveries.get(delivered.message());
        Fork fork = sent == null ? null : forks.get(sent.event());
        if (sent == null || at == null || fork == null) {
            return; // a message from nowhere, which Deliveries reports
        }
        Past before = fork.target.and(sentByResolvers(facts.follow(sent.event().target())));
        if (before.rank >= at.rank() || !before.missing.isEmpty()) {
            String ahead = before.missing.isEmpty() ? before.message : before.missing;
            violations.accept(Violation.of(
                    Rule.ORDER, "{0} overtook {1} at {2}", delivered.message(), ahead, delivered.object()));
        }
        receive(view, delivered.arguments(), fork);
    }

    private void tell(View view, Event.Told told) {
        Facts.Chain chain = facts.follow(told.promise());
        if (!facts.match(chain.end(), told.result())) {
            return; // a failure, which orders nothing, or a wrong result, which Results reports
        }
        if (told.result() instanceof Result.Reference(Ref object)) {
            Past past = view.pastOf(told.promise()).and(sentByResolvers(chain));
            view.told.put(told.promise(), object);
            view.extend(told.promise(), past);
        } else {
            receive(view, told.result().refs(), forkAt(chain.promises().getLast()));
        }
    }

    private static void receive(View view, List<Ref> refs, Fork fork) {
        for (int i = 0; i < Math.min(refs.size(), fork.passed.size()); i++) {
            view.extend(refs.get(i), fork.passed.get(i));
        }
    }

    private Past sentByResolvers(Facts.Chain chain) {
        Past past = Past.EMPTY;
        if (chain.object() != null) {
            for (Ref promise : chain.promises()) {
                past = forkAt(promise).passed.stream().reduce(past, Past::and);
            }
        }
        return facts.mayBeLost && renewed.contains(chain.object()) ? past.withoutMissing() : past;
    }

    private Fork forkAt(Ref promise) {
        Facts.Resolution resolution = facts.resolutions.get(promise);
        Fork fork = resolution == null ? null : forks.get(resolution.at().event());
        return fork == null ? new Fork(Past.EMPTY, List.of()) : fork;
    }
}
