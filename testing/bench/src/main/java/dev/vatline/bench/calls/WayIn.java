package dev.vatline.bench.calls;

import dev.vatline.bench.load.Mix;
import dev.vatline.bench.web.Batcher;
import dev.vatline.bench.web.Poster;
import dev.vatline.bench.web.RpcSocket;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a caller outside the cluster reaches the counters. By each way, an increment is one call with the same payload.
 *
 * @param increment takes a counter's number, and answers with its new count
 */
record WayIn(IntFunction<CompletableFuture<Long>> increment, Runnable closer) implements AutoCloseable {
    private static final byte[] PAYLOAD = new byte[Counter.PAYLOAD_BYTES];
    private static final String JSON_PAYLOAD = "\"" + Base64.getEncoder().encodeToString(PAYLOAD) + "\"";

    /** The counters were dealt out in turn among the vats with these names. */
    static WayIn open(
            CallsBench.Settings settings,
            LocalCluster cluster,
            Client client,
            List<String> vats,
            List<Counter> counters) {
        Supplier<String> keys = newKeys(settings.seed());
        return switch (settings.source()) {
            case VATS, SERVICE, SERVICE_POST, CLIENT ->
                new WayIn(counter -> client.future(counters.get(counter).increment(PAYLOAD)), () -> {});
            case ONCE ->
                new WayIn(
                        counter -> client.future(client.once(
                                keys.get(), () -> counters.get(counter).increment(PAYLOAD))),
                        () -> {});
            case POST -> posts(new Poster(cluster), vats, () -> null);
            case KEYED_POST -> posts(new Poster(cluster), vats, keys);
            case KEYED_BATCH -> batches(new Batcher(new Poster(cluster)), vats, keys);
            case WEBSOCKET -> socket(new RpcSocket(cluster), vats);
        };
    }

    @Override
    public void close() {
        closer.run();
    }

    private static WayIn posts(Poster poster, List<String> vats, Supplier<? extends @Nullable String> keys) {
        return new WayIn(
                counter -> poster.call(
                        vats.get(counter % vats.size()), "increment", counter + "," + JSON_PAYLOAD, keys.get()),
                poster::close);
    }

    private static WayIn batches(Batcher batcher, List<String> vats, Supplier<String> keys) {
        return new WayIn(
                counter -> batcher.call(
                        vats.get(counter % vats.size()), "increment", counter + "," + JSON_PAYLOAD, keys.get()),
                batcher::close);
    }

    private static WayIn socket(RpcSocket socket, List<String> vats) {
        List<Integer> ids = vats.stream().map(socket::lookup).toList();
        return new WayIn(
                counter -> socket.call(ids.get(counter % vats.size()), "increment", counter + "," + JSON_PAYLOAD),
                socket::close);
    }

    /** They look random, as users' keys do, and never repeat. */
    private static Supplier<String> newKeys(long seed) {
        AtomicLong count = new AtomicLong();
        return () -> {
            long number = count.incrementAndGet();
            return new UUID(Mix.of(seed, number), Mix.of(~seed, number)).toString();
        };
    }
}
