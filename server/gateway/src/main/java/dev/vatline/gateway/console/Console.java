package dev.vatline.gateway.console;

import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web console: a page that anyone may load, and its data, which is for administrators. */
public final class Console {
    private static final Duration FRESHNESS = Duration.ofMillis(1_500);
    private static final Pattern FILE = Pattern.compile("/console/([a-z]+\\.(html|css|js))");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
            + " img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    private final Shared<AdminReply> status;
    private final BacklogWatch backlogs;

    private Console(Node node) {
        status = new Shared<>(FRESHNESS, reply -> node.administer(new AdminRequest.Status(), reply));
        backlogs = new BacklogWatch(node);
    }

    public static void addRoutes(WebRoutes routes, Node node) {
        var console = new Console(node);
        var traces = new Traces(node, FRESHNESS);
        var waiting = new WaitingWork(node);
        for (String path : List.of("/", "/console")) {
            routes.get(
                    path,
                    Access.ANYONE,
                    _ -> HttpReply.text(302, "See /console/\n")
                            .with("Location", "console/")
                            .now());
        }
        routes.get("/console/*", Access.ANYONE, request -> file(request.path()).now());
        routes.get("/console/api/overview", Access.OBSERVER, console::overview);
        routes.get("/console/api/traces", Access.OBSERVER, traces::list);
        routes.get("/console/api/trace", Access.OBSERVER, traces::draw);
        routes.post("/console/api/sample", Access.OBSERVER, 0, traces::sample);
        routes.get("/console/api/waiting", Access.OBSERVER, waiting::list);
        routes.get("/console/api/why", Access.OBSERVER, waiting::why);
    }

    private static HttpReply file(String path) {
        Matcher name = FILE.matcher(path.equals("/console/") ? "/console/index.html" : path);
        try (InputStream in = name.matches() ? Console.class.getResourceAsStream(name.group(1)) : null) {
            if (in == null) {
                throw new Rejection(404, "NotFound", "the console has no such file");
            }
            return HttpReply.of(200, TYPES.get(name.group(2)) + "; charset=utf-8", in.readAllBytes())
                    .with("Content-Security-Policy", POLICY);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletionStage<HttpReply> overview(Request request) {
        return status.get(request.loop())
                .thenApply(reply -> Answers.expect(AdminReply.Reports.class, reply))
                .thenApply(reports -> Answers.json(Overview.of(reports, backlogs.latest(reports))));
    }
}
