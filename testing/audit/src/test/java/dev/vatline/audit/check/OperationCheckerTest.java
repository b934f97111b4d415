package dev.vatline.audit.check;

import static dev.vatline.audit.check.Records.violated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import dev.vatline.audit.vats.Streak;
import dev.vatline.audit.vats.Teller.Books;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Records of backups, changes of nodes, and chains between regions. */
final class OperationCheckerTest {
    @Test
    void rejectsABackupWhoseKernelsDisagree() {
        assertThat(books(0, 5, new Streak(1, 5))).isEmpty();
        assertThat(books(0, 5, new Streak(1, 2), new Streak(4, 5))).containsExactly(Claim.BACKUP_CUT);
        assertThat(books(0, 5, new Streak(1, 3), new Streak(3, 5))).containsExactly(Claim.BACKUP_CUT);
        assertThat(books(0, 5, new Streak(1, 6))).containsExactly(Claim.BACKUP_CUT);
        assertThat(books(0, 4, new Streak(1, 5))).containsExactly(Claim.BACKUP_CUT);
        assertThat(books(1, 5, new Streak(1, 5))).containsExactly(Claim.BACKUP_CUT);
    }

    @Test
    void rejectsABackupOfTheWrongMoment() {
        assertThat(moment(kept(0), kept(1), resent(2))).isEmpty();
        assertThat(moment(resent(0), resent(1), resent(2))).containsExactly(Claim.BACKUP_MOMENT);
        assertThat(moment(kept(0), kept(1), kept(2))).containsExactly(Claim.BACKUP_MOMENT);
    }

    @Test
    void rejectsAKeyThatWasRestoredWithoutItsEffectOrTheReverse() {
        assertThat(moment(kept(0), resent(2))).containsExactly(Claim.RESTORED_SESSIONS);
        assertThat(moment(kept(0), resent(0), resent(1), resent(2))).containsExactly(Claim.RESTORED_SESSIONS);
    }

    @Test
    void rejectsAnAuditLogThatLosesRepeatsOrNeverEndsAChange() {
        assertThat(listed(true, "done")).isEmpty();
        assertThat(listed(false)).isEmpty();
        assertThat(listed(true)).containsExactly(Claim.AUDIT_LOG);
        assertThat(listed(true, "failed: no")).containsExactly(Claim.AUDIT_LOG);
        assertThat(listed(true, "done", "done")).containsExactly(Claim.AUDIT_LOG);
        assertThat(listed(false, "started")).containsExactly(Claim.AUDIT_LOG);
    }

    private static Set<Claim> listed(boolean hasSucceeded, String... outcomes) {
        return violated(new LogEvidence(
                List.of(new LogEvidence.Asked("move bob", hasSucceeded)),
                Stream.of(outcomes)
                        .map(outcome -> new LogEvidence.Entry("move bob", "admin", outcome))
                        .toList()));
    }

    @Test
    void rejectsAReplicaOnAGoneNodeAndANodeWithNone() {
        List<List<String>> replicas = List.of(List.of("a", "b", "c"));
        assertThat(violated(new PlacementEvidence(List.of("a", "b", "c"), replicas)))
                .isEmpty();
        assertThat(violated(new PlacementEvidence(List.of("a", "b", "d"), replicas)))
                .containsExactly(Claim.MEMBERSHIP);
        assertThat(violated(new PlacementEvidence(List.of("a", "b", "c", "d"), replicas)))
                .containsExactly(Claim.MEMBERSHIP);
        assertThat(violated(new PlacementEvidence(List.of("a", "b"), List.of(List.of("a", "b")))))
                .containsExactly(Claim.MEMBERSHIP);
    }

    @Test
    void rejectsOneHiddenTripAndADelayThatWasNotInjected() {
        assertThat(violated(new ChainEvidence("", 11, 100, List.of(1900L, 1150L))))
                .isEmpty();
        assertThat(violated(new ChainEvidence("", 11, 100, List.of(1200L)))).containsExactly(Claim.TRIPS);
        assertThat(violated(new ChainEvidence("", 11, 100, List.of(20L)))).containsExactly(Claim.TRIPS);
    }

    @Test
    void rejectsACallThatRanAfterALostOneAndAFalseOutcomeOfALoss() {
        Outcome lost = new Outcome("UNKNOWN", "Abandoned");
        Outcome stranded = new Outcome("NOT_RUN", "Stranded");
        assertThat(loss(true, List.of(lost, stranded), 0, 1)).isEmpty();
        assertThat(loss(true, List.of(lost, lost), 0, 2)).containsExactly(Claim.ABANDON_ORDER);
        assertThat(loss(true, List.of(lost, stranded), 0, 1, 2)).containsExactly(Claim.ABANDON_OUTCOME);
        assertThat(loss(true, List.of(Outcome.SUCCEEDED), 0)).containsExactly(Claim.ABANDON_OUTCOME);
        assertThat(loss(false, List.of(lost), 0, 1)).containsExactly(Claim.ABANDON_OUTCOME);
    }

    /** A route of one vat, which sent note 0. */
    private static Set<Claim> loss(boolean isAtRisk, List<Outcome> outcomes, int... received) {
        return violated(new LossEvidence(List.of(6), isAtRisk, outcomes, Records.receipts(received)));
    }

    /** One teller, who paid itself five times. */
    private static Set<Claim> books(long cents, long answers, Streak... received) {
        return violated(
                new BooksEvidence(Claim.BACKUP_CUT, List.of(new Books(cents, 5, answers, List.of(List.of(received))))));
    }

    /** Note 0 was answered before the backup, and note 2 was sent after it. */
    private static Set<Claim> moment(Receipt... receipts) {
        return violated(new MomentEvidence(1, 2, 3, List.of(receipts)));
    }

    private static Receipt kept(int id) {
        return new Receipt(id, MomentEvidence.BEFORE_RESTORE, false, Receipt.Knowledge.NOT_HELD);
    }

    private static Receipt resent(int id) {
        return new Receipt(id, MomentEvidence.AFTER_RESTORE, false, Receipt.Knowledge.NOT_HELD);
    }
}
