package dev.vatline.kernel.link;

import dev.vatline.base.Names;
import dev.vatline.kernel.flow.FairQueue;
import dev.vatline.kernel.flow.Grants;
import dev.vatline.kernel.flow.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one link's bundles leave. Light flows share one queue, in the order of their positions. A flow that
 * adds more than its share of what leaves gets a queue of its own if it has to wait, and the queues take turns. So do the
 * calls to a {@linkplain HotTargets hot object}. That is safe because order comes from fences, and not from links. {@link HeavyRuns} stores whose the bundles are.
 */
final class SendQueue {
    static final long SHARED = Long.MAX_VALUE;

    /** The one queue of the flows with a backlog, while they are too finely interleaved to have one each. It has a share for each. */
    private static final long MERGED = SHARED - 1;

    /** The queue of {@linkplain Envelope#isControl control frames} while the shared one is a backlog. Only it and the host's own overtake that. */
    private static final long CONTROL = SHARED - 2;

    static final int MOST_OWN_RUNS = 512;

    /** A flow with no backlog keeps a queue of its own beside the merged one, until that has this many runs. */
    private static final int MOST_MODEST_RUNS = 128;

    /** A flow is also light with one part in this many of the average backlog, up to a quantum. */
    private static final int LIGHT_PARTS = 8;

    /** Counting every small frame would cost more than sending it. So they are sampled, this often in what a light flow may add. */
    private static final int SAMPLES_WHILE_LIGHT = 8;

    /** Fetches a part of a stored bundle. */
    interface Source {
        Chunk chunk(long firstSequence, int index);
    }

    /** Bundles with consecutive positions. */
    private static final class Run {
        long nextSequence;
        int nextChunk;
        long lastSequence;

        Run(long nextSequence, long lastSequence) {
            this.nextSequence = nextSequence;
            this.lastSequence = lastSequence;
        }
    }

    private static final class Queue {
        final Deque<Run> runs = new ArrayDeque<>(2);
        final long id;
        long cost;

        Queue(long id) {
            this.id = id;
        }
    }

    private final long quantum;

    /** How far ahead of its share a flow may be, and still count as light. */
    private final long lightCost;

    /** With more than this, the shared queue is a backlog itself. */
    private final long backlogCost;

    private final HotTargets hotTargets;
    private final Queue shared = new Queue(SHARED);
    private final Map<Long, Queue> own = new HashMap<>();
    private final Map<Long, Long> addedByFlow = new HashMap<>();

    /** The last frame that each flow has put in the merged queue. */
    private final Map<Long, Long> lastMerged = new HashMap<>();

    /** Only while some flow has a queue of its own. */
    private @Nullable FairQueue<FairQueue.Flow> turns;

    private long cost;
    private int runs;
    private long countedSinceMillis;

    /** What each flow would have had, with equal shares, of all that has left in turn since the counting began. What was borrowed earns no more. */
    private long shareCost;

    private boolean mustWait;

    /** Whether the shared queue has frames of flows that also have their own, for lack of room for more runs. */
    private boolean isMixed;

    SendQueue(long quantum) {
        this.quantum = quantum;
        lightCost = quantum / 4;
        backlogCost = 4 * quantum;
        hotTargets = new HotTargets(lightCost);
    }

    boolean isEmpty() {
        return runs == 0;
    }

    long cost() {
        return cost;
    }

    /** Whether a flow has more than a quantum waiting in a queue that no other flow shares. */
    boolean hasBacklogApart(long flow) {
        return !isMerged(flow) && hasBacklog(flow);
    }

    /** Whether a flow has more than a quantum waiting in a queue of its own. */
    boolean hasBacklog(long flow) {
        return waitingCost(flow) > quantum;
    }

    /**
     * Notes the frames of a batch, before they are given their queues.
     *
     * @param flyingCost what the link has on its way
     * @param windowBytes what it may have
     */
    void expect(List<Envelope> envelopes, long flyingCost, long windowBytes, long nowMillis) {
        long batchCost = 0;
        for (Envelope envelope : envelopes) {
            batchCost += envelope.roughCost();
        }
        boolean isQuiet = isEmpty() && flyingCost + batchCost <= quantum;
        if (isQuiet || shareCost >= lightCost || nowMillis - countedSinceMillis >= Grants.LAPSE_MILLIS) {
            hotTargets.countAgain(target -> waitingCost(target) > lightCost);
            if (!addedByFlow.isEmpty()) {
                addedByFlow.keySet().removeIf(flow -> waitingCost(flow) <= lightCost);
                lastMerged.keySet().removeIf(flow -> waitingCost(flow) <= lightCost);
            }
            shareCost = 0;
            countedSinceMillis = nowMillis;
        }
        hotTargets.forgetSent(this::hasUnsent);
        mustWait = !isEmpty() || flyingCost + batchCost > windowBytes;
        long runCost = 0;
        long target = Names.NONE;
        for (int i = 0; !isQuiet && i < envelopes.size(); i++) {
            long flow = envelopes.get(i).flow();
            runCost += envelopes.get(i).roughCost();
            target = target == Names.NONE ? envelopes.get(i).calledObject() : target;
            if (i + 1 == envelopes.size() || envelopes.get(i + 1).flow() != flow) {
                long counted = Window.sampleOf(
                        runCost,
                        lightCost / SAMPLES_WHILE_LIGHT,
                        envelopes.get(i).position());
                if (counted > 0) {
                    boolean isLight = addedByFlow.merge(flow, counted, Long::sum) <= lightCost;
                    hotTargets.count(flow, isLight ? target : Names.NONE, counted);
                }
                mustWait |= runCost > quantum;
                runCost = 0;
                target = Names.NONE;
            }
        }
    }

