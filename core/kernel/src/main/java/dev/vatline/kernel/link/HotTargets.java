package dev.vatline.kernel.link;

import dev.vatline.base.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Finds the objects that take much of one link, though each of their callers is light. The calls to such an object count as one
 * flow of the {@link SendQueue}. So do the frames that follow those calls, which would otherwise only wait at the gate.
 * Nothing here is stored, and a wrong count costs only fairness.
 */
final class HotTargets {
    /** An object is hot with more than one part in this many of what is added to the link. */
    private static final int SHARE = 4;

    /** Says whether a frame that joined an object's flow has yet to leave. */
    interface Unsent {
        boolean has(long target, long sequence);
    }

    /** Consecutive frames of one object's flow. */
    private static final class Stretch {
        final long target;
        long lastSequence;

        Stretch(long target, long lastSequence) {
            this.target = target;
            this.lastSequence = lastSequence;
        }
    }

    private final long lightCost;
    private final Map<Long, Long> addedByTarget = new HashMap<>();
    private final Set<Long> hot = new HashSet<>();
    private final Set<Long> callers = new HashSet<>();

    /** By their first sequence numbers. */
    private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

    private long addedCost;

    HotTargets(long lightCost) {
        this.lightCost = lightCost;
    }

    /** Notes that a flow has added frames, for one object if the flow is light and they call any. */
    void count(long flow, long target, long cost) {
        addedCost += cost;
        if (target == Names.NONE) {
            return;
        }
        if (addedByTarget.merge(target, cost, Long::sum) > Math.max(2 * lightCost, addedCost / SHARE)) {
            hot.add(target);
        }
        if (hot.contains(target)) {
            callers.add(flow);
        }
    }

    /** Counts from zero again. An object stays hot while it has a backlog. */
    void countAgain(LongPredicate hasBacklog) {
        if (addedCost > 0) {
            addedCost = 0;
            addedByTarget.clear();
            callers.clear();
            hot.removeIf(target -> !hasBacklog.test(target));
        }
    }

    /** How many fewer flows the link has, with the callers of hot objects counted as those objects. */
    int joinedFlows() {
        return Math.max(0, callers.size() - hot.size());
    }

    void forgetSent(Unsent unsent) {
        while (!stretches.isEmpty()) {
            Stretch oldest = stretches.firstEntry().getValue();
            if (unsent.has(oldest.target, oldest.lastSequence)) {
                return;
            }
            stretches.pollFirstEntry();
        }
    }

    /** The object to whose flow a light flow's frame belongs, or {@link Names#NONE}. */
    long targetOf(Envelope envelope) {
        if (!hot.isEmpty() && hot.contains(envelope.calledObject())) {
            return envelope.calledObject();
        }
        for (int i = 0; !stretches.isEmpty() && i < envelope.after().length; i++) {
            long position = envelope.after()[i];
            Map.Entry<Long, Stretch> stretch = stretches.floorEntry(Position.sequence(position));
            if (Position.sender(position) == Position.sender(envelope.position())
                    && stretch != null
                    && Position.sequence(position) <= stretch.getValue().lastSequence) {
                return stretch.getValue().target;
            }
        }
        return Names.NONE;
    }

    /** Notes that the link's newest frame has joined an object's flow. */
    void join(long target, long sequence) {
        Stretch last = stretches.isEmpty() ? null : stretches.lastEntry().getValue();
        if (last != null && last.target == target && last.lastSequence + 1 == sequence) {
            last.lastSequence = sequence;
        } else if (stretches.size() < SendQueue.MOST_OWN_RUNS * SHARE) {
            stretches.put(sequence, new Stretch(target, sequence));
        }
    }
}
