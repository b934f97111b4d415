package dev.vatline.bench.web;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Gathers keyed calls for a millisecond or until it has a hundred, and posts them to {@code /calls}. Any thread can use it. */
public final class Batcher implements AutoCloseable {
    private static final int MOST_CALLS = 100;
    private static final Pattern SUCCESS = Pattern.compile("\\{\"status\":200,\"result\":([0-9]+)}");

    private record Call(String json, CompletableFuture<Long> count) {}

    private final Poster poster;
    private List<Call> waiting = new ArrayList<>();

    public Batcher(Poster poster) {
        this.poster = poster;
    }

    /** As {@link Poster#call}. */
    public synchronized CompletableFuture<Long> call(String vat, String method, String arguments, String key) {
        var call = new Call(
                "{\"key\":\"" + key + "\",\"vat\":\"" + vat + "\",\"method\":\"" + method + "\",\"arguments\":["
                        + arguments + "]}",
                new CompletableFuture<>());
        List<Call> batch = waiting;
        batch.add(call);
        if (batch.size() == MOST_CALLS) {
            send(batch);
        } else if (batch.size() == 1) {
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS).execute(() -> send(batch));
        }
        return call.count;
    }

    @Override
    public void close() {
        poster.close();
    }

    private synchronized void send(List<Call> batch) {
        if (!batch.equals(waiting)) {
            return;
        }
        waiting = new ArrayList<>();
        var _ = poster.postBatch(batch.stream().map(Call::json).collect(Collectors.joining(",", "{\"calls\":[", "]}")))
                .thenAcceptAsync(body -> answer(batch, body))
                .exceptionally(failure -> {
                    batch.forEach(call -> call.count.completeExceptionally(failure));
                    return null;
                });
    }

    private static void answer(List<Call> batch, String body) {
        List<Long> counts = SUCCESS.matcher(body)
                .results()
                .map(found -> Long.valueOf(found.group(1)))
                .toList();
        if (counts.size() != batch.size()) {
            throw new IllegalStateException("a batch was answered with " + body);
        }
        for (int index = 0; index < counts.size(); index++) {
            batch.get(index).count.complete(counts.get(index));
        }
    }
}
