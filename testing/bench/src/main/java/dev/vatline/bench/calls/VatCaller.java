package dev.vatline.bench.calls;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A caller in a vat. Each answer runs a saved continuation, which sends the next call. It reads the system's clock,
 * because a turn's own time is too coarse for calls that take less than a millisecond.
 */
final class VatCaller extends Durable<CallerSteps> implements Caller, CallerSteps {
    private static final int MAX_BUCKETS = 10_000;

    private final Table<Integer, Counter> counters = table();
    private final Table<Long, Long> latencies = table();
    private final long seed;
    private final int stride;
    private int objects;
    private boolean running;
    private boolean measuring;
    private long sent;
    private long answered;
    private long failed;
    private long checksum;

    /** @param stride one call in this many is timed */
    VatCaller(long seed, int stride) {
        this.seed = seed;
        this.stride = stride;
    }

    @Override
    public Promise<Void> meet(List<Counter> targets) {
        for (Counter counter : targets) {
            counters.put(objects++, counter);
        }
        return Promise.done();
    }

    @Override
    public Promise<Void> start(int window) {
        running = true;
        for (int i = 0; i < window; i++) {
            call();
        }
        return Promise.done();
    }

    @Override
    public void answered(Promise<Long> count, int key, long sentNanos) {
        answered++;
        if (count.succeeded()) {
            checksum += CallMath.term(key, count.get());
        } else {
            failed++;
        }
        if (sentNanos != 0) {
            long bucket = CallMath.bucket(System.nanoTime() - sentNanos);
            latencies.put(bucket, latencies.getOrDefault(bucket, 0L) + 1);
        }
        if (running) {
            call();
        }
    }

    @Override
    public Promise<Progress> measure(boolean on) {
        measuring = on;
        return Promise.of(new Progress(sent, answered, failed, checksum));
    }

    @Override
    public Promise<Progress> stop() {
        running = false;
        return measure(false);
    }

    @Override
    public Promise<Map<Long, Long>> latencies() {
        Map<Long, Long> all = new TreeMap<>();
        latencies.read(latencies.all(), MAX_BUCKETS).rows().forEach(row -> all.put(row.key(), row.value()));
        return Promise.of(all);
    }

    private void call() {
        long sentNanos = measuring && sent % stride == 0 ? System.nanoTime() : 0;
        int key = CallMath.key(seed, sent++, objects);
        Promise<Long> count = Objects.requireNonNull(counters.get(key))
                .increment(
                        ByteBuffer.allocate(Counter.PAYLOAD_BYTES).putInt(key).array());
        after(count).answered(count, key, sentNanos);
    }
}
