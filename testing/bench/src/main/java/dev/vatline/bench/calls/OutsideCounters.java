package dev.vatline.bench.calls;

import com.sun.net.httpserver.HttpServer;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Counters in this process, behind a service. Each caller has a lane for each counter, which gives the order that it would have
 * with a counter in a vat. A payload starts with its counter's number.
 */
final class OutsideCounters implements AutoCloseable {
    private static final String SERVICE = "counters";
    private static final int WORKERS = 2;
    private static final int CALLS_PER_WORKER = 512;
    private static final int POSTS = 192;

    interface Increment extends Remote {
        Promise<Long> increment(byte[] payload);
    }

    private final Client client;
    private final AtomicLongArray counts;
    private final Map<UUID, Long> answers = new ConcurrentHashMap<>();
    private final List<Runnable> closers = new ArrayList<>();

    OutsideCounters(CallsBench.Settings settings, LocalCluster cluster, Client client) throws IOException {
        this.client = client;
        counts = new AtomicLongArray(settings.objects());
        boolean isPosted = settings.source() == CallsBench.Source.SERVICE_POST;
        ServicePolicy policy = isPosted
                ? ServicePolicy.DEFAULT.withConcurrency(POSTS).postingTo(listen())
                : ServicePolicy.DEFAULT.withConcurrency(WORKERS * CALLS_PER_WORKER);
        client.await(client.frontDesk().createService(SERVICE, policy, Optional.empty()), Results.PATIENCE);
        client.await(
                client.frontDesk().move(Move.to(SERVICE, settings.kernelsPerNode(), Move.Authority.FORCED)),
                Results.PATIENCE);
        for (int number = 0; !isPosted && number < WORKERS; number++) {
            Client worker = Client.connect(cluster.clientOptions("eu").onKernel(settings.kernelsPerNode()));
            closers.add(worker::close);
            worker.serve(
                    SERVICE,
                    Increment.class,
                    payload -> Promise.of(increment(worker.callId(), payload)),
                    CALLS_PER_WORKER);
        }
    }

    List<Counter> lanesOf(int caller) {
        return Results.each(
                client,
                IntStream.range(0, counts.length()).boxed().toList(),
                key -> Promise.of(client.service(SERVICE, Counter.class, caller + " " + key)));
    }

    List<Long> counts() {
        return IntStream.range(0, counts.length()).mapToObj(counts::get).toList();
    }

    @Override
    public void close() {
        closers.forEach(Runnable::run);
        client.await(client.end(SERVICE), Results.PATIENCE);
    }

    private long increment(UUID key, byte[] payload) {
        Counter.Saved.check(payload);
        return answers.computeIfAbsent(
                key, _ -> counts.incrementAndGet(ByteBuffer.wrap(payload).getInt()));
    }

    private ServicePolicy.Endpoint listen() throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), POSTS, "/", exchange -> {
                    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                    byte[] payload =
                            Base64.getDecoder().decode(body.substring(body.indexOf('[') + 2, body.lastIndexOf('"')));
                    UUID key = UUID.fromString(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
                    byte[] answer = Long.toString(increment(key, payload)).getBytes(StandardCharsets.UTF_8);
                    exchange.sendResponseHeaders(200, answer.length);
                    exchange.getResponseBody().write(answer);
                    exchange.close();
                });
        server.start();
        closers.add(() -> server.stop(0));
        return new ServicePolicy.Endpoint(
                "http://127.0.0.1:" + server.getAddress().getPort(), Optional.empty());
    }
}
