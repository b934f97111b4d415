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
 * <p>A piece's cost is known only afterwards. A flow is <em>heavy</em> if a recent one was a quantum or more in size, and is expected to do
 * that again. Time goes only by its average, since any flow is slow while the process is interrupted. The caller can have heavy flows wait
 * while the others go on.
 *
 * <p>Among hundreds of flows, an equal share of the processor is less than a few small calls need. So an eighth of the processor is
 * set aside to let light flows off their charges, and those with the smallest pieces have first call on it. Every busy flow keeps an
 * equal share of the rest. See journal/design/light-among-many.md.
 */
public final class FairQueue<F extends FairQueue.Flow> {
    public static final long NONE = -1;

    /** One very large piece counts as no more than this many quanta, or its flow would wait for ever among many others. */
    private static final int MOST_QUANTA = 64;

    /** Past this many, idle flows are forgotten with what they owe. */
    private static final int REMEMBERED_FLOWS = 4096;

    /** A heavy flow's expected size halves this often while its pieces are smaller than that. It does not fall while the flow is idle. */
    private static final long HALVING_MILLIS = 1_000;

    /** The level rises by at least this fraction of each flow's share, so that a stream of new flows starves no other. */
    private static final int SLOWEST_RISE = 4;

    /** All flows together are let off at most one part in this many of all work. */
    private static final int FREE_PARTS = 8;

    /** A flow must leave this many of its own pieces for flows with smaller ones. As many quanta can be saved up. */
    private static final int RESERVED_PIECES = 32;

    /** An average is over about this many pieces. */
    private static final int AVERAGED_PIECES = 4;

    /** One flow's account. Charges are points on one scale, on which {@link #level} only rises. */
    public static class Flow {
        public final long id;
        private long charged;
        private long expected;
        private long expectedSize;
        private long averageTime;
        private long expectedMillis;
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

    /** What flows can still be let off. */
    private long free;

    private long arrivals;
    private long nowMillis;

    public FairQueue(long quantum, LongFunction<F> opener) {
        this.opener = opener;
        this.quantum = quantum;
        free = RESERVED_PIECES * quantum;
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

    /**
     * The same, where the size of the piece is known. A new flow with a small one joins the present round. If it were expected
     * to be large, hundreds of flows with small pieces would pass it for seconds.
     */
    public void wake(long id, long size) {
        F woken = flow(id);
        Flow flow = woken;
        if (flow.isNew && !flow.isActive && size < flow.expected) {
            Flow next = light.peek();
            flow.charged = next == null ? level : Math.min(next.charged, level + flow.expected - size);
            flow.expected = size;
        }
        wake(woken);
    }

    public void wake(F woken) {
        Flow flow = woken;
        if (!flow.isActive) {
            flow.isActive = true;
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

    /** Charges the flow that was taken, in full. */
    public void served(long cost, boolean hasMore) {
        free = 0;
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
        free = Math.min(free + cost / FREE_PARTS, RESERVED_PIECES * quantum);
        long time = Math.min(Costs.weight(sureNanos, 0), MOST_QUANTA * quantum);
        flow.averageTime += (time - flow.averageTime) / AVERAGED_PIECES;
        charge(cost, Costs.weight(0, handledBytes), hasMore);
        return weight >= quantum ? cost : 0;
    }

    private void letOff(Flow flow) {
        long used = Math.max(0, Math.min(flow.charged - level, free - RESERVED_PIECES * flow.expected));
        flow.charged -= used;
        free -= used;
    }

    private void charge(long cost, long size, boolean hasMore) {
        F served = serving();
        Flow flow = served;
        serving = null;
        long counted = Math.min(cost, MOST_QUANTA * quantum);
        long waiting = (long) light.size() + heavy.size();
        long leastRise = Math.ceilDiv(counted, SLOWEST_RISE * (waiting + 1));
        level = Math.max(level + leastRise, flow.charged + Math.min(0, flow.expected - quantum));
        flow.charged += counted;
        expectSize(flow, Math.min(size, MOST_QUANTA * quantum));
        flow.expected = Math.max(flow.expectedSize, flow.averageTime);
        flow.isActive = hasMore;
        if (hasMore) {
            letOff(flow);
            enqueue(served);
        }
    }

    private void expectSize(Flow flow, long size) {
        if (!flow.isNew && Math.max(size, flow.expectedSize) < quantum) {
            flow.expectedSize += (size - flow.expectedSize) / AVERAGED_PIECES;
        } else if (flow.isNew || size >= flow.expectedSize) {
            flow.isNew = false;
            flow.expectedSize = size;
            flow.expectedMillis = nowMillis;
        } else if (nowMillis - flow.expectedMillis >= HALVING_MILLIS) {
            flow.expectedSize = Math.max(size, flow.expectedSize / 2);
            flow.expectedMillis = nowMillis;
        }
    }

    private void enqueue(F ready) {
        Flow flow = ready;
        flow.arrival = arrivals++;
        (flow.expected >= quantum ? heavy : light).add(ready);
    }
}
