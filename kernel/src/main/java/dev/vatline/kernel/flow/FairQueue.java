package dev.vatline.kernel.flow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Says which flow goes next, by fair queueing. Each flow is charged what it uses, and the one whose charges would be lowest
 * after its next piece of work goes first. So busy flows get equal shares, and a small piece never waits for a round of large
 * ones.
 *
 * <p>A piece's cost is known only afterwards, so it is expected to equal the flow's largest recent one. A flow is <em>heavy</em>
 * if that is a quantum or more. The caller can have heavy flows wait while the others go on.
 */
public final class FairQueue {
    public static final long NONE = -1;

    /** One very large piece counts as no more than this many quanta, or its flow would wait for ever among many others. */
    private static final int MOST_QUANTA = 64;

    /** Past this many, idle flows are forgotten with what they owe. */
    private static final int REMEMBERED_FLOWS = 4096;

    /** A flow's expected cost halves this often while its pieces are smaller than that. It does not fall while the flow is idle. */
    private static final long HALVING_MILLIS = 1_000;

    /** The level rises by at least this fraction of each flow's share, so that a stream of new flows starves no other. */
    private static final int SLOWEST_RISE = 4;

    /** One flow's account. Charges are points on one scale, on which {@link #level} only rises. */
    private static final class Flow {
        final long id;
        long charged;
        long expected;
        long expectedMillis;
        long lastNanos;
        long arrival;
        boolean isNew = true;
        boolean isActive;

        Flow(long id, long expected) {
            this.id = id;
            this.expected = expected;
        }
    }

    private static final Comparator<Flow> ORDER = (one, other) -> {
        int order = Long.compare(one.charged + one.expected, other.charged + other.expected);
        return order != 0 ? order : Long.compare(one.arrival, other.arrival);
    };

    private final long quantum;
    private final Map<Long, Flow> flows = new HashMap<>();
    private final Queue<Flow> light = new PriorityQueue<>(ORDER);
    private final Queue<Flow> heavy = new PriorityQueue<>(ORDER);
    private @Nullable Flow serving;

    /** A flow that wakes is charged at least this, so it cannot save up while idle. It still goes ahead of the flows that wait. */
    private long level;

    private long arrivals;
    private long nowMillis;

    public FairQueue(long quantum) {
        this.quantum = quantum;
    }

    public void setTime(long millis) {
        nowMillis = millis;
    }

    /** Says that a flow has work. */
    public void wake(long id) {
        Flow flow = flows.get(id);
        if (flow == null) {
            if (flows.size() > REMEMBERED_FLOWS + 2 * (light.size() + heavy.size())) {
                flows.values().removeIf(idle -> !idle.isActive);
            }
            flow = new Flow(id, quantum / 2);
            flows.put(id, flow);
        }
        if (!flow.isActive) {
            flow.isActive = true;
            flow.charged = Math.max(flow.charged, level);
            enqueue(flow);
        }
    }

    public boolean hasFlow(boolean admitsHeavy) {
        return !light.isEmpty() || (admitsHeavy && !heavy.isEmpty());
    }

    /** The flow to serve, or {@link #NONE}. A flow must be {@linkplain #served charged} before the next is taken. */
    public long take(boolean admitsHeavy) {
        boolean isHeavyFirst = admitsHeavy
                && !heavy.isEmpty()
                && (light.isEmpty() || ORDER.compare(heavy.element(), light.element()) < 0);
        serving = (isHeavyFirst ? heavy : light).poll();
        return serving == null ? NONE : serving.id;
    }

    /** Charges the flow that was taken. */
    public void served(long cost, boolean hasMore) {
        charge(cost, cost, hasMore);
    }

    /**
     * As {@link #served}, for work on the processor. A slow slice may have been a pause of the whole process, so only the
     * quicker of two in a row shows what the flow is like. Returns the cost of the work if it was heavy, or else zero.
     */
    public long worked(long elapsedNanos, long handledBytes, boolean hasMore) {
        Flow flow = Objects.requireNonNull(serving);
        long sureNanos = Math.min(elapsedNanos, flow.lastNanos);
        flow.lastNanos = elapsedNanos;
        long nanos = Math.max(sureNanos, Math.clamp(elapsedNanos, Costs.LEAST_SLICE_NANOS, quantum));
        long cost = Costs.nanos(nanos, handledBytes);
        long weight = Costs.weight(sureNanos, handledBytes);
        charge(cost, weight, hasMore);
        return weight >= quantum ? cost : 0;
    }

    private void charge(long cost, long weight, boolean hasMore) {
        Flow flow = Objects.requireNonNull(serving);
        serving = null;
        long counted = Math.min(cost, MOST_QUANTA * quantum);
        long waiting = (long) light.size() + heavy.size();
        long leastRise = Math.ceilDiv(counted, SLOWEST_RISE * (waiting + 1));
        level = Math.max(level + leastRise, flow.charged + Math.min(0, flow.expected - quantum));
        flow.charged += counted;
        expect(flow, Math.min(weight, MOST_QUANTA * quantum));
        flow.isActive = hasMore;
        if (hasMore) {
            enqueue(flow);
        }
    }

    private void expect(Flow flow, long weight) {
        if (flow.isNew || weight >= flow.expected) {
            flow.isNew = false;
            flow.expected = weight;
            flow.expectedMillis = nowMillis;
        } else if (nowMillis - flow.expectedMillis >= HALVING_MILLIS) {
            flow.expected = Math.max(weight, flow.expected / 2);
            flow.expectedMillis = nowMillis;
        }
    }

    private void enqueue(Flow flow) {
        flow.arrival = arrivals++;
        (flow.expected >= quantum ? heavy : light).add(flow);
    }
}
