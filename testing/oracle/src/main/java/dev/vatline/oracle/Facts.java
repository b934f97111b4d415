package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A history, indexed: who sent what, what was delivered, and where each promise leads. */
final class Facts {
    /** An event, the index of its step, and its rank among all the events of the history. */
    record At<E extends Event>(E event, int step, long rank) {}

    /** What a program resolved a promise to, and the event in which it did. */
    record Resolution(Result result, At<?> at) {}

    /**
     * Where a reference leads.
     *
     * @param promises those on the way, in order
     * @param end an object, data or a program's failure. Null if the last promise has no resolution, or in a cycle.
     */
    record Chain(List<Ref> promises, @Nullable Result end) {
        @Nullable
        Ref object() {
            return end instanceof Result.Reference(Ref object) ? object : null;
        }
    }

    final List<Step> history;
    final Map<String, At<Event.Sent>> sends = new LinkedHashMap<>();
    final Map<String, At<Event.Delivered>> deliveries = new LinkedHashMap<>();
    final List<At<Event.Told>> tellings = new ArrayList<>();
    final Map<Ref, Event.Sent> callsByResult = new HashMap<>();
    final Map<Ref, Resolution> resolutions = new HashMap<>();
    final Map<String, String> throwers = new HashMap<>();
    final Set<String> endedVats = new HashSet<>();
    final Map<Ref, String> makers = new HashMap<>();
    final Map<Ref, Ref> promisesByResolver = new HashMap<>();
    final Map<String, Long> escapes = new HashMap<>();
    final Set<Ref> brokenPromises = new HashSet<>();

    boolean mayBePaced;
    final List<Event.Restored> restores = new ArrayList<>();
    private final List<String> cutCauses = new ArrayList<>();
    private final Set<String> cutVats = new HashSet<>();
    private final CutReach cuts;
    private final @Nullable LossReach loss;

    Facts(List<Step> history, Consumer<Violation> violations) {
        this.history = history;
        List<At<Event.Returned>> returns = new ArrayList<>();
        List<At<Event.Resolved>> resolves = new ArrayList<>();
        Event.MayBeLost lost = null;
        long rank = 0;
        for (int step = 0; step < history.size(); step++) {
            for (Event event : history.get(step).events()) {
                rank++;
                switch (event) {
                    case Event.Sent sent -> add(new At<>(sent, step, rank), violations);
                    case Event.Delivered delivered -> {
                        if (deliveries.putIfAbsent(delivered.message(), new At<>(delivered, step, rank)) != null) {
                            violations.accept(
                                    Violation.of(Rule.EXACTLY_ONCE, "{0} was delivered twice", delivered.message()));
                        }
                    }
                    case Event.Returned returned -> returns.add(new At<>(returned, step, rank));
                    case Event.Resolved resolved -> resolves.add(new At<>(resolved, step, rank));
                    case Event.Told told -> tellings.add(new At<>(told, step, rank));
                    case Event.WillThrow(String message, String cause) -> throwers.put(message, cause);
                    case Event.Created(Ref object) ->
                        makers.put(object, history.get(step).vat());
                    case Event.Decides(Ref resolver, Ref promise) -> promisesByResolver.put(resolver, promise);
                    case Event.Ended(String vat) -> endedVats.add(vat);
                    case Event.MayBePaced _ -> mayBePaced = true;
                    case Event.Restored restore -> restores.add(restore);
                    case Event.MayBeCut(String cause) -> cutCauses.add(cause);
                    case Event.MayBeBroken(Ref promise) -> brokenPromises.add(promise);
                    case Event.Escaped(String vat, long millis) -> escapes.put(vat, millis);
                    case Event.Cut(String vat) -> cutVats.add(vat);
                    case Event.MayBeLost kernels -> lost = kernels;
                    default -> {}
                }
            }
        }
        for (At<Event.Returned> at : returns) {
            At<Event.Sent> sent = sends.get(at.event.message());
            if (sent != null && sent.event.result() != null) {
                resolutions.putIfAbsent(sent.event.result(), new Resolution(at.event.result(), at));
            }
        }
        pickWinners(resolves);
        cuts = new CutReach(this);
        loss = lost == null ? null : new LossReach(this, lost, resolves);
    }

