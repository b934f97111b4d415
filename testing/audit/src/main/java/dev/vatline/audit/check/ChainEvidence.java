package dev.vatline.audit.check;

import java.util.Collections;
import java.util.List;

/**
 * The times of several tries at one path, on a network so slow that they count its trips. A busy machine can only add
 * time, so the quickest try counts. It must leave no room for one more trip.
 */
public record ChainEvidence(String path, int tripsDue, int delayMillis, List<Long> millis) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        verdict.check(Claim.TRIPS, Collections.min(millis) / delayMillis == tripsDue, this::toString);
    }
}
