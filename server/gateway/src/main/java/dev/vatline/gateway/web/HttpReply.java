package dev.vatline.gateway.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** The answer to a request. */
public sealed interface HttpReply {
    String JSON = "application/json";
    String TEXT = "text/plain; charset=utf-8";

    /** It is not cached, unless its headers say otherwise. */
    record Content(int status, String type, byte[] body, Map<String, String> headers) implements HttpReply {
        public Content with(String header, String value) {
            Map<String, String> more = new LinkedHashMap<>(headers);
            more.put(header, value);
            return new Content(status, type, body, more);
        }
    }

    /** Turns the connection into a WebSocket, whose whole messages and control frames go to the handler. */
    record Upgrade(int messageBytes, ChannelHandler handler) implements HttpReply {}

    static Content of(int status, String type, byte[] body) {
        return new Content(status, type, body, Map.of());
    }

    static Content text(int status, String text) {
        return of(status, TEXT, text.getBytes(UTF_8));
    }

    /** For a handler that has its answer at once. */
    default CompletionStage<HttpReply> now() {
        return CompletableFuture.completedFuture(this);
    }
}
