package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Finds traces that still wait. It can miss one, so only their balances show that the others have finished. Spans show only what has run, so their kernels are asked what became of the rest. */
public final class UnfinishedTraces {
    private static final int SKIMMED_CALLS = 256;

    private UnfinishedTraces() {}

    /** Reads only the start of each kernel's queues, which is cheap enough for a list that is polled. */
    public static Set<TraceId> skim(Probe probe, List<TraceSpan> spans) {
        Set<TraceId> unfinished = bySequels(probe, spans);
        Map<Long, TraceId> byMark = new HashMap<>();
        spans.forEach(span -> byMark.put(markOf(span.trace()), span.trace()));
        Locator locator = new Locator(probe);
        probe.skim(Query.of(Locator.FRAMES).atMost(SKIMMED_CALLS), (kernel, fact) -> {
            if (fact instanceof Fact.Resting call) {
                call.trace()
                        .map(byMark::get)
                        .filter(trace -> !unfinished.contains(trace) && !locator.hasArrived(kernel, call))
                        .ifPresent(unfinished::add);
            }
        });
        return unfinished;
    }

    /** A call whose result nobody holds can rest anywhere, so this may search every kernel's queues for each trace. */
    public static Set<TraceId> among(Probe probe, List<TraceSpan> spans) {
        Set<TraceId> unfinished = bySequels(probe, spans);
        Locator locator = new Locator(probe);
        for (TraceId trace : spans.stream().map(TraceSpan::trace).distinct().toList()) {
            long mark = markOf(trace);
            if (!unfinished.contains(trace)
                    && locator.frame(mark, call -> call.trace().equals(Optional.of(mark)), true) != null) {
                unfinished.add(trace);
            }
        }
        return unfinished;
    }

    /** Reads only the promises and steps that the spans name. */
    private static Set<TraceId> bySequels(Probe probe, List<TraceSpan> spans) {
        Map<Long, Set<TraceId>> traces = new HashMap<>();
        Map<Integer, List<Range>> rows = new TreeMap<>();
        for (TraceSpan span : spans) {
            for (long name : span.sequels().names()) {
                traces.computeIfAbsent(name, _ -> new HashSet<>()).add(span.trace());
                rows.computeIfAbsent(span.kernel(), _ -> new ArrayList<>())
                        .addAll(rowsOf(span.sequels().vat(), name));
            }
        }
        rows.keySet().retainAll(probe.kernels());
        Map<Integer, Query> queries = new TreeMap<>();
        rows.forEach((kernel, ranges) -> queries.put(kernel, Query.of(ranges)));
        Set<TraceId> unfinished = new HashSet<>();
        probe.forEach(
                queries, Fact.class, (_, fact) -> unfinished.addAll(traces.getOrDefault(waiting(fact), Set.of())));
        return unfinished;
    }

    private static long markOf(TraceId trace) {
        return trace.high() ^ trace.low();
    }

    private static List<Range> rowsOf(long vat, long name) {
        return Names.isPromise(name)
                ? List.of(Range.row(Space.ENTRIES, vat, name), Range.row(Space.PLACES, name, 0))
                : List.of(Range.row(Space.CONTINUATIONS, vat, name));
    }

    private static long waiting(Fact fact) {
        return switch (fact) {
            case Fact.Holding entry when entry.isUnresolved() -> entry.name();
            case Fact.Home place when !place.isResolved() -> place.name();
            case Fact.Continuing step when !step.hasFailed() -> step.id();
            default -> Names.NONE;
        };
    }
}
