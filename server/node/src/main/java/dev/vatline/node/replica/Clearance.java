package dev.vatline.node.replica;

import dev.vatline.log.Replica;
import dev.vatline.node.map.KernelPasts;
import dev.vatline.node.peer.Incarnation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whether a replica could tell if its kernel's folders had gone back in time. One that has just started cannot, and no wait changes
 * that. It needs the keepers' word, or to have caught up with a leader that serves, or an override. It needs one of those again
 * when most of the kernel's replicas have restarted together, since they may have committed without it before.
 */
final class Clearance {
    /** A leader that has been replaced does not last for so many. */
    private static final int LED_TICKS = 3;

    private static final int NO_TERM = Integer.MAX_VALUE;

    private final KernelPasts pasts;
    private final Map<Integer, Long> processes = new HashMap<>();

    /** The members that have restarted since the kernel last had a lasting leader. */
    private final Set<Integer> restarted = new HashSet<>();

    private int ledTicks;
    private long outdatedProofs;
    private boolean isVouchedFor;

    /** An override after this term was ordered for the folders as they are now. */
    private int firstTerm = NO_TERM;

    Clearance(KernelPasts pasts) {
        this.pasts = pasts;
    }

    boolean isGiven() {
        return isVouchedFor || pasts.proofs() > outdatedProofs;
    }

    /** The replica has caught up with a leader that serves. */
    void vouch() {
        isVouchedFor = true;
    }

    /** The kernel has a leader in this term, or an operator has overridden the replica in it. */
    void reached(int term) {
        firstTerm = Math.min(firstTerm, term);
        isVouchedFor |= Replica.isOverrideBetween(firstTerm, term);
    }

    /** Whether this replica, or most of them, restarted after the last leader of this term or an earlier one. */
    boolean isRestartedSince(int term) {
        return term < firstTerm;
    }

    /** Notes which process speaks for a member, and returns whether it has taken another's place. */
    boolean isRestart(int member, long process) {
        Long known = processes.get(member);
        if (process == Incarnation.UNKNOWN || (known != null && known == process)) {
            return false;
        }
        processes.put(member, process);
        return known != null;
    }

    /** Returns whether this restart ends the clearance. */
    boolean restarted(int member, List<Integer> voters) {
        restarted.add(member);
        ledTicks = 0;
        boolean areMost = 2 * voters.stream().filter(restarted::contains).count() > voters.size();
        if (areMost) {
            restarted.clear();
            isVouchedFor = false;
            firstTerm = NO_TERM;
            outdatedProofs = pasts.askForProof();
        }
        return areMost;
    }

    /** Once a second. */
    void tick(boolean hasLeader) {
        ledTicks = hasLeader ? ledTicks + 1 : 0;
        if (ledTicks >= LED_TICKS) {
            restarted.clear();
        }
    }
}
