package dev.vatline.audit.check;

import dev.vatline.audit.vats.Alarm;
import java.time.Instant;
import java.util.List;

/** The timers that were set and not withdrawn in time, and those that fired. */
public record TimerEvidence(List<Integer> standing, List<Alarm.Ring> rings) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        Deliveries.checkOnce(
                verdict,
                Claim.TIMERS,
                standing,
                rings.stream().map(Alarm.Ring::id).toList(),
                this);
        Instant previous = Instant.MIN;
        for (Alarm.Ring ring : rings) {
            verdict.check(
                    Claim.TIMERS, !ring.at().isBefore(ring.due()) && !ring.at().isBefore(previous), this::toString);
            verdict.checkUnique(Claim.TIMERS, ring.uniqueId());
            previous = ring.at();
        }
    }
}
