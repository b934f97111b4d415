package dev.vatline.log;

import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Loan;
import dev.vatline.log.rejoin.RejoinCheck;
import java.util.List;

/** Where a replica is in its life. */
sealed interface Phase {
    /** Blocking work is under way, or a pause before it. */
    record Busy(ReplicaStatus.Role role, String problem) implements Phase {}

    /**
     * It has read its disk, and is at the gate.
     *
     * @param loans those that it will save at the next tick
     */
    record Waiting(Recovery recovery, RejoinCheck gate, Lender lender, List<Loan> loans) implements Phase {
        /** Whether going on would mean starting from nothing. */
        boolean isBeyondRepair() {
            return recovery.hasLostCheckpoint() && !gate.hasAnswers();
        }

        void receive(int member, Message message) {
            gate.receive(member, message);
            if (message instanceof Answer answer) {
                lender.heard(member, answer);
            } else if (message instanceof Loan loan
                    && loans.size() < Lender.WINDOW_PARTS
                    && (!loans.isEmpty() || recovery.mayBorrow(loan))) {
                loans.add(loan);
            }
        }

        HardState hardState() {
            return gate.hardState(recovery.files().hardState());
        }

        ReplicaStatus status() {
            String damage = recovery.damage().isEmpty() ? "" : recovery.damage() + "; ";
            String problem = isBeyondRepair() && gate.awaited().isEmpty()
                    ? "there is no other replica to repair it from, so it must be restored from a backup."
                    : gate.problem();
            return ReplicaStatus.waiting(
                    damage + problem,
                    gate.awaited(),
                    recovery.files().log().last().term());
        }
    }

    record Serving(Member member) implements Phase {}

    record Closed() implements Phase {}
}
