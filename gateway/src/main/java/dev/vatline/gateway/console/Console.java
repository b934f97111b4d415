package dev.vatline.gateway.console;

import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Reply;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.Routes;
import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.telemetry.Span;
import dev.vatline.node.telemetry.TraceId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** The web console: a page that anyone may load, and its data, which is for administrators. */
public final class Console {
    private static final Duration FRESHNESS = Duration.ofMillis(1_500);
    private static final int MAX_LEGS = 32;
    private static final Pattern FILE = Pattern.compile("/console/([a-z]+\\.(html|css|js))");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
            + " img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    /** Made at the first use, so that a node which is only asked for its health never loads it. */
    private static final class Json {
        static final JsonMapper MAPPER = new JsonMapper();

        static Reply reply(Object value) {
            return Reply.of(200, Reply.JSON, MAPPER.writeValueAsBytes(value));
        }
    }

    /** A trace in the list. */
    record Listed(String id, String session, String node, long startMillis) {}

    private final Node node;
    private final Shared<AdminReply> status;
    private final Shared<AdminReply> requests;

    private Console(Node node) {
        this.node = node;
        status = new Shared<>(FRESHNESS, reply -> node.administer(new AdminRequest.Status(), reply));
        requests = new Shared<>(FRESHNESS, reply -> node.administer(new AdminRequest.ListTraces(), reply));
    }

    public static void addRoutes(Routes routes, Node node) {
        var console = new Console(node);
        for (String path : List.of("/", "/console")) {
            routes.get(
                    path,
                    Access.ANYONE,
                    _ -> Reply.text(302, "See /console/\n")
                            .with("Location", "console/")
                            .now());
        }
        routes.get("/console/*", Access.ANYONE, request -> file(request.path()).now());
        routes.get("/console/api/overview", Access.ADMINISTRATOR, console::overview);
        routes.get("/console/api/traces", Access.ADMINISTRATOR, console::traces);
        routes.get("/console/api/trace", Access.ADMINISTRATOR, console::trace);
        routes.post("/console/api/sample", Access.ADMINISTRATOR, 0, console::sample);
    }

    private static Reply file(String path) {
        Matcher name = FILE.matcher(path.equals("/console/") ? "/console/index.html" : path);
        try (InputStream in = name.matches() ? Console.class.getResourceAsStream(name.group(1)) : null) {
            if (in == null) {
                throw new Rejection(404, "NotFound", "the console has no such file");
            }
            return Reply.of(200, TYPES.get(name.group(2)) + "; charset=utf-8", in.readAllBytes())
                    .with("Content-Security-Policy", POLICY);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletionStage<Reply> overview(Request request) {
        return status.get(request.loop())
                .thenApply(reply -> Json.reply(Overview.of(expect(AdminReply.Reports.class, reply))));
    }

    private CompletionStage<Reply> traces(Request request) {
        return requests.get(request.loop()).thenApply(reply -> {
            Map<TraceId, Listed> traces = new LinkedHashMap<>();
            for (Span span : expect(AdminReply.Spans.class, reply).spans().reversed()) {
                String name = node.charter().map().node(span.node()).name();
                traces.put(
                        span.trace(),
                        new Listed(span.trace().toString(), span.vat(), name, span.startMicros() / 1_000));
            }
            return Json.reply(traces.values());
        });
    }

    private CompletionStage<Reply> trace(Request request) {
        TraceId id = TraceId.parse(String.valueOf(request.parameter("id")));
        if (id == null) {
            throw new Rejection(400, "BadTraceId", "A trace's id is 32 hex digits.");
        }
        return ask(request, new AdminRequest.ReadTrace(id)).thenCompose(reply -> {
            List<Span> spans = expect(AdminReply.Spans.class, reply).spans();
            if (spans.isEmpty()) {
                throw new Rejection(
                        404,
                        "NoSuchTrace",
                        "No node has a span of that trace. It was not sampled, or newer spans have replaced it.");
            }
            return withFloor(request, Timeline.of(spans, node.charter().map())).thenApply(Json::reply);
        });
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

    private CompletionStage<Reply> sample(Request request) {
        return ask(request, new AdminRequest.Sample())
                .thenApply(reply -> Json.reply(expect(AdminReply.Done.class, reply)));
    }

    /** Completes on the request's loop. */
    private CompletableFuture<AdminReply> ask(Request request, AdminRequest question) {
        CompletableFuture<AdminReply> answer = new CompletableFuture<>();
        node.administer(question, reply -> request.loop().execute(() -> answer.complete(reply)));
        return answer;
    }

    private static <T extends AdminReply> T expect(Class<T> type, AdminReply reply) {
        if (reply instanceof AdminReply.Unavailable(String reason)) {
            throw new Rejection(503, "Unavailable", reason);
        }
        return type.cast(reply);
    }
}