    /** Chooses the queue for a frame. Without room for more runs, all flows share. */
    long queueOf(Envelope envelope, HeavyRuns.Room room) {
        if (!mustWait) {
            return SHARED;
        }
        if (shared.cost > backlogCost && room != HeavyRuns.Room.NONE) {
            if (envelope.isControl() && waitingCost(envelope.flow()) == 0) {
                return CONTROL;
            } else if (Names.isSystemVat(envelope.flow()) && !isMerged(envelope.flow())) {
                return envelope.flow();
            }
        }
        boolean isLight = isLight(envelope.flow());
        long flow = isLight ? hotTargets.targetOf(envelope) : envelope.flow();
        if (isLight && flow == Names.NONE) {
            return SHARED;
        }
        if (room == HeavyRuns.Room.NONE) {
            isMixed = true;
            return SHARED;
        }
        long sequence = Position.sequence(envelope.position());
        if (isLight) {
            hotTargets.join(flow, sequence);
        }
        if ((runs < MOST_OWN_RUNS && !own.containsKey(MERGED)) || (room == HeavyRuns.Room.AMPLE && isModest(flow))) {
            return flow;
        }
        lastMerged.put(flow, sequence);
        return MERGED;
    }

    void add(long id, Bundle bundle) {
        add(id, bundle.firstSequence(), bundle.lastSequence(), bundle.costFrom(0));
    }

    /** Replaces everything with a stretch of frames. Those that are in no heavy run share. */
    void restart(long firstSequence, long lastSequence, long allCost, List<HeavyRuns.Run> heavy, HeavyRuns.Room room) {
        shared.runs.clear();
        own.clear();
        turns = null;
        cost = 0;
        runs = 0;
        isMixed |= room == HeavyRuns.Room.NONE;
        long next = firstSequence;
        for (HeavyRuns.Run run : heavy) {
            if (next < run.firstSequence()) {
                add(SHARED, next, run.firstSequence() - 1, 0);
            }
            add(run.queue(), run.firstSequence(), run.lastSequence(), run.cost());
            addedByFlow.merge(run.queue(), run.cost(), Long::sum);
            next = run.lastSequence() + 1;
        }
        if (next <= lastSequence) {
            add(SHARED, next, lastSequence, 0);
        }
        shared.cost = allCost - cost;
        cost = allCost;
    }

    boolean hasOwn() {
        return !own.isEmpty();
    }

    /** Whether the shared queue holds only light flows' frames, and not a backlog that nobody has sorted. */
    boolean isSharedLight() {
        return shared.cost <= (hasOwn() ? backlogCost : lightCost);
    }

    boolean hasShared() {
        return !shared.runs.isEmpty();
    }

    /** The oldest frame of the queues that a flow's call to an object can be in, or Long.MAX_VALUE. */
    long firstSequence(long flow, long target) {
        return Math.min(
                hasShared() ? firstSequence(shared) : Long.MAX_VALUE,
                Math.min(firstOwnSequence(flow), firstOwnSequence(target)));
    }

    /** The queue whose turn it is. There must be something to send. */
    long next() {
        while (turns != null) {
            long id = turns.take(true);
            if (id == SHARED ? hasShared() : own.containsKey(id)) {
                return id;
            }
            turns.served(0, false);
        }
        return SHARED;
    }

    /** Takes a chunk from the queue that {@link #next} named, or from the shared one out of turn. */
    Chunk take(long id, boolean isInTurn, Source source) {
        Queue named = id == SHARED ? shared : Objects.requireNonNull(own.get(id));
        Queue queue = inPlaceOf(named);
        Run run = queue.runs.element();
        Chunk chunk = source.chunk(run.nextSequence, run.nextChunk++);
        advance(queue, chunk.isLast() ? chunk.lastSequence() + 1 : run.nextSequence, chunk.cost());
        shareCost += isInTurn ? chunk.cost() / countedFlows() : 0;
        if (turns != null && isInTurn) {
            turns.served(Math.ceilDiv(chunk.cost(), sharesOf(id)), !named.runs.isEmpty());
        }
        removeIfEmpty(queue);
        return chunk;
    }

    /** Leaves out a bundle that has been acknowledged, if it was waiting to go again. */
    void skip(long id, Bundle bundle) {
        Queue queue = id == SHARED ? shared : own.get(id);
        if (queue != null && startsWith(queue, bundle.firstSequence())) {
            advance(queue, bundle.lastSequence() + 1, bundle.costFrom(queue.runs.element().nextChunk));
            removeIfEmpty(queue);
        }
    }

