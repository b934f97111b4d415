package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.Collections;
import java.util.List;

/**
 * One process sent keyed notes, and its successor sent them all again.
 *
 * @param positions the successor's results, which are where each note stood among the target's receipts
 */
public record KeyEvidence(List<Integer> positions, List<Receipt> receipts) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        List<Integer> received = Deliveries.ids(receipts);
        for (int id : Deliveries.upTo(positions.size())) {
            boolean holds = Collections.frequency(received, id) == 1 && received.indexOf(id) == positions.get(id);
            verdict.check(Claim.KEYS, holds, () -> "key " + id + ": " + this);
        }
    }
}
