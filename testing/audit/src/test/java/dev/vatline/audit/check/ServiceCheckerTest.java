package dev.vatline.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.check.ServiceEvidence.Attempt;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ServiceCheckerTest {
    private static final Attempt FIRST = new Attempt(0, "k0", "a");
    private static final Attempt SECOND = new Attempt(1, "k1", "b");

    @Test
    void aLateRepeatPassesAndEachDoctoredRecordFails() {
        assertThat(violated(FIRST, SECOND, new Attempt(0, "k0", "c"))).isEmpty();
        assertThat(violated(SECOND, FIRST)).containsExactly(Claim.SERVICE_ORDER);
        assertThat(violated(FIRST, SECOND, new Attempt(1, "other", "b"))).containsExactly(Claim.SERVICE_ANSWER);
        assertThat(violated(FIRST, new Attempt(1, "k1", "c"))).containsExactly(Claim.SERVICE_ANSWER);
        assertThat(violated(FIRST, new Attempt(1, "k0", "b"))).containsExactly(Claim.UNIQUE_IDS);
    }

    private static Set<Claim> violated(Attempt... attempts) {
        Verdict verdict = new Verdict();
        new ServiceEvidence("lane", List.of("a", "b"), List.of(attempts)).judge(verdict);
        return verdict.violated();
    }
}
