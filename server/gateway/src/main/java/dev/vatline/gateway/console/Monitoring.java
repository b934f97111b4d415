package dev.vatline.gateway.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.node.WebPort;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.telemetry.Exporter;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** What a supervisor, a load balancer and Prometheus ask of one node. None of it involves another node. */
public final class Monitoring {
    private static final Duration FRESHNESS = Duration.ofMillis(250);
    private static final long PATIENCE_SECONDS = 5;

    private final WebPort.Site site;
    private final Shared<NodeReport> report;

    private Monitoring(WebPort.Site site) {
        this.site = site;
        report = new Shared<>(FRESHNESS, site.node()::report);
    }

    public static void addRoutes(WebRoutes routes, WebPort.Site site) {
        var monitoring = new Monitoring(site);
        routes.get("/healthz", Access.ANYONE, request -> monitoring.answer(request, _ -> HttpReply.text(200, "ok\n")));
        routes.get("/readyz", Access.BALANCER, request -> monitoring.answer(request, monitoring::readiness));
        routes.get(
                "/metrics",
                Access.MONITOR,
                request -> monitoring.answer(request, now -> monitoring.metrics(request, now)));
    }

    private CompletionStage<HttpReply> answer(Request request, Function<NodeReport, HttpReply> reply) {
        return report.get(request.loop())
                .thenApply(reply)
                .completeOnTimeout(
                        HttpReply.text(503, "a loop of this node is stuck\n"), PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    /** Anyone may ask, so it gives no details. */
    private HttpReply readiness(NodeReport now) {
        return site.node().isReady(now)
                ? HttpReply.text(200, "ready\n")
                : HttpReply.text(503, "not ready: `vatline status` says why\n");
    }

    private HttpReply metrics(Request request, NodeReport now) {
        Grant grant = request.caller().token().grant();
        Exposition out = new Exposition();
        out.gauge("vatline_node_info", "Which node this is.")
                .add(
                        1,
                        "cluster",
                        site.node().metadata().map().cluster(),
                        "node",
                        site.config().name(),
                        "region",
                        site.config().region(),
                        "version",
                        now.vitals().version());
        out.gauge("vatline_ready", "Whether /readyz answers 200.")
                .add(site.node().isReady(now) ? 1 : 0);
        out.gauge(
                "vatline_certificate_expiry_timestamp_seconds",
                "When a certificate that this node started with expires.");
        site.certificateExpiries()
                .get()
                .forEach((kind, expiry) -> out.add(expiry.getEpochSecond(), "certificate", kind));
        NodeMetrics.writeMap(now, site.node().metadata().map(), out);
        NodeMetrics.write(now, source -> grant.may(Role.OBSERVE) || grant.mayLookUp(source), out);
        if (grant.may(Role.OBSERVE)) {
            NodeMetrics.writeMethods(now.vitals().methods(), out);
        }
        Exporter exporter = site.exporter();
        if (exporter != null) {
            out.counter("vatline_spans_exported_total", "Spans that the collector accepted.")
                    .add(exporter.exported());
            out.counter("vatline_spans_dropped_total", "Spans that the collector refused, or was too slow for.")
                    .add(exporter.dropped());
        }
        JvmMetrics.write(out);
        return HttpReply.of(200, Exposition.TYPE, out.toString().getBytes(UTF_8));
    }
}
