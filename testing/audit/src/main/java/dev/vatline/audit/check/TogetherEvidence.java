package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.List;

/** A client sent each numbered note to two targets in one request, until it was cut. */
public record TogetherEvidence(List<Receipt> first, List<Receipt> second) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        List<Integer> prefix = Deliveries.upTo(first.size());
        verdict.check(
                Claim.TOGETHER,
                Deliveries.ids(first).equals(prefix) && Deliveries.ids(second).equals(prefix),
                this::toString);
    }
}
