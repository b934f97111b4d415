package dev.vatline.gateway.console;

import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.UnfinishedTraces;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The console's list of traces, and the timeline of one. */
final class Traces {
    private static final int MAX_LEGS = 32;

    /** A trace in the list, by its first call. It took until the last commit that any node has told of. */
    record Listed(
            String id, String vat, String method, long startMillis, long tookMicros, boolean whole, boolean waiting) {}

    /** A timeline, and whether more may be added to it. */
    record Drawn(Timeline timeline, boolean waiting) {}

    private final Node node;
    private final Shared<AdminReply> outlines;

    Traces(Node node, Duration freshness) {
        this.node = node;
        outlines = new Shared<>(freshness, this::readOutlines);
    }

    CompletionStage<HttpReply> list(Request request) {
        return outlines.get(request.loop()).thenCompose(reply -> {
            AdminReply.Spans all = Answers.expect(AdminReply.Spans.class, reply);
            return unfinished(request, all)
                    .thenApply(unfinished -> Answers.json(all.spans().stream()
                            .collect(Collectors.groupingBy(TraceSpan::trace, LinkedHashMap::new, Collectors.toList()))
                            .values()
                            .stream()
                            .map(spans -> listed(spans, all, unfinished))
                            .toList()
                            .reversed()));
        });
    }

    CompletionStage<HttpReply> draw(Request request) {
        TraceId id = TraceId.parse(String.valueOf(request.parameter("id")));
        if (id == null) {
            throw new Rejection(400, "BadTraceId", "A trace's id is 32 hex digits.");
        }
        // The spans are read again, since a wait that has ended meanwhile has added some.
        return read(request, id)
                .thenCompose(before -> unfinished(request, before)
                        .thenCompose(unfinished -> read(request, id)
                                .thenCompose(after -> draw(
                                        request,
                                        after,
                                        !unfinished.isEmpty() || !after.spans().equals(before.spans())))));
    }

    private CompletionStage<HttpReply> draw(Request request, AdminReply.Spans spans, boolean isWaiting) {
        return withFloor(request, timeline(spans)).thenApply(timeline -> Answers.json(new Drawn(timeline, isWaiting)));
    }

    private CompletionStage<AdminReply.Spans> read(Request request, TraceId id) {
        return ask(request, new AdminRequest.ReadTrace(id))
                .thenApply(reply -> Answers.expect(AdminReply.Spans.class, reply));
    }

    private CompletionStage<Set<TraceId>> unfinished(Request request, AdminReply.Spans reply) {
        return reply.spans().isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : Answers.probe(node.administration(), probe -> UnfinishedTraces.among(probe, reply.spans()))
                        .thenApplyAsync(Function.identity(), request.loop()::execute);
    }

    CompletionStage<HttpReply> sample(Request request) {
        return ask(request, new AdminRequest.Sample())
                .thenApply(reply -> Answers.json(Answers.expect(AdminReply.Done.class, reply)));
    }

    /** Gives the latest requests' spans, and then their traces' outlines. */
    private void readOutlines(Consumer<AdminReply> then) {
        node.administer(new AdminRequest.ListTraces(), reply -> {
            if (!(reply instanceof AdminReply.Spans(List<TraceSpan> requests, var _)) || requests.isEmpty()) {
                then.accept(reply);
                return;
            }
            node.administer(
                    new AdminRequest.OutlineTraces(
                            requests.stream().map(TraceSpan::trace).toList()),
                    more -> then.accept(
                            more instanceof AdminReply.Spans(List<TraceSpan> outlined, var memories)
                                    ? new AdminReply.Spans(
                                            Stream.concat(requests.stream(), outlined.stream())
                                                    .toList(),
                                            memories)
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
                all.unheard(node.charter().map(), request.startMicros()).isEmpty(),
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
        ClusterMap map = node.charter().map();
        List<String> unheard = reply.unheard(map, spans.getFirst().startMicros()).stream()
                .map(ClusterMap.Member::name)
                .toList();
        return Timeline.of(spans, map, unheard);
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
