package dev.vatline.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.check.TopicEvidence.Entry;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TopicCheckerTest {
    private static final Entry FIRST = entry("i", 1, "a", "ann");
    private static final Entry SECOND = entry("j", 2, "b", "ann");

    @Test
    void aLateRepeatPassesAndEachDoctoredRecordFails() {
        assertThat(violated(FIRST, SECOND, FIRST)).isEmpty();
        assertThat(violated(FIRST)).containsExactly(Claim.TOPIC_ENTRIES);
        assertThat(violated(SECOND, FIRST)).containsExactly(Claim.TOPIC_ENTRIES);
        assertThat(violated(FIRST, SECOND, entry("k", 3, "c", "ann"))).containsExactly(Claim.TOPIC_ENTRIES);
        assertThat(violated(FIRST, SECOND, entry("k", 1, "a", "ann"))).containsExactly(Claim.TOPIC_REPEATS);
        assertThat(violated(FIRST, entry("i", 2, "b", "ann"))).containsExactly(Claim.UNIQUE_IDS);
        assertThat(violated(FIRST, entry("j", 2, "b", "admin"))).containsExactly(Claim.CALLER);
    }

    private static Entry entry(String id, long number, String key, String holder) {
        return new Entry(id, number, key, number, List.of(holder, key, true));
    }

    private static Set<Claim> violated(Entry... entries) {
        return Records.violated(new TopicEvidence("reader", "vat", List.of("a", "b"), "ann", true, List.of(entries)));
    }
}
