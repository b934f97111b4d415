package dev.vatline.bench.chain;

import dev.vatline.bench.load.Figures;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Where some chains spent their time over the floor, and on which nodes, by their traces. */
final class SlowestChains {
    private static final int NODES_SHOWN = 5;

    /**
     * A chain's stay on one node, in milliseconds.
     *
     * @param arrival from the commit before it until its turn began, less the delay between regions. It compares two clocks.
     * @param commit from the turn's end until its commit, or until the next turn began if that did not wait
     */
    private record Visit(ClusterMap.Member node, double arrival, double run, double commit) {
        double total() {
            return arrival + run + commit;
        }
    }

    private final IntFunction<ClusterMap.Member> nodes;
    private final double delayMillis;
    private final List<Visit> visits = new ArrayList<>();
    private int chains;
    private double overFloorMillis;

    SlowestChains(IntFunction<ClusterMap.Member> nodes, double delayMillis) {
        this.nodes = nodes;
        this.delayMillis = delayMillis;
    }

    /** Takes a trace's spans in the order of their starts. It is left out unless the request and every hop is there. */
    void add(double millisOverFloor, List<TraceSpan> spans) {
        if (spans.size() != Plan.HOPS + 1) {
            return;
        }
        chains++;
        overFloorMillis += millisOverFloor;
        double arrival = 0;
        for (int index = 0; index < spans.size(); index++) {
            TraceSpan span = spans.get(index);
            ClusterMap.Member node = nodes.apply(span.node());
            double stay = span.committedMicros() / 1e3;
            double untilNext = index == Plan.HOPS ? stay : millisOverDelay(span, spans.get(index + 1));
            double run = span.ranMicros() / 1e3;
            visits.add(new Visit(node, arrival, run, Math.min(stay, untilNext) - run));
            arrival = Math.max(0, untilNext - stay);
        }
    }

    /** Means for a chain. The parts add up to its time over the floor. */
    void addTo(Figures figures) {
        figures.put("tail_chains", chains);
        if (chains > 0) {
            figures.put("tail_arrival_ms", mean(visits, Visit::arrival))
                    .put("tail_run_ms", mean(visits, Visit::run))
                    .put("tail_commit_ms", mean(visits, Visit::commit))
                    .put("tail_ends_ms", overFloorMillis / chains - mean(visits, Visit::total));
        }
    }

    /** One for each of the nodes that cost them most. */
    List<String> lines() {
        return visits.stream().collect(Collectors.groupingBy(Visit::node)).values().stream()
                .sorted(Comparator.comparingDouble(some -> -mean(some, Visit::total)))
                .limit(NODES_SHOWN)
                .map(some -> String.format(
                        Locale.ROOT,
                        "the slowest chains on %s: %.1f turns each, %.1f ms to arrive, %.1f ms to commit",
                        some.getFirst().node.name(),
                        mean(some, _ -> 1),
                        mean(some, Visit::arrival),
                        mean(some, Visit::commit)))
                .toList();
    }

    private double millisOverDelay(TraceSpan from, TraceSpan to) {
        boolean crosses =
                !nodes.apply(from.node()).region().equals(nodes.apply(to.node()).region());
        return (to.startMicros() - from.startMicros()) / 1e3 - (crosses ? delayMillis : 0);
    }

    private double mean(List<Visit> some, ToDoubleFunction<Visit> part) {
        return some.stream().mapToDouble(part).sum() / chains;
    }
}
