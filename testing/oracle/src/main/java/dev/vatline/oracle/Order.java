package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * E-order: send order, forks, and resolution as a fork.
 *
 * <p>Each reference that a vat holds has a past: the messages that the next send on it must follow. They all lead to
 * one object, so the whole set can be summed up by the one that was delivered last.
 */
final class Order {
    /**
     * The message of a past that was delivered last, and those that were never delivered.
     *
     * @param renewed the objects that its givers had renewed. A settled promise takes along its giver's references to what
     *     is in its value, and those no longer follow the resolver's lost sends.
     */
    private record Past(String message, long rank, Set<String> missing, Set<Ref> renewed) {
        static final Past EMPTY = new Past("", 0, Set.of(), Set.of());

        Past and(Past other) {
            Past later = other.rank > rank ? other : this;
            return new Past(later.message, later.rank, union(missing, other.missing), union(renewed, other.renewed));
        }

        Past withRenewed(Set<Ref> more) {
            return new Past(message, rank, missing, union(renewed, more));
        }

        /** This past of a value, as it reaches the holder of a promise whose own past is given. */
        Past through(Past promise, @Nullable Ref object) {
            Past past = object != null && promise.renewed.contains(object) ? withoutMissing() : this;
            return past.withRenewed(promise.renewed);
        }

        Past withoutMissing() {
            return without(missing);
        }

        Past without(Set<String> givenUp) {
            Set<String> rest = new HashSet<>(missing);
            return rest.removeAll(givenUp) ? new Past(message, rank, rest, renewed) : this;
        }