    private void add(At<Event.Sent> at, Consumer<Violation> violations) {
        if (sends.putIfAbsent(at.event.message(), at) != null) {
            violations.accept(Violation.of(Rule.EXACTLY_ONCE, "{0} was sent twice", at.event.message()));
        } else if (at.event.result() != null) {
            callsByResult.put(at.event.result(), at.event);
        }
    }

    /** Of resolvers that race, the winner is one whose data someone saw. Whoever saw another's is then wrong. */
    private void pickWinners(List<At<Event.Resolved>> resolves) {
        Set<String> seen = new HashSet<>();
        tellings.forEach(at -> seen.add(textOf(at.event.result())));
        for (At<Event.Resolved> at : resolves) {
            Resolution rival = resolutions.get(at.event.promise());
            if (rival == null || (!seen.contains(textOf(rival.result)) && seen.contains(textOf(at.event.result())))) {
                resolutions.put(at.event.promise(), new Resolution(at.event.result(), at));
            }
        }
    }

    private static String textOf(Result result) {
        return result instanceof Result.Data data ? data.text() : "";
    }

    Chain follow(Ref start) {
        if (!start.isPromise()) {
            return new Chain(List.of(), new Result.Reference(start));
        }
        Set<Ref> promises = new LinkedHashSet<>();
        Result next = new Result.Reference(start);
        while (next instanceof Result.Reference(Ref ref) && ref.isPromise()) {
            Resolution resolution = resolutions.get(ref);
            if (!promises.add(ref) || resolution == null) {
                return new Chain(List.copyOf(promises), null);
            }
            next = resolution.result;
        }
        return new Chain(List.copyOf(promises), next);
    }

    boolean mayBeCut() {
        return !cutCauses.isEmpty();
    }

    boolean mayBeLost() {
        return loss != null;
    }

    /** Whether lost kernels can affect a reference, as it was held in an event. */
    boolean mayBeLost(At<?> at, Ref ref) {
        return loss != null && loss.affects(at.step, ref);
    }

    /** Whether a cut may have refused a send: one of its sender, or of a vat that resolved a promise on its way. */
    boolean mayBeCut(At<Event.Sent> at) {
        if (!mayBeCut()) {
            return false;
        }
        return cutVats.contains(stepOf(at).vat())
                || follow(at.event.target()).promises().stream()
                        .map(resolutions::get)
                        .anyMatch(resolution -> resolution != null
                                && cutVats.contains(stepOf(resolution.at).vat()));
    }

    /** Whether a holder was told of a failure that a cut or a loss accounts for. */
    boolean isBreak(At<Event.Told> at) {
        return at.event.result() instanceof Result.Failure failure
                && ((cutCauses.stream().anyMatch(failure.cause()::contains) && cuts.fails(at.event.promise()))
                        || (loss != null && loss.explains(at.step, at.event.promise(), failure)));
    }

    /** Whether a call arrived with the references that it was sent with. */
    boolean hasItsArguments(At<Event.Delivered> at) {
        At<Event.Sent> sent = sent(at.event.message());
        return match(at, sent.event.arguments(), at.event.arguments(), ref -> cuts.breaksArgument(sent, ref));
    }

    /** A reference that a cut or a loss has broken arrives as a promise. */
    private boolean match(At<?> arrival, List<Ref> sent, List<Ref> arrived, Predicate<Ref> isCut) {
        return sent.size() == arrived.size()
                && IntStream.range(0, sent.size())
                        .allMatch(i -> sent.get(i).equals(arrived.get(i))
                                || (arrived.get(i).isPromise()
                                        && (isCut.test(sent.get(i)) || mayBeLost(arrival, sent.get(i)))));
    }

    /** Whether a holder was told what its promise leads to. */
    boolean isRight(At<Event.Told> at) {
        Result end = follow(at.event.promise()).end();
        return (end instanceof Result.Data sent && at.event.result() instanceof Result.Data told)
                ? sent.text().equals(told.text()) && match(at, sent.refs(), told.refs(), cuts::breaks)
                : at.event.result().equals(end);
    }

    boolean mayHaveEnded(Ref object) {
        return endedVats.contains(makers.get(object));
    }

    At<Event.Sent> sent(String message) {
        return Objects.requireNonNull(sends.get(message), message);
    }

    Step stepOf(At<?> at) {
        return history.get(at.step);
    }
}
