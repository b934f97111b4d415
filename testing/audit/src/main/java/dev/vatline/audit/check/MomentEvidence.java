package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.List;

/**
 * A client sent keyed notes, one at a time, while a backup was taken. It then sent them all again, with another stamp,
 * to the restored cluster, whose target has these receipts.
 *
 * @param answeredBefore how many had been answered when the backup began
 * @param sentByEnd how many had been sent when it ended
 */
public record MomentEvidence(int answeredBefore, int sentByEnd, int notes, List<Receipt> receipts) implements Evidence {
    public static final long BEFORE_RESTORE = 1;
    public static final long AFTER_RESTORE = 2;

    @Override
    public void judge(Verdict verdict) {
        Deliveries.checkOnce(verdict, Claim.RESTORED_SESSIONS, Deliveries.upTo(notes), Deliveries.ids(receipts), this);
        List<Integer> kept = Deliveries.ids(receipts.stream()
                .filter(receipt -> receipt.stamp() == BEFORE_RESTORE)
                .toList());
        verdict.check(
                Claim.BACKUP_MOMENT,
                kept.equals(Deliveries.upTo(kept.size())) && answeredBefore <= kept.size() && kept.size() <= sentByEnd,
                this::toString);
    }
}
