package dev.vatline.kernel.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Says which flow goes next: deficit round robin, with newly active flows first, as in fq_codel. A flow earns an equal part
 * of all that is served, and can save one quantum. One that spends less than it earns never waits for a round, however many others have a backlog.
 */
public final class FairQueue {
    public static final long NONE = -1;

    /** One very long piece of work costs its flow no more rounds than this. */
    private static final int MOST_QUANTA_OWED = 64;

    /** Past this many, idle flows are forgotten with what they owe. */
    private static final int REMEMBERED_FLOWS = 4096;

    private static final class Flow {
        final long id;
        long deficit;
        long earnedUntil;
        long waker;
        boolean hasOverrun;
        boolean isActive;

        Flow(long id, long deficit) {
            this.id = id;
            this.deficit = deficit;
        }
    }

    private final long quantum;
    private final Map<Long, Flow> flows = new HashMap<>();
    private final Deque<Flow> fresh = new ArrayDeque<>();
    private final Deque<Flow> backlogged = new ArrayDeque<>();
    private Deque<Flow> serving = fresh;

    /** What a flow would have had by now, if it had always been active. */
    private long fairShare;

    public FairQueue(long quantum) {
        this.quantum = quantum;
    }

    /** Says that a flow has work. It goes ahead of the round, unless it has spent its quantum. */
    public void wake(long id) {
        wake(id, id);
    }

    /** As {@link #wake(long)}, for work that another flow has caused. */
    public void wake(long id, long waker) {
        activate(id, waker, true);
    }

    /** As {@link #wake}, for a flow that is known to have a backlog. */
    public void wakeBehind(long id) {
        activate(id, id, false);
    }

    public boolean hasFlow(boolean admitsBacklog) {
        return !fresh.isEmpty() || (admitsBacklog && !backlogged.isEmpty());
    }

    /** The flow to serve, or {@link #NONE}. {@link #served} must follow. */
    public long next(boolean admitsBacklog) {
        if (!hasFlow(admitsBacklog)) {
            return NONE;
        }
        serving = fresh.isEmpty() ? backlogged : fresh;
        while (serving.element().deficit <= 0) {
            Flow spent = backlogged.remove();
            spent.deficit += quantum;
            backlogged.add(spent);
        }
        return serving.element().id;
    }

    /** Charges the flow that {@link #next} named. */
    public void served(long cost, boolean hasMore) {
        Flow flow = Objects.requireNonNull(serving.peek());
        flow.deficit = Math.max(flow.deficit - cost, -MOST_QUANTA_OWED * quantum);
        flow.hasOverrun = cost >= quantum;
        flow.earnedUntil = fairShare;
        fairShare += cost / (fresh.size() + backlogged.size());
        if (!hasMore) {
            serving.remove().isActive = false;

        } else if (flow.deficit <= 0 && !fresh.isEmpty() && fresh.element().equals(flow)) {
            backlogged.add(fresh.remove());
        }
    }

    /**
     * Follows heavy work by a flow. The flows that the same one has woken lose their place ahead of the round. Otherwise one
     * caller could start a hundred heavy turns, each of which would go first.
     */
    public void sendSiblingsBehind(long id) {
        Flow heavy = flows.get(id);
        for (int left = fresh.size(); heavy != null && left > 0; left--) {
            Flow flow = fresh.remove();
            (flow.waker == heavy.waker ? backlogged : fresh).add(flow);
        }
    }

    private void activate(long id, long waker, boolean mayGoAhead) {
        Flow flow = flows.get(id);
        if (flow == null) {
            if (flows.size() > REMEMBERED_FLOWS + 2 * (fresh.size() + backlogged.size())) {
                flows.values().removeIf(idle -> !idle.isActive);
            }
            flow = new Flow(id, quantum);
            flows.put(id, flow);
        }
        if (!flow.isActive) {
            flow.isActive = true;
            flow.waker = waker;
            if (!flow.hasOverrun) {
                flow.deficit = Math.min(quantum, flow.deficit + fairShare - flow.earnedUntil);
            }
            (mayGoAhead && flow.deficit > 0 ? fresh : backlogged).add(flow);
        }
    }
}
