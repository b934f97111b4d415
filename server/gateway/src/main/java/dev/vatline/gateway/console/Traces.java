package dev.vatline.gateway.console;

import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.UnfinishedTraces;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The console's list of traces, and the timeline of one. */
final class Traces {
    private static final int MAX_LEGS = 32;

    /** A trace in the list, by its first call. It took until the last commit that any node has told of. */
    record Listed(
            String id, String vat, String method, long startMillis, long tookMicros, boolean whole, boolean waiting) {}

    /** The latest traces, and the nodes that did not say which they have. */
    record Listing(List<Listed> traces, List<String> silent) {}

    /** A timeline, and whether more may be added to it. */
    record Drawn(Timeline timeline, boolean waiting) {}

    private final Node node;
    private final Shared<AdminReply> outlines;

    Traces(Node node, Duration freshness) {
        this.node = node;
        outlines = new Shared<>(freshness, this::readOutlines);
    }

    CompletionStage<HttpReply> list(Request request) {
        return outlines.get(request.loop()).thenCompose(reply -> Answers.waiting(() -> list(reply)));
    }

    private HttpReply list(AdminReply reply) {
        AdminReply.Spans all = Answers.expect(AdminReply.Spans.class, reply);
        Set<TraceId> unfinished = all.spans().isEmpty() ? Set.of() : UnfinishedTraces.skim(probe(), all.spans());
        return Answers.json(new Listing(
                TraceSpan.byTrace(all.spans().stream())
                        .map(spans -> listed(spans, all, unfinished))
                        .toList()
                        .reversed(),
                unheard(all, Long.MAX_VALUE)));
    }

    CompletionStage<HttpReply> draw(Request request) {
        TraceId id = TraceId.parse(String.valueOf(request.parameter("id")));
        if (id == null) {
            throw new Rejection(400, "BadTraceId", "A trace's id is 32 hex digits.");
        }
        return Answers.waiting(() -> {
            AdminReply.Spans before = read(id);
            boolean isUnfinished = !before.spans().isEmpty()
                    && !UnfinishedTraces.among(probe(), before.spans()).isEmpty();
            // The spans are read again, since a wait that has ended meanwhile has added some.
            AdminReply.Spans after = read(id);
            boolean isWaiting = isUnfinished
                    || !after.spans().equals(before.spans())
                    || !after.balances().equals(before.balances());
            return Answers.json(new Drawn(withFloor(timeline(after)), isWaiting));
        });
    }

    private AdminReply.Spans read(TraceId id) {
        return Answers.expect(
                AdminReply.Spans.class, ask(new AdminRequest.ReadTrace(id)).join());
    }

    private Probe probe() {
        return Answers.probe(node.administration());
    }

    CompletionStage<HttpReply> sample(Request request) {
        return Answers.waiting(() -> Answers.json(Answers.expect(
                AdminReply.Done.class, ask(new AdminRequest.Sample()).join())));
    }

    /** Gives the latest requests' spans, and then their traces' outlines. */
    private void readOutlines(Consumer<AdminReply> then) {
        node.administer(new AdminRequest.ListTraces(), reply -> {
            if (!(reply instanceof AdminReply.Spans(List<TraceSpan> requests, var _, var _)) || requests.isEmpty()) {
                then.accept(reply);
                return;
            }
            node.administer(
                    new AdminRequest.OutlineTraces(
                            requests.stream().map(TraceSpan::trace).toList()),
                    more -> then.accept(
                            more instanceof AdminReply.Spans(List<TraceSpan> outlined, var memories, var balances)
                                    ? new AdminReply.Spans(
                                            Stream.concat(requests.stream(), outlined.stream())
                                                    .toList(),
                                            memories,
                                            balances)
                                    : more));
        });
    }

    private Listed listed(List<TraceSpan> spans, AdminReply.Spans all, Set<TraceId> unfinished) {
        TraceSpan request = spans.getFirst();
        TraceSpan call = spans.stream()
                .filter(span -> span.kind() != TraceSpan.Kind.REQUEST)
                .findFirst()
                .orElse(request);
        long endMicros = spans.stream().mapToLong(TraceSpan::endMicros).max().orElseThrow();
        return new Listed(
                request.trace().toString(),
                call.vat(),
                call.method(),
                request.startMicros() / 1_000,
                endMicros - request.startMicros(),
                all.hasEveryDelivery(request.trace())
                        && unheard(all, request.startMicros()).isEmpty(),
                unfinished.contains(request.trace()));
    }

    private Timeline timeline(AdminReply.Spans reply) {
        List<TraceSpan> spans = reply.spans();
        if (spans.isEmpty()) {
            throw new Rejection(
                    404,
                    "NoSuchTrace",
                    "No node has a span of that trace. It was not sampled, newer spans have replaced it, or its nodes are down.");
        }
        return Timeline.of(
                spans,
                node.metadata().map(),
                unheard(reply, spans.getFirst().startMicros()),
                reply.hasEveryDelivery(spans.getFirst().trace()));
    }

    private List<String> unheard(AdminReply.Spans reply, long startMicros) {
        return reply.unheard(node.metadata().map(), startMicros).stream()
                .map(ClusterMap.Member::name)
                .toList();
    }

    private Timeline withFloor(Timeline timeline) {
        Map<Timeline.Leg, CompletableFuture<AdminReply>> soundings = new HashMap<>();
        timeline.legs().stream()
                .limit(MAX_LEGS)
                .forEach(leg -> soundings.put(leg, ask(new AdminRequest.Sound(leg.from(), leg.to()))));
        Map<Timeline.Leg, Long> roundTrips = new HashMap<>();
        soundings.forEach((leg, reply) -> {
            if (reply.join() instanceof AdminReply.RoundTrip(long micros, boolean _)) {
                roundTrips.put(leg, micros);
            }
        });
        return timeline.withFloor(roundTrips);
    }

    private CompletableFuture<AdminReply> ask(AdminRequest question) {
        return node.administration().ask(question);
    }
}
