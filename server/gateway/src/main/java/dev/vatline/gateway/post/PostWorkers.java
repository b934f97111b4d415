package dev.vatline.gateway.post;

import dev.vatline.client.CallMemory;
import dev.vatline.client.ClientOptions;
import dev.vatline.client.Relay;
import dev.vatline.client.Worker;
import dev.vatline.node.ServicePosts;
import dev.vatline.node.outbound.PostClient;
import dev.vatline.node.telemetry.Version;
import dev.vatline.platform.Loop;
import dev.vatline.platform.netty.NettyLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's own workers: an ordinary client for each of its services that has had calls to post lately, all on one loop. */
public final class PostWorkers implements ServicePosts.Workers {
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** How long a worker that takes no more calls goes on trying to reach its service. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Duration PATIENCE_AT_A_STOP = Duration.ofSeconds(8);

    private static final int COPIES_OF_A_CALL = 4;

    private record Key(String service, int kernel) {}

    private record Running(Relay relay, Worker worker, Loop.Timer idleness) {}

    private final NettyLoop loop = NettyLoop.start("vatline-posts");
    private final Map<Key, Running> workers = new HashMap<>();

    /** Also those that only finish their posts, since the service or its kernel's lead has gone elsewhere. */
    private final Set<Worker> unfinished = new HashSet<>();

    private ServicePosts.@Nullable Site site;
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final CallMemory calls = new CallMemory(heapBytes / 4, HttpPoster.ATTEMPT_BYTES, COPIES_OF_A_CALL);
    private final ReplyMemory replies = new ReplyMemory(Math.max(heapBytes / 32, HttpPoster.MOST_REPLY_BYTES));
    private @Nullable PostClient http;
    private boolean isFinishing;

    @Override
    public void start(ServicePosts.Site node) {
        site = node;
    }

    @Override
    public void ensure(String service, int kernel) {
        Key key = new Key(service, kernel);
        loop.execute(() -> {
            if (isFinishing) {
                return;
            }
            Running running = workers.computeIfAbsent(key, this::startWorker);
            running.idleness.cancel();
            workers.put(
                    key,
                    new Running(running.relay, running.worker, loop.schedule(IDLE_NANOS, () -> stop(key, running))));
        });
    }

    @Override
    public CompletableFuture<Void> finish() {
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                        _ -> {
                            isFinishing = true;
                            return CompletableFuture.allOf(unfinished.stream()
                                    .map(worker -> worker.stop(PATIENCE_AT_A_STOP))
                                    .toArray(CompletableFuture<?>[]::new));
                        },
                        loop::execute);
    }

    @Override
    public void close() {
        loop.execute(() -> Optional.ofNullable(http).ifPresent(PostClient::close));
        loop.close();
    }

    private Running startWorker(Key key) {
        ServicePosts.Site node = Objects.requireNonNull(site);
        http = http == null ? new PostClient(Version.NAME) : http;
        var options = ClientOptions.of(List.of(node.address().get()), null, node.token())
                .onKernel(key.kernel);
        Relay relay = new Relay(options, loop, node.dialer(), new SecureRandom(), node.mostPacketBytes())
                .datingBy(node.clusterMillis());
        Worker worker = relay.serve(
                key.service,
                new HttpPoster(
                        http,
                        replies.new Share(),
                        new ReplySpool(node.spool()),
                        node.credentials(),
                        relay.scope(),
                        "service " + key.service),
                calls);
        unfinished.add(worker);
        node.hasWorkers().accept(true);
        var _ = worker.ended().whenComplete((_, _) -> {
            unfinished.remove(worker);
            node.hasWorkers().accept(!unfinished.isEmpty());
            forget(key, relay);
            relay.close();
        });
        return new Running(relay, worker, () -> {});
    }

    private void stop(Key key, Running running) {
        forget(key, running.relay);
        var _ = running.worker.stop(PATIENCE);
    }

    private void forget(Key key, Relay relay) {
        workers.computeIfPresent(key, (_, running) -> running.relay.equals(relay) ? null : running);
    }
}
