package dev.vatline.gateway.console;

import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The console's list of traces, and the timeline of one. */
final class Traces {
    private static final int MAX_LEGS = 32;

    /** A trace in the list, by its first call. It took until the last commit that any node has told of. */
    record Listed(String id, String vat, String method, long startMillis, long tookMicros) {}

    private final Node node;
    private final Shared<AdminReply> status;
    private final Shared<AdminReply> outlines;

    Traces(Node node, Shared<AdminReply> status, Duration freshness) {
        this.node = node;
        this.status = status;
        outlines = new Shared<>(freshness, this::readOutlines);
    }

    CompletionStage<HttpReply> list(Request request) {
        return outlines.get(request.loop())
                .thenApply(reply -> Answers.json(Answers.expect(AdminReply.Spans.class, reply).spans().stream()
                        .collect(Collectors.groupingBy(TraceSpan::trace, LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(Traces::listed)
                        .toList()
                        .reversed()));
    }

    CompletionStage<HttpReply> draw(Request request) {
        TraceId id = TraceId.parse(String.valueOf(request.parameter("id")));
        if (id == null) {
            throw new Rejection(400, "BadTraceId", "A trace's id is 32 hex digits.");
        }
        return ask(request, new AdminRequest.ReadTrace(id))
                .thenCombine(
                        status.get(request.loop()),
                        (spans, reports) -> timeline(
                                Answers.expect(AdminReply.Spans.class, spans).spans(),
                                Answers.expect(AdminReply.Reports.class, reports),
                                request.loop().wallMillis()))
                .thenCompose(timeline -> withFloor(request, timeline))
                .thenApply(Answers::json);
    }

    CompletionStage<HttpReply> sample(Request request) {
        return ask(request, new AdminRequest.Sample())
                .thenApply(reply -> Answers.json(Answers.expect(AdminReply.Done.class, reply)));
    }

    /** Gives the latest requests' spans, and then their traces' outlines. */
    private void readOutlines(Consumer<AdminReply> then) {
        node.administer(new AdminRequest.ListTraces(), reply -> {
            if (!(reply instanceof AdminReply.Spans(List<TraceSpan> requests)) || requests.isEmpty()) {
                then.accept(reply);
                return;
            }
            node.administer(
                    new AdminRequest.OutlineTraces(
                            requests.stream().map(TraceSpan::trace).toList()),
                    more -> then.accept(
                            more instanceof AdminReply.Spans(List<TraceSpan> outlined)
                                    ? new AdminReply.Spans(Stream.concat(requests.stream(), outlined.stream())
                                            .toList())
                                    : more));
        });
    }

    private static Listed listed(List<TraceSpan> spans) {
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
                endMicros - request.startMicros());
    }

    private static Timeline timeline(List<TraceSpan> spans, AdminReply.Reports reports, long nowMillis) {
        if (spans.isEmpty()) {
            throw new Rejection(
                    404,
                    "NoSuchTrace",
                    "No node has a span of that trace. It was not sampled, newer spans have replaced it, or its nodes are down.");
        }
        long ageMillis = nowMillis - spans.getFirst().startMicros() / 1_000;
        Health health = new Health(reports);
        List<String> unheard = reports.map().nodes().stream()
                .filter(member -> member.standing() != ClusterMap.Standing.REMOVED)
                .filter(member -> {
                    NodeReport report = health.node(member.id());
                    return spans.stream().noneMatch(span -> span.node() == member.id())
                            && (report == null || report.vitals().uptimeMillis() < ageMillis);
                })
                .map(ClusterMap.Member::name)
                .toList();
        return Timeline.of(spans, reports.map(), unheard);
    }

    private CompletionStage<Timeline> withFloor(Request request, Timeline timeline) {
        Map<Timeline.Leg, Long> roundTrips = new HashMap<>();
        CompletableFuture<?>[] soundings = timeline.legs().stream()
                .limit(MAX_LEGS)
                .map(leg -> ask(request, new AdminRequest.Sound(leg.from(), leg.to()))
                        .thenAccept(reply -> {
                            if (reply instanceof AdminReply.RoundTrip(long micros)) {
                                roundTrips.put(leg, micros);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(soundings).thenApply(_ -> timeline.withFloor(roundTrips));
    }

    /** Completes on the request's loop. */
    private CompletableFuture<AdminReply> ask(Request request, AdminRequest question) {
        CompletableFuture<AdminReply> answer = new CompletableFuture<>();
        node.administer(question, reply -> request.loop().execute(() -> answer.complete(reply)));
        return answer;
    }
}
