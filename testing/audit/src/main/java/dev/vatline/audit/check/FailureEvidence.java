package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import java.util.Collections;
import java.util.List;

/** One call for each mishap, whose note is numbered by its place in the list. */
public record FailureEvidence(List<Mishap> mishaps, List<Outcome> outcomes, List<Receipt> receipts)
        implements Evidence {
    /** A way for a call to fail, with what the manual says that the caller hears and whether the note is kept. */
    public enum Mishap {
        THROWS("THREW", "Refusal", 0),
        RETURNS_FAILURE("THREW", "Refusal", 1),
        RETURNS_REFUSED_CALL("THREW", "ResolverDropped", 1),
        TARGET_FAILED("NOT_RUN", "Refusal", 0),
        TARGET_IS_DATA("NOT_RUN", "NotCallable", 0),
        TARGET_ABANDONED("NOT_RUN", "ResolverDropped", 0),
        TARGET_CIRCULAR("NOT_RUN", "Cycle", 0),
        TARGET_ENDED("NOT_RUN", "VatEnded", 0),
        TARGET_UNNAMED("NOT_RUN", "NoSuchVat", 0);

        private final String certainty;
        private final String type;
        private final int notesKept;

        Mishap(String certainty, String type, int notesKept) {
            this.certainty = certainty;
            this.type = type;
            this.notesKept = notesKept;
        }
    }

    @Override
    public void judge(Verdict verdict) {
        for (int id = 0; id < mishaps.size(); id++) {
            Mishap mishap = mishaps.get(id);
            Outcome outcome = outcomes.get(id);
            int kept = Collections.frequency(Deliveries.ids(receipts), id);
            verdict.check(
                    Claim.CERTAINTY,
                    outcome.equals(new Outcome(mishap.certainty, mishap.type)),
                    () -> mishap + " gave " + outcome);
            verdict.check(
                    mishap == Mishap.THROWS ? Claim.ATOMIC_TURN : Claim.CERTAINTY,
                    kept == mishap.notesKept,
                    () -> mishap + " left " + kept + " notes");
        }
    }
}
