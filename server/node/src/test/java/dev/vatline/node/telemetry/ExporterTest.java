package dev.vatline.node.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTracePartialSuccess;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExporterTest {
    private static final TraceSpan SPAN = new TraceSpan(
            new TraceId(1, 2),
            3,
            0,
            TraceSpan.Kind.CALL,
            0,
            0,
            "bank",
            "open",
            "",
            List.of(),
            0,
            TraceSpan.Sequels.NONE,
            5,
            6,
            7);

    /** The status of each answer. The collector hangs until there is one. */
    private final BlockingQueue<Integer> statuses = new LinkedBlockingQueue<>();

    private final BlockingQueue<String> authorizations = new LinkedBlockingQueue<>();
    private volatile byte[] answer = {};
    private HttpServer collector;
    private Exporter exporter;

    @BeforeEach
    void start() throws IOException {
        collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.sendResponseHeaders(statuses.take(), 0);
                exchange.getResponseBody().write(answer);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        collector.start();
        exporter = Exporter.start(
                URI.create("http://localhost:" + collector.getAddress().getPort() + "/"), "Bearer key", Map.of());
    }

    @AfterEach
    void stop() {
        statuses.addAll(Collections.nCopies(100, 200));
        exporter.close();
        collector.stop(0);
    }

    @Test
    void triesAgainWhenTheCollectorIsBusyButNotWhenItRefuses() throws InterruptedException {
        statuses.addAll(List.of(503, 200, 400));
        exporter.offer(SPAN);
        awaitSettled(1);
        exporter.offer(SPAN);
        awaitSettled(2);

        assertThat(List.of(exporter.exported(), exporter.dropped())).containsExactly(1L, 1L);
        assertThat(authorizations).hasSize(3).containsOnly("Bearer key");
    }

    @Test
    void keepsOnlySoManySpansForACollectorThatHangs() throws InterruptedException {
        exporter.offer(SPAN);
        authorizations.take();
        for (int i = 0; i < Exporter.QUEUED_SPANS + 500; i++) {
            exporter.offer(SPAN);
        }
        assertThat(exporter.dropped()).isEqualTo(500);

        statuses.addAll(Collections.nCopies(100, 200));
        awaitSettled(1 + Exporter.QUEUED_SPANS + 500);
        assertThat(exporter.exported()).isEqualTo(1 + Exporter.QUEUED_SPANS);
    }

    @Test
    void spansThatTheCollectorRejectsCountAsDropped() throws InterruptedException {
        answer = ExportTraceServiceResponse.newBuilder()
                .setPartialSuccess(ExportTracePartialSuccess.newBuilder().setRejectedSpans(1))
                .build()
                .toByteArray();
        statuses.add(200);
        exporter.offer(SPAN);
        awaitSettled(1);

        assertThat(List.of(exporter.exported(), exporter.dropped())).containsExactly(0L, 1L);
    }

    @Test
    void aCollectorCanAskForAPauseOfUpToAMinute() {
        var random = new Random(1);
        assertThat(Exporter.pauseAfter(1, Duration.ofSeconds(5), random)).hasSeconds(5);
        assertThat(Exporter.pauseAfter(1, Duration.ofDays(1), random)).hasMinutes(1);
        assertThat(Exporter.pauseAfter(1, Duration.ZERO, random))
                .isBetween(Duration.ofMillis(300), Duration.ofMillis(500))
                .isNotEqualTo(Exporter.pauseAfter(1, Duration.ZERO, random));
    }

    @Test
    void spansThatWereAcceptedWithAnOversizedAnswerAreNotSentAgain() throws InterruptedException {
        answer = new byte[2 << 20];
        statuses.addAll(Collections.nCopies(5, 200));
        exporter.offer(SPAN);
        awaitSettled(1);

        assertThat(exporter.exported()).isOne();
        assertThat(authorizations).hasSize(1);
    }

    private void awaitSettled(int spans) throws InterruptedException {
        while (exporter.exported() + exporter.dropped() < spans) {
            Thread.sleep(10);
        }
    }
}
