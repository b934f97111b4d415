package dev.vatline.gateway.console;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;

/**
 * One trace, laid out for drawing. Times count from the start of its first span.
 *
 * @param path the steps that led to the last commit, in order
 * @param floorMicros when each of those would start if only the network took time. Empty if that is not known.
 * @param partial whether spans are missing, or a call is not known to have ended
 * @param unheard the nodes that may have had spans, but are silent, or have restarted or dropped spans since
 */
record Timeline(
        String id,
        List<Step> steps,
        List<Integer> path,
        List<Long> floorMicros,
        boolean partial,
        List<String> unheard) {
    static final int NO_CAUSE = -1;

    /** A commit's time is the sum of two rounded figures. */
    private static final long ROUNDING_MICROS = 10;

    /** One span, with the index of the one that it had to follow. */
    record Step(
            int nodeNumber,
            String node,
            String region,
            String vat,
            String method,
            String failure,
            int cause,
            long startMicros,
            long ranMicros,
            long endMicros) {}

    /** Two nodes, the lower number first. */
    record Leg(int from, int to) {}

    /** It takes one or more spans, in the order of their starts. */
    static Timeline of(List<TraceSpan> spans, ClusterMap map, List<String> unheard, boolean hasEveryDelivery) {
        Map<Long, Integer> indexes = new HashMap<>();
        IntStream.range(0, spans.size())
                .forEach(index -> indexes.put(spans.get(index).id(), index));
        int[] parents = spans.stream()
                .mapToInt(span -> indexes.getOrDefault(span.parent(), NO_CAUSE))
                .toArray();
        List<Step> steps = new ArrayList<>();
        for (TraceSpan span : spans) {
            Member node = map.node(span.node());
            long startMicros = span.startMicros() - spans.getFirst().startMicros();
            steps.add(new Step(
                    node.id(),
                    node.name(),
                    node.region(),
                    span.vat(),
                    span.method(),
                    span.failure(),
                    cause(spans, parents[steps.size()], steps.size()),
                    startMicros,
                    span.ranMicros(),
                    startMicros + span.committedMicros()));
        }
        boolean hasOrphan = IntStream.range(0, spans.size())
                .anyMatch(
                        index -> parents[index] == NO_CAUSE && spans.get(index).kind() != TraceSpan.Kind.REQUEST);
        return new Timeline(
                spans.getFirst().trace().toString(),
                steps,
                path(steps),
                List.of(),
                !hasEveryDelivery || hasOrphan || spans.size() >= AdminReply.Spans.MAX_OF_TRACE,
                unheard);
    }

    /** The pairs of machines that the path crosses between. */
    List<Leg> legs() {
        return IntStream.range(1, path.size())
                .mapToObj(this::leg)
                .filter(leg -> leg.from != leg.to)
                .distinct()
                .toList();
    }

    /** It stays without a floor unless every leg has been timed. */
    Timeline withFloor(Map<Leg, Long> roundTripMicros) {
        if (!roundTripMicros.keySet().containsAll(legs())) {
            return this;
        }
        List<Long> floors = new ArrayList<>(List.of(0L));
        for (int hop = 1; hop < path.size(); hop++) {
            floors.add(floors.getLast() + roundTripMicros.getOrDefault(leg(hop), 0L) / 2);
        }
        return new Timeline(id, steps, path, floors, partial, unheard);
    }

    private Leg leg(int hop) {
        int from = steps.get(path.get(hop - 1)).nodeNumber;
        int to = steps.get(path.get(hop)).nodeNumber;
        return new Leg(Math.min(from, to), Math.max(from, to));
    }

    /** A turn follows its parent, unless it waited on a promise that a later turn decided. */
    private static int cause(List<TraceSpan> spans, int parent, int index) {
        for (int other = index - 1; other > parent; other--) {
            if (spans.get(index).via().contains(spans.get(other).result())) {
                return other;
            }
        }
        return parent;
    }

    private static List<Integer> path(List<Step> steps) {
        long endMicros = steps.stream().mapToLong(Step::endMicros).max().orElseThrow();
        // Turns of one batch commit together, and then the later one is the end.
        int last = steps.size() - 1;
        while (steps.get(last).endMicros < endMicros - ROUNDING_MICROS) {
            last--;
        }
        SequencedSet<Integer> path = new LinkedHashSet<>();
        int step = last;
        while (step != NO_CAUSE && path.add(step)) {
            step = steps.get(step).cause;
        }
        return List.copyOf(path.reversed());
    }
}
