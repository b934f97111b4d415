package dev.vatline.bench.calls;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A caller outside the cluster, which measures the Java client. Each answer's callback sends the next call. */
final class ClientCaller implements Caller {
    private final Client client;
    private final long seed;
    private final int stride;
    private final byte[] payload = new byte[Counter.PAYLOAD_BYTES];
    private final Map<Long, Long> latencies = new TreeMap<>();
    private final List<Counter> counters = new ArrayList<>();
    private boolean running;
    private boolean measuring;
    private boolean sending;
    private int owed;
    private long sent;
    private long answered;
    private long failed;
    private long checksum;

    ClientCaller(Client client, long seed, int stride) {
        this.client = client;
        this.seed = seed;
        this.stride = stride;
    }

    @Override
    public synchronized Promise<Void> meet(List<Counter> targets) {
        counters.addAll(targets);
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
            int key = CallMath.key(seed, sent++, counters.size());
            var _ = client.future(counters.get(key).increment(payload))
                    .whenComplete((count, _) -> answered(count, key, sentNanos));
        }
        sending = false;
    }

    private synchronized void answered(@Nullable Long count, int key, long sentNanos) {
        answered++;
        if (count == null) {
            failed++;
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
