package dev.vatline.audit.check;

/** What was sent and received in one trial. */
public interface Evidence {
    void judge(Verdict verdict);
}
