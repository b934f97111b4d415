package dev.vatline.bench.calls;

import dev.vatline.api.Promise;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A caller outside the cluster. Each answer's callback sends the next call. */
final class ClientCaller implements Caller {
    private final WayIn way;
    private final Consumer<String> progress;
    private final long seed;
    private final int stride;
    private final Map<Long, Long> latencies = new TreeMap<>();
    private int counters;
    private boolean running;
    private boolean measuring;
    private boolean sending;
    private int owed;
    private long sent;
    private long answered;
    private long failed;
    private long checksum;

    ClientCaller(WayIn way, long seed, int stride, Consumer<String> progress) {
        this.way = way;
        this.progress = progress;
        this.seed = seed;
        this.stride = stride;
    }

    @Override
    public synchronized Promise<Void> meet(List<Counter> targets) {
        counters += targets.size();
        return Promise.done();
    }

    @Override
    public synchronized Promise<Void> start(int window) {
        running = true;
        owed = 0;
        send(window);
        return Promise.done();
    }

    @Override
    public synchronized Promise<Progress> measure(boolean on) {
        measuring = on;
        return Promise.of(new Progress(sent, answered, failed, checksum));
    }

    @Override
    public synchronized Promise<Progress> stop() {
        running = false;
        return measure(false);
    }

    @Override
    public synchronized Promise<Map<Long, Long>> latencies() {
        return Promise.of(Map.copyOf(latencies));
    }

    /** A future that is already complete runs its callback at once, so this loops where it would recurse. */
    private void send(int calls) {
        owed += calls;
        if (sending) {
            return;
        }
        sending = true;
        for (; owed > 0 && running; owed--) {
            long sentNanos = measuring && sent % stride == 0 ? System.nanoTime() : 0;
            int key = CallMath.key(seed, sent++, counters);
            var _ = way.increment()
                    .apply(key)
                    .whenComplete((count, failure) -> answered(count, failure, key, sentNanos));
        }
        sending = false;
    }

    private synchronized void answered(@Nullable Long count, @Nullable Throwable failure, int key, long sentNanos) {
        answered++;
        if (count == null) {
            if (failed++ == 0) {
                progress.accept("a call failed: " + failure);
            }
            running = false;
        } else {
            checksum += CallMath.term(key, count);
        }
        if (sentNanos != 0) {
            latencies.merge(CallMath.bucket(System.nanoTime() - sentNanos), 1L, Long::sum);
        }
        send(1);
    }
}
