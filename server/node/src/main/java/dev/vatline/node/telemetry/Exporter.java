package dev.vatline.node.telemetry;

import dev.vatline.node.outbound.PostClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts spans to an OTLP/HTTP collector from a thread of its own. A slow or dead collector costs only spans. */
public final class Exporter implements AutoCloseable {
    static final int QUEUED_SPANS = 8_192;
    static final int BATCH_SPANS = 1_024;

    private static final Logger LOG = LoggerFactory.getLogger(Exporter.class);
    private static final Duration GATHER = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration LAST_CHANCE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
    private static final int ANSWER_BYTES = 1 << 20;
    private static final int ATTEMPTS = 5;
    private static final Set<Integer> RETRIED_STATUSES = Set.of(429, 502, 503, 504);

    private final URI collector;
    private final @Nullable String authorization;
    private final Map<String, String> resource;
    private final BlockingQueue<TraceSpan> queue = new LinkedBlockingQueue<>(QUEUED_SPANS);
    private final LongAdder exported = new LongAdder();
    private final LongAdder dropped = new LongAdder();
    private final LongAdder offered = new LongAdder();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("vatline-spans").unstarted(this::run);
    private boolean isFailing;

    private Exporter(URI collector, @Nullable String authorization, Map<String, String> resource) {
        this.collector = collector;
        this.authorization = authorization;
        this.resource = new TreeMap<>(resource);
        this.resource.put("service.version", Version.NAME);
    }

    /** Starts the thread. The resource is the attributes that say which node this is. */
    public static Exporter start(URI collector, @Nullable String authorization, Map<String, String> resource) {
        Exporter exporter = new Exporter(collector, authorization, resource);
        exporter.thread.start();
        return exporter;
    }

    /** Never waits. Any thread may call it. */
    public void offer(TraceSpan span) {
        offered.increment();
        if (!queue.offer(span)) {
            dropped.increment();
        }
    }

    public long exported() {
        return exported.sum();
    }

    public long dropped() {
        return dropped.sum();
    }

    /** Gives what is queued a moment to leave. */
    @Override
    public void close() {
        long deadlineNanos = System.nanoTime() + LAST_CHANCE.toNanos();
        while (exported() + dropped() < offered.sum() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(10_000_000);
        }
        thread.interrupt();
    }

    private void run() {
        try {
            // The HTTP client is slow to load, so it waits for the first span.
            List<TraceSpan> batch = nextBatch();
            try (PostClient http = new PostClient(Version.NAME)) {
                while (true) {
                    int kept = post(http, batch);
                    exported.add(kept);
                    dropped.add(batch.size() - kept);
                    batch = nextBatch();
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private List<TraceSpan> nextBatch() throws InterruptedException {
        List<TraceSpan> batch = new ArrayList<>(List.of(queue.take()));
        if (queue.size() < BATCH_SPANS) {
            Thread.sleep(GATHER);
        }
        queue.drainTo(batch, BATCH_SPANS - 1);
        return batch;
    }

    /** Returns how many of the spans the collector kept. */
    private int post(PostClient http, List<TraceSpan> batch) throws InterruptedException {
        byte[] body = Otlp.encode(resource, batch);
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
            Duration asked = Duration.ZERO;
            try {
                PostClient.Reply answer = send(http, body);
                if (answer.status() / 100 == 2) {
                    int rejected = Math.clamp(Otlp.rejectedSpans(answer.body()), 0, batch.size());
                    note(rejected == 0 ? null : "it rejected " + rejected + " of " + batch.size());
                    return batch.size() - rejected;
                }
                note("it answered " + answer.status());
                if (!RETRIED_STATUSES.contains(answer.status())) {
                    return 0;
                }
                asked = answer.pause();
            } catch (ExecutionException | TimeoutException e) {
                note(Objects.requireNonNullElse(e.getCause(), e).toString());
            }
            Thread.sleep(pauseAfter(attempt, asked, ThreadLocalRandom.current()));
        }
        return 0;
    }

    private PostClient.Reply send(PostClient http, byte[] body)
            throws InterruptedException, ExecutionException, TimeoutException {
        var answer = new FutureTask<>(() -> {
            HttpPost request = PostClient.request(collector.toString(), body);
            request.setHeader("Content-Type", "application/x-protobuf");
            if (authorization != null) {
                request.setHeader("Authorization", authorization);
            }
            return http.send(request, (_, in) -> in.readNBytes(ANSWER_BYTES));
        });
        Thread.startVirtualThread(answer);
        try {
            return answer.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            answer.cancel(true);
        }
    }

    /** Its own part varies by chance, so that the nodes do not all come back at once. */
    static Duration pauseAfter(int attempt, Duration asked, RandomGenerator random) {
        long millis = GATHER.toMillis() << attempt;
        Duration own = Duration.ofMillis(random.nextLong(millis * 3 / 4, millis * 5 / 4));
        return Collections.max(List.of(own, Collections.min(List.of(asked, LONGEST_PAUSE))));
    }

    /** Logs once when the collector fails, and once when it is back. */
    private void note(@Nullable String problem) {
        if (problem != null && !isFailing) {
            LOG.warn("Cannot export spans to {}: {}", collector, problem);
        } else if (problem == null && isFailing) {
            LOG.info("Exporting spans to {} again", collector);
        }
        isFailing = problem != null;
    }
}
