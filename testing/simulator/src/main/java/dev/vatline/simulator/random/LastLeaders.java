package dev.vatline.simulator.random;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The steps in the rows of each kernel's last leader. That is all that is known of one that is then lost or retired.
 *
 * <p>The last is the one with the highest term. A node that was paused as it won an election opens its kernel when it wakes,
 * which may be long after its successors have.
 */
final class LastLeaders {
    private record Leader(int term, BitSet steps) {}

    private Map<Integer, Leader> byKernel = new HashMap<>();

    /** A leader that rolls back opens its kernel again in the same term. {@code steps} may go on growing. */
    void opened(int kernel, int term, BitSet steps) {
        byKernel.merge(kernel, new Leader(term, steps), (known, next) -> next.term >= known.term ? next : known);
    }

    BitSet stepsOf(int kernel) {
        Leader last = byKernel.get(kernel);
        return last == null ? new BitSet() : last.steps;
    }

    /** Runs a cluster that is restored from this one, whose terms start again, and then forgets its leaders. */
    <T> T aside(Supplier<T> secondCluster) {
        Map<Integer, Leader> before = byKernel;
        byKernel = new HashMap<>(before);
        byKernel.replaceAll((_, leader) -> new Leader(0, leader.steps));
        T result = secondCluster.get();
        byKernel = before;
        return result;
    }
}
