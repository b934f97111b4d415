package dev.vatline.bench.web;

import dev.vatline.cluster.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket to the first node, which is sent the messages that the npm package sends, for methods that answer with a
 * count. Any thread can use it, and sending never blocks.
 */
public final class RpcSocket implements WebSocket.Listener, AutoCloseable {
    private static final int MAIN_OBJECT = 0;
    private static final Pattern RESOLVE = Pattern.compile("\\[\"resolve\",([0-9]+),([0-9]+)]");

    private final HttpClient http;
    private final Map<Integer, CompletableFuture<Long>> answers = new ConcurrentHashMap<>();
    private final StringBuilder message = new StringBuilder();

    /** The JDK takes a message only when it has sent the one before. */
    private CompletableFuture<WebSocket> lastSend;

    private volatile @Nullable Throwable breakage;
    private int lastId;

    public RpcSocket(LocalCluster cluster) {
        http = Web.client(cluster);
        lastSend = http.newWebSocketBuilder()
                .header("Authorization", Web.authorization(cluster))
                .buildAsync(URI.create("wss://" + cluster.nodes().getFirst().webAddress() + "/rpc"), this);
        Web.await(lastSend);
    }

    /** Returns the id by which the vat's first object is called. */
    public int lookup(String vat) {
        return push(MAIN_OBJECT, "lookup", "\"" + vat + "\"");
    }

    /** The arguments are in JSON, with commas between them. */
    public CompletableFuture<Long> call(int target, String method, String arguments) {
        int id = push(target, method, arguments);
        CompletableFuture<Long> answer = new CompletableFuture<>();
        answers.put(id, answer);
        send("[\"pull\"," + id + "]");
        Throwable error = breakage;
        return error == null ? answer : CompletableFuture.failedFuture(error);
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean isLast) {
        message.append(part);
        if (isLast) {
            resolve(message.toString());
            message.setLength(0);
        }
        socket.request(1);
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
        onError(socket, new IllegalStateException("the gateway closed the socket: " + code + " " + reason));
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
        breakage = error;
        answers.values().forEach(answer -> answer.completeExceptionally(error));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private void resolve(String text) {
        Matcher resolve = RESOLVE.matcher(text);
        CompletableFuture<Long> answer = resolve.matches() ? answers.remove(Integer.valueOf(resolve.group(1))) : null;
        if (answer == null) {
            throw new IllegalStateException("the gateway sent " + text);
        }
        send("[\"release\"," + resolve.group(1) + ",1]");
        answer.complete(Long.valueOf(resolve.group(2)));
    }

    private synchronized int push(int target, String method, String arguments) {
        send("[\"push\",[\"pipeline\"," + target + ",[\"" + method + "\"],[" + arguments + "]]]");
        return ++lastId;
    }

    private synchronized void send(String text) {
        lastSend = lastSend.thenCompose(socket -> socket.sendText(text, true));
    }
}
