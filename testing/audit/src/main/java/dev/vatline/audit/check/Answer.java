package dev.vatline.audit.check;

/** Something for which the manual gives the one right answer. */
public record Answer(Claim claim, String question, Object due, Object given) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        verdict.check(claim, due.equals(given), this::toString);
    }
}