    /** Whether any of the bundle that starts with a frame has yet to leave, given that none before it has. */
    boolean startsWith(long sequence) {
        return startsWith(shared, sequence) || own.values().stream().anyMatch(queue -> startsWith(queue, sequence));
    }

    /**
     * The queue to send from when it is {@code named}'s turn. A frame that overtakes one that it must follow only waits at the
     * gate, which costs far more. So no vat's queue overtakes the shared one, the merged one overtakes none, and nor does
     * a long shared one that heavy flows have had to use.
     */
    private Queue inPlaceOf(Queue named) {
        if (named.id == CONTROL || Names.isSystemVat(named.id) || (!hasShared() && named.id != MERGED)) {
            return named;
        }
        Queue oldest = hasShared() ? shared : named;
        boolean keepsOrder = named.id == MERGED || (isMixed && shared.cost > backlogCost);
        for (Queue queue : keepsOrder ? own.values() : List.of(named)) {
            oldest = firstSequence(queue) < firstSequence(oldest) ? queue : oldest;
        }
        return oldest;
    }

    /** The host works for every vat and for the operator, so it has as many shares as they have together. */
    private int sharesOf(long id) {
        return Math.max(
                1, Names.isSystemVat(id) ? own.size() + lastMerged.size() : id == MERGED ? lastMerged.size() : 1);
    }

    private void removeIfEmpty(Queue queue) {
        if (queue.runs.isEmpty() && own.remove(queue.id) != null && own.isEmpty()) {
            turns = null;
            isMixed = false;
        }
    }

    private boolean hasUnsent(long flow, long sequence) {
        Queue queue = own.getOrDefault(flow, own.get(MERGED));
        return queue != null && firstSequence(queue) <= sequence;
    }

    /** A flow that overtook its own queue would wait at the gate, with all that it sent from then on. */
    private boolean isLight(long flow) {
        return addedByFlow.getOrDefault(flow, 0L) <= mostLightCost() && (own.isEmpty() || waitingCost(flow) == 0);
    }

    /** A link with a backlog stands still between grants. A steady flow that adds little beside the others' backlogs stays light meanwhile. */
    private long mostLightCost() {
        return Math.clamp((cost - shared.cost) / countedFlows() / LIGHT_PARTS, lightCost, quantum);
    }

    private int countedFlows() {
        return Math.max(1, addedByFlow.size() - hotTargets.joinedFlows());
    }

    /** A flow stays merged for as long as it goes on sending. So one that has only had to wait for a moment must not be, nor the host. */
    private boolean isModest(long flow) {
        Queue queue = own.get(flow);
        return !isMerged(flow)
                && (Names.isSystemVat(flow)
                        || (queue == null
                                ? own.size() < MOST_OWN_RUNS
                                : queue.cost <= quantum && queue.runs.size() < MOST_MODEST_RUNS));
    }

    private boolean isMerged(long flow) {
        Queue merged = own.get(MERGED);
        return merged != null && lastMerged.getOrDefault(flow, 0L) >= firstSequence(merged);
    }

    private @Nullable Queue ownQueue(long flow) {
        return own.get(isMerged(flow) ? MERGED : flow);
    }

    private long firstOwnSequence(long flow) {
        Queue queue = ownQueue(flow);
        return queue == null ? Long.MAX_VALUE : firstSequence(queue);
    }

    private long waitingCost(long flow) {
        Queue queue = ownQueue(flow);
        return queue == null ? 0 : queue.cost;
    }

    private static boolean startsWith(Queue queue, long sequence) {
        return !queue.runs.isEmpty() && firstSequence(queue) == sequence;
    }

    private static long firstSequence(Queue queue) {
        return queue.runs.element().nextSequence;
    }

    private void add(long id, long firstSequence, long lastSequence, long runCost) {
        Queue queue = id == SHARED ? shared : own.computeIfAbsent(id, Queue::new);
        Run last = queue.runs.peekLast();
        if (last != null && last.lastSequence + 1 == firstSequence) {
            last.lastSequence = lastSequence;
        } else {
            queue.runs.add(new Run(firstSequence, lastSequence));
            runs++;
        }
        queue.cost += runCost;
        cost += runCost;
        if (!own.isEmpty()) {
            turns = Objects.requireNonNullElseGet(turns, () -> new FairQueue<>(quantum, FairQueue.Flow::new));
            if (!shared.runs.isEmpty()) {
                turns.wake(SHARED);
            }
            turns.wake(id, runCost);
        }
    }

    private void advance(Queue queue, long nextSequence, long leavingCost) {
        Run run = queue.runs.element();
        if (nextSequence != run.nextSequence) {
            run.nextSequence = nextSequence;
            run.nextChunk = 0;
        }
        if (nextSequence > run.lastSequence) {
            queue.runs.remove();
            runs--;
        }
        queue.cost -= leavingCost;
        cost -= leavingCost;
    }
}
