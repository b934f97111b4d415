package dev.vatline.node.telemetry;

import dev.vatline.platform.Loop;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.List;

/** What a kernel has done between two seals. */
final class BatchCounts {
    /** A span that lacks only its end. */
    static final class Draft {
        final Trace parent;
        final long id;
        final long startMicros;
        final long startNanos;
        TraceSpan.Kind kind = TraceSpan.Kind.REQUEST;
        String vat = "";
        String method = "request";
        String failure = "";
        List<Long> via = List.of();
        long result;
        TraceSpan.Sequels sequels = TraceSpan.Sequels.NONE;
        long ranMicros;

        Draft(Trace parent, long id, Loop loop) {
            this.parent = parent;
            this.id = id;
            startMicros = loop.wallMicros();
            startNanos = loop.steadyNanos();
        }

        TraceSpan end(int node, int kernel, long nowNanos) {
            return new TraceSpan(
                    new TraceId(parent.traceHigh(), parent.traceLow()),
                    id,
                    parent.parentSpan(),
                    kind,
                    node,
                    kernel,
                    vat,
                    method,
                    failure,
                    via,
                    result,
                    sequels,
                    startMicros,
                    ranMicros,
                    (nowNanos - startNanos) / 1_000);
        }
    }

    final List<Draft> drafts = new ArrayList<>();
    final List<Balance> balances = new ArrayList<>();
    final List<TurnSampler.Sample> samples = new ArrayList<>();
    int turns;
    int failedTurns;
    int requests;
}
