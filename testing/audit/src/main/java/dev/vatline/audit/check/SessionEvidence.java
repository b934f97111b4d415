package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import java.util.List;

/**
 * Numbered notes on one reference, from a session that may have ended at any moment. Those that ran must be a prefix,
 * and agree with what the caller was told.
 *
 * @param atLeast how many must have run
 * @param atMost how many may have run
 */
public record SessionEvidence(Claim claim, int atLeast, int atMost, List<Outcome> outcomes, List<Receipt> receipts)
        implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        int ran = receipts.size();
        verdict.check(
                claim,
                Deliveries.ids(receipts).equals(Deliveries.upTo(ran)) && atLeast <= ran && ran <= atMost,
                this::toString);
        for (int id : Deliveries.upTo(outcomes.size())) {
            Outcome outcome = outcomes.get(id);
            boolean isTrue = outcome.certainty().equals("UNKNOWN")
                    || (id < ran ? outcome.equals(Outcome.SUCCEEDED) : outcome.isNotRun());
            verdict.check(claim, isTrue, () -> "note " + id + " was told " + outcome + ": " + this);
        }
    }
}
