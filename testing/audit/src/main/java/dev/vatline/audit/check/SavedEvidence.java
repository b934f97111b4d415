package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.List;

/** A client was told that its numbered notes were saved, and then died or closed. */
public record SavedEvidence(int notes, List<Receipt> receipts) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        List<Integer> received = Deliveries.ids(receipts);
        Deliveries.checkOnce(verdict, Claim.EXACTLY_ONCE, Deliveries.upTo(notes), received, this);
        verdict.check(
                Claim.SEND_ORDER, received.equals(received.stream().sorted().toList()), this::toString);
    }
}
