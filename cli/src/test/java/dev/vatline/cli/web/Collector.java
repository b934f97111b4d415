package dev.vatline.cli.web;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Takes OTLP/HTTP posts, and reads them with OpenTelemetry's own classes. */
final class Collector implements AutoCloseable {
    final BlockingQueue<ResourceSpans> received = new LinkedBlockingQueue<>();
    private final HttpServer server;

    Collector() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/traces", exchange -> {
                    try (exchange) {
                        boolean isProtobuf = "application/x-protobuf"
                                .equals(exchange.getRequestHeaders().getFirst("Content-Type"));
                        if (isProtobuf) {
                            received.addAll(ExportTraceServiceRequest.parseFrom(exchange.getRequestBody())
                                    .getResourceSpansList());
                        }
                        exchange.sendResponseHeaders(isProtobuf ? 200 : 415, -1);
                    }
                });
        server.start();
    }

    String url() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
