package dev.vatline.bench.calls;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;
import java.util.Map;

/** Keeps a fixed number of increments in flight. */
interface Caller extends Remote {
    /**
     * What a caller has done.
     *
     * @param checksum the sum of {@link CallMath#term} over the answers
     */
    record Progress(long sent, long answered, long failed, long checksum) {}

    /** Adds counters to those that it chooses from. */
    Promise<Void> meet(List<Counter> counters);

    Promise<Void> start(int window);

    /** Starts or stops the sampling of latencies. */
    Promise<Progress> measure(boolean on);

    /** Sends no more. The calls in flight still finish. */
    Promise<Progress> stop();

    /** How many sampled calls took each time, in nanoseconds to within one percent. */
    Promise<Map<Long, Long>> latencies();
}
