package dev.vatline.audit.check;

import dev.vatline.audit.vats.Move;
import dev.vatline.audit.vats.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A plan that a client began, and what its target received. */
public record OrderEvidence(List<Move> plan, List<Receipt> receipts) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        List<Expectation> expected = Expectation.of(plan);
        List<Integer> order = Deliveries.ids(receipts);
        Deliveries.checkOnce(
                verdict,
                Claim.EXACTLY_ONCE,
                expected.stream().map(Expectation::id).toList(),
                order,
                this);
        Map<Integer, Long> lastDirectStamps = new HashMap<>();
        for (Receipt receipt : receipts) {
            expected.stream().filter(note -> note.id() == receipt.id()).forEach(note -> {
                checkPredecessor(verdict, note, order);
                if (note.route() == Expectation.Route.OBJECT) {
                    checkStamp(verdict, receipt, lastDirectStamps.put(note.sender(), receipt.stamp()));
                } else {
                    checkKnowledge(verdict, note, receipt);
                }
            });
        }
    }

    private void checkPredecessor(Verdict verdict, Expectation note, List<Integer> order) {
        if (order.contains(note.follows())) {
            verdict.check(
                    note.because(),
                    order.indexOf(note.follows()) < order.indexOf(note.id()),
                    () -> "note " + note.id() + " overtook " + note.follows() + ": " + this);
        }
    }

    private void checkStamp(Verdict verdict, Receipt receipt, @Nullable Long previous) {
        if (previous != null) {
            verdict.check(
                    Claim.REGAINED,
                    previous <= receipt.stamp(),
                    () -> "note " + receipt.id() + " was overtaken: " + this);
        }
    }

    private void checkKnowledge(Verdict verdict, Expectation note, Receipt receipt) {
        if (receipt.pipelined()) {
            verdict.saw(Claim.SAW_PIPELINING);
        }
        if (note.passesWatchedPromise() && receipt.knowledge() != Receipt.Knowledge.NOT_HELD) {
            verdict.check(
                    Claim.RESOLUTION_FIRST,
                    receipt.knowledge() == Receipt.Knowledge.SETTLED,
                    () -> "note " + receipt.id() + " came before the outcome: " + this);
        }
    }
}
