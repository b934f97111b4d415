package dev.vatline.kernel.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says which flow goes next: deficit round robin, with newly active flows first, as in fq_codel. A flow earns an equal part
 * of all that is served, and can save one quantum. One that spends less than it earns never waits for a round, however many
 * others have a backlog. Flows whose last piece of work was heavy can be made to rest while the others go on.
 */
public final class FairQueue {
    public static final long NONE = -1;

    /** One very long piece of work costs its flow no more rounds than this. */
    private static final int MOST_QUANTA_OWED = 64;

    /** Past this many, idle flows are forgotten with what they owe. */
    private static final int REMEMBERED_FLOWS = 4096;

    /** After this many light slices in a row, a flow is taken to be unlike one that has had fewer. */
    private static final int STEADY_SLICES = 32;

    private static final class Flow {
        final long id;
        long deficit;
        long earnedUntil;
        long waker;
        int lightSlices;
        boolean wasSlow;
        boolean isHeavy;
        boolean isActive;

        Flow(long id, long deficit) {
            this.id = id;
            this.deficit = deficit;
        }

        /** A whole kernel is one waker, so the flows' past must agree too. */
        boolean isLike(Flow other) {
            return waker == other.waker && (lightSlices < STEADY_SLICES || other.lightSlices == STEADY_SLICES);
        }
    }

    private final long quantum;
    private final Map<Long, Flow> flows = new HashMap<>();
    private final Deque<Flow> fresh = new ArrayDeque<>();
    private final Deque<Flow> backlogged = new ArrayDeque<>();

    /** Heavy flows whose turn came while they were not admitted. They go first when they are. */
    private final Deque<Flow> resting = new ArrayDeque<>();

    private Deque<Flow> serving = fresh;

    /** What a flow would have had by now, if it had always been active. */
    private long fairShare;

    /** The flow of the last slice, if that was heavy. */
    private @Nullable Flow lastHeavy;

    public FairQueue(long quantum) {
        this.quantum = quantum;
    }

    /** Says that a flow has work, which {@code waker} has caused. It goes ahead of the round, unless it has overspent. */
    public void wake(long id, long waker) {
        activate(id, waker, true);
    }

    /** As {@link #wake}, for a flow that is known to have a backlog. */
    public void wakeBehind(long id) {
        activate(id, id, false);
    }

    public boolean hasFlow(boolean admitsHeavy) {
        return next(admitsHeavy) != NONE;
    }

    /** The flow to serve, or {@link #NONE}. */
    public long next(boolean admitsHeavy) {
        serving = !fresh.isEmpty() ? fresh : admitsHeavy && !resting.isEmpty() ? resting : backlogged;
        for (Flow flow = serving.peek(); flow != null; flow = serving.peek()) {
            if (flow.deficit <= 0) {
                flow.deficit += quantum;
                backlogged.add(serving.remove());
            } else if (flow.isHeavy && !admitsHeavy) {
                resting.add(serving.remove());
            } else {
                return flow.id;
            }
        }
        return NONE;
    }

    /** Charges the flow that {@link #next} named. */
    public void served(long cost, boolean hasMore) {
        Flow flow = serving.element();
        flow.deficit = Math.max(flow.deficit - cost, -MOST_QUANTA_OWED * quantum);
        flow.earnedUntil = fairShare;
        fairShare += cost / activeFlows();
        if (!hasMore) {
            serving.remove().isActive = false;
        } else if (flow.deficit <= 0 && !serving.equals(backlogged)) {
            backlogged.add(serving.remove());
        }
    }

    /**
     * As {@link #served}, for work on the processor. One slow slice may have been a pause of the whole process, so its time
     * counts only if the slice before it was slow too. Returns the cost of the work if it was heavy, or else zero.
     */
    public long worked(long elapsedNanos, long handledBytes, boolean hasMore) {
        Flow flow = serving.element();
        boolean isSlow = elapsedNanos >= quantum;
        long nanos = isSlow && !flow.wasSlow ? quantum / 4 : elapsedNanos;
        long cost = Costs.nanos(nanos, handledBytes);
        flow.wasSlow = isSlow;
        flow.isHeavy = Costs.isHeavy(nanos, handledBytes);
        served(cost, hasMore);
        if (flow.isHeavy && lastHeavy != null && !lastHeavy.equals(flow) && lastHeavy.waker == flow.waker) {
            sendSiblingsBehind(flow);
        }
        flow.lightSlices = flow.isHeavy ? 0 : Math.min(flow.lightSlices + 1, STEADY_SLICES);
        lastHeavy = flow.isHeavy ? flow : null;
        return flow.isHeavy ? cost : 0;
    }

    /**
     * Follows heavy work by two flows that the same one woke. Otherwise one caller could start a hundred heavy turns in as
     * many vats, and each would go ahead of the round.
     */
    private void sendSiblingsBehind(Flow heavy) {
        for (int left = fresh.size(); left > 0; left--) {
            Flow flow = fresh.remove();
            flow.isHeavy = flow.isLike(heavy);
            (flow.isHeavy ? backlogged : fresh).add(flow);
        }
    }

    private void activate(long id, long waker, boolean mayGoAhead) {
        Flow flow = flows.get(id);
        if (flow == null) {
            if (flows.size() > REMEMBERED_FLOWS + 2 * activeFlows()) {
                flows.values().removeIf(idle -> !idle.isActive);
            }
            flow = new Flow(id, quantum);
            flows.put(id, flow);
        }
        if (!flow.isActive) {
            flow.isActive = true;
            flow.waker = waker;
            flow.deficit = Math.min(quantum, flow.deficit + fairShare - flow.earnedUntil);
            (mayGoAhead && flow.deficit > 0 && !flow.isHeavy ? fresh : backlogged).add(flow);
        }
    }

    private int activeFlows() {
        return fresh.size() + backlogged.size() + resting.size();
    }
}
