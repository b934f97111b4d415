package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import java.util.List;

/** Why a flooding client ended, what it was told of each call, and what its target received. */
public record ClientCutEvidence(String ending, List<Outcome> outcomes, List<Receipt> receipts) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        List<Integer> received = Deliveries.ids(receipts);
        verdict.check(
                Claim.CLIENT_CUT,
                ending.equals("ConnectionCut") && received.equals(Deliveries.upTo(received.size())),
                this::toString);
        for (int id = 0; id < outcomes.size(); id++) {
            String due = received.contains(id) ? "UNKNOWN" : "NOT_RUN";
            int call = id;
            verdict.check(
                    Claim.CLIENT_CUT,
                    outcomes.get(id).certainty().equals(due),
                    () -> "call " + call + " should be " + due + ": " + this);
        }
    }
}
