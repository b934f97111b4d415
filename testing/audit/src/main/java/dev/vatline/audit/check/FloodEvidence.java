package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Producer;
import dev.vatline.audit.vats.Receipt;
import java.util.List;
import java.util.stream.IntStream;

/** What a {@link Producer} was told, and what its target received. The last two calls are around its renewal. */
public record FloodEvidence(int hardCapBytes, List<Outcome> outcomes, List<Receipt> receipts) implements Evidence {
    /** The manual counts 128 bytes for a call. This leaves room for the encoding too. */
    private static final int LARGEST_CALL_BYTES = Producer.NOTE_BYTES + 512;

    @Override
    public void judge(Verdict verdict) {
        List<Integer> succeeded = IntStream.range(0, outcomes.size())
                .filter(id -> outcomes.get(id).equals(Outcome.SUCCEEDED))
                .boxed()
                .toList();
        List<Integer> received = Deliveries.ids(receipts);
        Deliveries.checkOnce(verdict, Claim.EXACTLY_ONCE, succeeded, received, this);
        verdict.check(Claim.OVERLOAD, received.equals(succeeded), this::toString);

        int flooded = outcomes.size() - 2;
        int firstRefused = outcomes.indexOf(Outcome.REFUSED_BY_CUT);
        if (firstRefused < 0) {
            boolean fits = (flooded - 1) * Producer.NOTE_BYTES <= hardCapBytes;
            verdict.check(Claim.HARD_CAP, fits && succeeded.size() == outcomes.size(), this::toString);
            return;
        }
        boolean isAtCap = (firstRefused + 1) * LARGEST_CALL_BYTES > hardCapBytes
                && (firstRefused - 1) * Producer.NOTE_BYTES <= hardCapBytes;
        verdict.check(Claim.HARD_CAP, isAtCap, () -> "cut at call " + firstRefused + ": " + this);
        for (int id = 0; id < outcomes.size(); id++) {
            Outcome due = id >= firstRefused && id <= flooded ? Outcome.REFUSED_BY_CUT : Outcome.SUCCEEDED;
            int call = id;
            verdict.check(Claim.FAIL_STOP, outcomes.get(id).equals(due), () -> "call " + call + ": " + this);
        }
    }
}
