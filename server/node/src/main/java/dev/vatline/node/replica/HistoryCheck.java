package dev.vatline.node.replica;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.store.Space;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.map.KernelPasts;
import dev.vatline.node.peer.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a kernel from serving once it has lost commits. Two witnesses can show that: the keepers, who remember how far it had
 * come, and a peer, who has had frames that it has forgotten.
 *
 * <p>A leader that has been replaced sees the same signs. So it stands again, and believes them only if it wins the very next
 * term. It then puts the refusal in the kernel's own rows, where every later leader finds it. Otherwise the kernel could run
 * on, past the point where anyone can tell.
 *
 * <p>An override leaves a gap in the group's terms. What the keepers or a refusal say of the terms before it no longer counts,
 * whichever replica leads, and however late the keepers hear of it.
 */
final class HistoryCheck {
    private static final String AWAITS_MAP =
            "it waits for the map's leader to say how far it had come, since its folders may be old."
                    + " With one replica, the kernels on the map's own node wait for every other node too, each on its own or an accepted folder."
                    + " If the map and its nodes cannot be brought back, and these are the latest folders, see `vatline override --help`";
    private static final String AWAITS_TERM = "it waits for an election after an override";
    private static final byte[] REFUSAL_ROW = {Space.HEADER.code(), Byte.MAX_VALUE};

    /** An override that has brought no leader lapses, a little later than the gate's. */
    private static final int OVERRIDE_TICKS = 65;

    /**
     * @param isSeenByPeer then the kernel's links are out of step, which no override can mend
     * @param term the last that an override must leave behind
     */
    private record Loss(String evidence, boolean isSeenByPeer, int term) {
        String describe() {
            return "it " + ReplicaReport.LOST_HISTORY + ", so its disks are old or empty (" + evidence
                    + "). Stop its nodes and restore their latest data folders. If there are none, "
                    + (isSeenByPeer
                            ? "restore a backup, or save what is left with `vatline backup --stopped-kernel` and give it up with `vatline abandon`"
                            : "an override goes on without what is lost");
        }
    }

    private final int kernel;
    private final KernelPasts pasts;
    private final Clearance clearance;
    private @Nullable Loss suspected;
    private int suspectedTerm;
    private @Nullable Loss refusal;
    private int term;
    private long firstIndex;
    private int overriddenTicks;
    private int overriddenTerm;

    HistoryCheck(int kernel, KernelPasts pasts, Clearance clearance) {
        this.kernel = kernel;
        this.pasts = pasts;
        this.clearance = clearance;
    }

    static boolean isWait(String problem) {
        return problem.equals(AWAITS_MAP) || needsNewTerm(problem);
    }

    /** Whether the group must skip the terms after {@link #overriddenTerm}. */
    static boolean needsNewTerm(String problem) {
        return problem.equals(AWAITS_TERM);
    }

    int overriddenTerm() {
        return overriddenTerm;
    }

    /** A leadership has begun, and its first entry has committed. */
    void elected(int newTerm, long commitIndex) {
        term = newTerm;
        firstIndex = commitIndex;
    }

    /** Why the kernel must not be opened now, or empty. Nothing else may have written to the rows. */
    String objection(Leadership leadership, long commitIndex) {
        Rows rows = leadership.rows();
        byte[] row = rows.get(REFUSAL_ROW);
        Loss saved = row == null ? null : Decoder.whole(row, in -> new Loss(in.text(), in.flag(), in.count()));
        Loss loss = saved != null && (saved.isSeenByPeer || !Replica.isOverrideBetween(saved.term, term))
                ? saved
                : term == suspectedTerm + 1 && suspected != null ? suspected : behindKeepers(commitIndex);
        suspected = null;
        if (overriddenTicks > 0
                && (loss == null ? !Replica.isOverrideBetween(overriddenTerm, term) : !loss.isSeenByPeer)) {
            overriddenTerm = loss == null ? term : loss.term;
            return AWAITS_TERM;
        }
        refusal = loss;
        if (refusal != null && !refusal.equals(saved)) {
            rows.put(
                    REFUSAL_ROW,
                    new Encoder()
                            .text(refusal.evidence)
                            .flag(refusal.isSeenByPeer)
                            .number(refusal.term)
                            .finish());
            leadership.commit(() -> {});
        } else if (refusal == null && saved != null) {
            rows.delete(REFUSAL_ROW);
            leadership.commit(() -> {});
        }
        report(commitIndex);
        if (refusal != null) {
            return refusal.describe();
        }
        // Nothing is confirmed before the keepers know that there is something to lose.
        boolean isUnrecorded = !pasts.hasBegun(kernel) && Restored.isBlank(rows) && !Replica.isOverrideBetween(0, term);
        return isUnrecorded || !clearance.isGiven() ? AWAITS_MAP : "";
    }

    /** Compares a kernel that is serving with the keepers' word. If this returns true, it must stop and stand again. */
    boolean isDoubtful(long commitIndex) {
        Loss loss = behindKeepers(commitIndex);
        if (loss == null) {
            report(commitIndex);
        } else {
            suspect(loss);
        }
        return loss != null;
    }

    /** A peer remembers more than the kernel, which must now stand again. */
    void contradicted(String evidence) {
        suspect(new Loss(evidence, true, term));
    }

    /** Whether it refuses for a reason that an override ends. */
    boolean mayBeOverridden() {
        return refusal != null && !refusal.isSeenByPeer;
    }

    /** An operator accepts the loss of commits. The replica was in this term. */
    void override(int ofTerm) {
        overriddenTicks = OVERRIDE_TICKS;
        overriddenTerm = ofTerm;
    }

    /** Whether an override is under way here, or this leader's term shows that there has been one. */
    boolean isOverridden() {
        return overriddenTicks > 0 || Replica.isOverrideBetween(0, term);
    }

    /** Once a second. */
    void tick() {
        overriddenTicks = Math.max(0, overriddenTicks - 1);
    }

    void deposed() {
        refusal = null;
        pasts.withdraw(kernel);
    }

    private void suspect(Loss loss) {
        suspected = loss;
        suspectedTerm = term;
    }

    private @Nullable Loss behindKeepers(long commitIndex) {
        Progress known = pasts.remembered(kernel);
        if (known == null
                || Replica.isOverrideBetween(known.term(), term)
                || (known.term() == term
                        ? known.index() <= commitIndex
                        : known.term() < term && known.index() < firstIndex)) {
            return null;
        }
        return new Loss(
                known.isOutOfReach()
                        ? "it has run on a folder from before a node joined that remembers its later commits, so what it has answered since may be wrong"
                        : "the map remembers entry %d in term %d, and term %d began at entry %d"
                                .formatted(known.index(), known.term(), term, firstIndex),
                false,
                Math.max(term, known.term()));
    }

    private void report(long commitIndex) {
        Progress.Kind kind = clearance.isGiven() ? Progress.Kind.COMMITTED : Progress.Kind.BEGUN;
        if (refusal != null) {
            kind = Progress.Kind.LOST;
        }
        pasts.report(new Progress(kernel, kind, term, commitIndex));
    }
}
