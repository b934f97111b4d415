package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Makes and judges small records. */
final class Records {
    private Records() {}

    static List<Receipt> receipts(int... ids) {
        return Arrays.stream(ids)
                .mapToObj(id -> new Receipt(id, id, false, Receipt.Knowledge.NOT_HELD))
                .toList();
    }

    static Set<Claim> violated(Evidence evidence) {
        Verdict verdict = new Verdict();
        evidence.judge(verdict);
        return verdict.violated();
    }
}
