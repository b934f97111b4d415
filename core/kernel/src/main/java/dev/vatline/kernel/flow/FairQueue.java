package dev.vatline.kernel.flow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says which flow goes next, by fair queueing. Each flow is charged what it uses, and the one whose charges would be lowest
 * after its next piece of work goes first. So busy flows get equal shares, and a small piece never waits for a round of large
 * ones.
 *
 * <p>A piece's cost is known only afterwards. A flow is <em>heavy</em> if a recent one cost a quantum or more, and is expected to do
 * that again. The caller can have heavy flows wait while the others go on. A light flow is expected to cost its average.
 *
 * <p>Among hundreds of flows, an equal share of the processor is less than a few small calls need. So a flow that often runs out
 * of work is let off a little of its charges. See journal/light-among-many.md.
 */
public final class FairQueue<F extends FairQueue.Flow> {
    public static final long NONE = -1;

    /** One very large piece counts as no more than this many quanta, or its flow would wait for ever among many others. */
    private static final int MOST_QUANTA = 64;

    /** Past this many, idle flows are forgotten with what they owe. */
    private static final int REMEMBERED_FLOWS = 4096;

    /** A heavy flow's expected cost halves this often while its pieces are smaller than that. It does not fall while the flow is idle. */
    private static final long HALVING_MILLIS = 1_000;

    /** The level rises by at least this fraction of each flow's share, so that a stream of new flows starves no other. */
    private static final int SLOWEST_RISE = 4;

    /** A flow that wakes can be let off one part in this many of all work since it last did. A backlog earns nothing. */
    private static final int FREE_PARTS = 8;

    /** It can save that up, to pay for a slice that a pause of the process has made long. */
    private static final int MOST_FREE_QUANTA = 2;

    /** A light flow's average is over about this many pieces. */
    private static final int AVERAGED_PIECES = 4;

    /** One flow's account. Charges are points on one scale, on which {@link #level} only rises. */
    public static class Flow {
        public final long id;
        private long charged;
        private long expected;
        private long expectedMillis;
        private long wokenAt;
        private long free;
        private long lastNanos;
        private long arrival;
        private boolean isNew = true;
        private boolean isActive;
        private boolean isForgotten;

        public Flow(long id) {
            this.id = id;
        }

        /** Whether its queue has dropped it. Whoever has kept it must then {@linkplain FairQueue#flow ask again}. */
        public boolean isForgotten() {
            return isForgotten;
        }

        private boolean forgetIfIdle() {
            isForgotten = !isActive;
            return isForgotten;
        }
    }

    private static final Comparator<Flow> ORDER = (one, other) -> {
        int order = Long.compare(one.charged + one.expected, other.charged + other.expected);
        return order != 0 ? order : Long.compare(one.arrival, other.arrival);
    };

    private final long quantum;
    private final LongFunction<F> opener;
    private final Map<Long, F> flows = new HashMap<>();
    private final Queue<F> light = new PriorityQueue<>(ORDER);
    private final Queue<F> heavy = new PriorityQueue<>(ORDER);
    private @Nullable F serving;

    /** A flow that wakes is charged at least this, so it cannot save up while idle. It still goes ahead of the flows that wait. */
    private long level;

    /** The cost of all work on the processor. */
    private long worked;

    private long arrivals;
    private long nowMillis;

    public FairQueue(long quantum, LongFunction<F> opener) {
        this.opener = opener;
        this.quantum = quantum;
    }

    public void setTime(long millis) {
        nowMillis = millis;
    }

    /** A flow's account, which is opened if it has none. */
    public F flow(long id) {
        F flow = flows.get(id);
        if (flow == null) {
            if (flows.size() > REMEMBERED_FLOWS + 2 * (light.size() + heavy.size())) {
                flows.values().removeIf(Flow::forgetIfIdle);
            }
            flow = opener.apply(id);
            ((Flow) flow).expected = quantum / 2;
            flows.put(id, flow);
        }
        return flow;
    }

    /** Says that a flow has work. */
    public void wake(long id) {
        wake(flow(id));
    }

    public void wake(F woken) {
        Flow flow = woken;
        if (!flow.isActive) {
            flow.isActive = true;
            flow.free = Math.min(flow.free + (worked - flow.wokenAt) / FREE_PARTS, MOST_FREE_QUANTA * quantum);
            flow.wokenAt = worked;
            letOff(flow);
            flow.charged = Math.max(flow.charged, level);
            enqueue(woken);
        }
    }

    /** The flow that was taken. */
    public F serving() {
        return Objects.requireNonNull(serving);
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
        Flow flow = serving();
        long sureNanos = Math.min(elapsedNanos, flow.lastNanos);
        flow.lastNanos = elapsedNanos;
        long nanos = Math.max(sureNanos, Math.clamp(elapsedNanos, Costs.LEAST_SLICE_NANOS, quantum));
        long cost = Costs.nanos(nanos, handledBytes);
        long weight = Costs.weight(sureNanos, handledBytes);
        worked += cost;
        charge(cost, weight, hasMore);
        return weight >= quantum ? cost : 0;
    }

    private void letOff(Flow flow) {
        long used = Math.clamp(flow.charged - level, 0, flow.free);
        flow.charged -= used;
        flow.free -= used;
    }

    private void charge(long cost, long weight, boolean hasMore) {
        F served = serving();
        Flow flow = served;
        serving = null;
        long counted = Math.min(cost, MOST_QUANTA * quantum);
        long waiting = (long) light.size() + heavy.size();
        long leastRise = Math.ceilDiv(counted, SLOWEST_RISE * (waiting + 1));
        level = Math.max(level + leastRise, flow.charged + Math.min(0, flow.expected - quantum));
        flow.charged += counted;
        expect(flow, Math.min(weight, MOST_QUANTA * quantum));
        flow.isActive = hasMore;
        if (hasMore) {
            if (flow.expected < quantum) {
                letOff(flow);
            }
            enqueue(served);
        }
    }

    private void expect(Flow flow, long weight) {
        if (!flow.isNew && Math.max(weight, flow.expected) < quantum) {
            flow.expected += (weight - flow.expected) / AVERAGED_PIECES;
        } else if (flow.isNew || weight >= flow.expected) {
            flow.isNew = false;
            flow.expected = weight;
            flow.expectedMillis = nowMillis;
        } else if (nowMillis - flow.expectedMillis >= HALVING_MILLIS) {
            flow.expected = Math.max(weight, flow.expected / 2);
            flow.expectedMillis = nowMillis;
        }
    }

    private void enqueue(F ready) {
        Flow flow = ready;
        flow.arrival = arrivals++;
        (flow.expected >= quantum ? heavy : light).add(ready);
    }
}