        private static <T> Set<T> union(Set<T> some, Set<T> more) {
            if (some.containsAll(more)) {
                return some;
            }
            Set<T> both = new HashSet<>(some);
            both.addAll(more);
            return both;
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

        final Set<Ref> renewed = new HashSet<>();
        /** The lost messages that its references followed when it renewed them. Another copy does not bring those back. */
        final Set<String> givenUp = new HashSet<>();

        final List<Ref> touched = new ArrayList<>();

        void renew(Ref object, Predicate<Ref> leadsThere) {
            renewed.add(object);
            pasts.forEach((ref, past) -> givenUp.addAll(leadsThere.test(ref) ? past.missing : Set.of()));
            forgive(leadsThere);
        }

        /** Stops waiting for the missing messages of the references that pass a test. */
        void forgive(Predicate<Ref> which) {
            pasts.replaceAll((ref, past) -> which.test(ref) ? past.withoutMissing() : past);
            ownSends.replaceAll((ref, past) -> which.test(ref) ? past.withoutMissing() : past);
        }

        boolean hasMissingSend(Ref ref) {
            return !ownSends.getOrDefault(ref, Past.EMPTY).missing.isEmpty();
        }

        boolean holds(Ref ref) {
            return holders.containsKey(ref) || told.containsValue(ref);
        }

        Past pastOf(Ref ref) {
            return pasts.getOrDefault(told.getOrDefault(ref, ref), Past.EMPTY).withRenewed(renewed);
        }

        void extend(Ref ref, Past past) {
            pasts.merge(told.getOrDefault(ref, ref), past.without(givenUp), Past::and);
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

        void holdAlso(String holder, List<Ref> more) {
            hold(
                    holder,
                    Stream.concat(holdings.getOrDefault(holder, List.of()).stream(), more.stream())
                            .toList());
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
    private final Set<Event.Told> rightTellings = new HashSet<>();

    private Order(Facts facts, Consumer<Violation> violations) {
        this.facts = facts;
        this.violations = violations;
        facts.tellings.stream().filter(facts::isRight).forEach(at -> rightTellings.add(at.event()));
    }

    static void check(Facts facts, List<Step> inCausalOrder, Consumer<Violation> violations) {
        Order order = new Order(facts, violations);
        for (Step step : inCausalOrder) {
            View view = order.views.computeIfAbsent(step.vat(), _ -> new View());
            step.events().forEach(event -> order.apply(view, event));
            view.endTurn();
            if (facts.mayBeLost()) {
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
            case Event.Holds(Ref holder, List<Ref> refs) -> view.hold(holder.name(), whoseHoldingMatters(refs));
            case Event.Carries(String id, List<Ref> refs) -> view.holdAlso(id, whoseHoldingMatters(refs));
            case Event.Awaited awaited -> view.hold(awaited.id(), awaited.promises());
            case Event.Woken(String id, List<Ref> _) -> view.hold(id, List.of());
            case Event.Renewed(Ref ref) -> {
                view.refused.clear();
                Ref object = facts.follow(ref).object();
                if (facts.mayBeLost() && object != null) {
                    view.renew(object, held -> object.equals(facts.follow(held).object()));
                }
            }
            case Event.Cancelled(String id) -> view.hold(id, List.of());
            default -> {}
        }
    }

    private List<Ref> whoseHoldingMatters(List<Ref> refs) {
        return facts.mayBeLost() ? refs : refs.stream().filter(Ref::isPromise).toList();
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
        if (isMissing && facts.mayBeCut()) {
            view.refused.put(sent.target(), sent.message());
            view.touched.add(sent.target());
        } else if (delivery != null || (isMissing && (facts.mayBeLost() || !view.hasMissingSend(sent.target())))) {
            // Only a renewal tells missing messages apart, so otherwise the first stands for all.
            Past own = delivery == null
                    ? new Past("", 0, Set.of(sent.message()), Set.of())
                    : new Past(sent.message(), delivery.rank(), Set.of(), Set.of());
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
        Past before = withResolvers(fork.target, facts.follow(sent.event().target()));
        if (before.rank >= at.rank() || !before.missing.isEmpty()) {
            String ahead = before.missing.isEmpty() ? before.message : Collections.min(before.missing);
            violations.accept(Violation.of(
                    Rule.ORDER, "{0} overtook {1} at {2}", delivered.message(), ahead, delivered.object()));
        }
        receive(view, delivered.arguments(), fork);
    }

    private void tell(View view, Event.Told told) {
        Facts.Chain chain = facts.follow(told.promise());
        if (!rightTellings.contains(told)) {
            return; // a failure, which orders nothing, or a wrong result, which Results reports
        }
        if (told.result() instanceof Result.Reference(Ref object)) {
            Past past = withResolvers(view.pastOf(told.promise()), chain);
            view.told.put(told.promise(), object);
            view.extend(told.promise(), past);
        } else {
            Past holders = view.pastOf(told.promise());
            for (Ref promise : chain.promises().subList(0, chain.promises().size() - 1)) {
                holders = forkAt(promise).passed.stream().reduce(holders, Past::and);
            }
            List<Ref> refs = told.result().refs();
            List<Past> passed = forkAt(chain.promises().getLast()).passed;
            for (int i = 0; i < Math.min(refs.size(), passed.size()); i++) {
                view.extend(
                        refs.get(i),
                        passed.get(i).through(holders, facts.follow(refs.get(i)).object()));
            }
        }
    }

    private static void receive(View view, List<Ref> refs, Fork fork) {
        for (int i = 0; i < Math.min(refs.size(), fork.passed.size()); i++) {
            view.extend(refs.get(i), fork.passed.get(i));
        }
    }

    /** A holder's past of a reference, and what each resolver on the way to its object had sent. */
    private Past withResolvers(Past holders, Facts.Chain chain) {
        Past past = holders;
        if (chain.object() != null) {
            for (Ref promise : chain.promises()) {
                for (Past resolvers : forkAt(promise).passed) {
                    past = past.and(resolvers.through(past, chain.object()));
                }
            }
        }
        return past;
    }

    private Fork forkAt(Ref promise) {
        Facts.Resolution resolution = facts.resolutions.get(promise);
        Fork fork = resolution == null ? null : forks.get(resolution.at().event());
        return fork == null ? new Fork(Past.EMPTY, List.of()) : fork;
    }
}
