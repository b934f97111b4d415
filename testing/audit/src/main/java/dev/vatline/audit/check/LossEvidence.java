package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import java.util.List;
import java.util.Set;

/**
 * A reference went through some vats while kernels were lost and abandoned. Each vat sent a note on it, and the client then sent more
 * on the last one's result. So each note had to follow all with lower numbers.
 *
 * @param route the vats, by their places in the cast
 * @param isAtRisk whether any of them depended on a lost kernel
 * @param outcomes those of the client's notes
 */
public record LossEvidence(List<Integer> route, boolean isAtRisk, List<Outcome> outcomes, List<Receipt> receipts)
        implements Evidence {
    private static final Set<String> CAUSES = Set.of("Abandoned", "Stranded");

    @Override
    public void judge(Verdict verdict) {
        List<Integer> received = Deliveries.ids(receipts);
        verdict.check(Claim.ABANDON_ORDER, received.equals(Deliveries.upTo(received.size())), this::toString);
        for (int i = 0; i < outcomes.size(); i++) {
            Outcome outcome = outcomes.get(i);
            boolean hasRun = received.contains(route.size() + i);
            boolean isTrue = outcome.equals(Outcome.SUCCEEDED)
                    ? hasRun
                    : isAtRisk && CAUSES.contains(outcome.type()) && !(hasRun && outcome.isNotRun());
            verdict.check(Claim.ABANDON_OUTCOME, isTrue, this::toString);
        }
        if (!received.isEmpty() && received.size() < route.size() + outcomes.size()) {
            verdict.saw(Claim.SAW_LOSS);
        }
    }
}
