package dev.vatline.audit.check;

import static dev.vatline.audit.check.Records.receipts;
import static dev.vatline.audit.check.Records.violated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.vats.Alarm;
import dev.vatline.audit.vats.Move;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Producer;
import dev.vatline.audit.vats.Receipt;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The checker accepts a true record, and rejects each small change to it. */
final class CheckerTest {
    /** Each note follows the one before it, for a different reason. */
    private static final List<Move> PLAN = List.of(
            send(0),
            send(1),
            new Move.Pass(0, List.of(send(2)), Move.Return.AS_RESULT),
            send(3),
            new Move.Wait(true),
            send(4));

    @Test
    void acceptsTheOrderOfThePlan() {
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 2, 3, 4)))).isEmpty();
    }

    @Test
    void rejectsEachSwapForItsOwnReason() {
        assertThat(violated(new OrderEvidence(PLAN, receipts(1, 0, 2, 3, 4)))).containsExactly(Claim.SEND_ORDER);
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 2, 1, 3, 4)))).containsExactly(Claim.FORK);
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 3, 2, 4)))).containsExactly(Claim.RESOLUTION);
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 2, 4, 3)))).containsExactly(Claim.SHORTENING);
    }

    @Test
    void rejectsADuplicate() {
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 2, 2, 3, 4))))
                .containsExactly(Claim.EXACTLY_ONCE);
    }

    @Test
    void rejectsADrop() {
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 3, 4)))).containsExactly(Claim.EXACTLY_ONCE);
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 2, 3)))).containsExactly(Claim.EXACTLY_ONCE);
    }

    @Test
    void rejectsANoteThatNobodySent() {
        assertThat(violated(new OrderEvidence(PLAN, receipts(0, 1, 2, 3, 4, 5))))
                .containsExactly(Claim.EXACTLY_ONCE);
    }

    @Test
    void ordersSeparateForksOnlyWithinOneVat() {
        Move first = new Move.Pass(0, List.of(send(0)), Move.Return.NEVER);
        Move elsewhere = new Move.Pass(1, List.of(send(1)), Move.Return.NEVER);
        Move again = new Move.Pass(0, List.of(send(1)), Move.Return.NEVER);
        Move wait = new Move.Wait(true);
        assertThat(violated(new OrderEvidence(List.of(wait, first, elsewhere), receipts(1, 0))))
                .isEmpty();
        assertThat(violated(new OrderEvidence(List.of(wait, first, again), receipts(1, 0))))
                .containsExactly(Claim.REGAINED);
    }

    @Test
    void rejectsANoteThatComesBeforeTheOutcome() {
        Receipt early = new Receipt(0, 0, true, Receipt.Knowledge.UNSETTLED);
        assertThat(violated(new OrderEvidence(List.of(send(0)), List.of(early))))
                .containsExactly(Claim.RESOLUTION_FIRST);
    }

    @Test
    void rejectsACallThatRunsInThePlaceOfARefusedOne() {
        Outcome ran = Outcome.SUCCEEDED;
        Outcome cut = Outcome.REFUSED_BY_CUT;
        int cap = Producer.NOTE_BYTES;
        assertThat(violated(new FloodEvidence(cap, List.of(ran, cut, cut, ran), receipts(0, 3))))
                .isEmpty();
        assertThat(violated(new FloodEvidence(cap, List.of(ran, cut, ran, ran), receipts(0, 2, 3))))
                .containsExactly(Claim.FAIL_STOP);
        assertThat(violated(new FloodEvidence(cap, List.of(ran, cut, cut, ran), receipts(0, 1, 3))))
                .contains(Claim.EXACTLY_ONCE);
    }

    @Test
    void rejectsNotRunForACallThatRan() {
        List<Outcome> told = List.of(Outcome.REFUSED_BY_CUT);
        assertThat(violated(new ClientCutEvidence("ConnectionCut", told, receipts())))
                .isEmpty();
        assertThat(violated(new ClientCutEvidence("ConnectionCut", told, receipts(0))))
                .containsExactly(Claim.CLIENT_CUT);
    }

    @Test
    void rejectsAKeyThatRanTwice() {
        assertThat(violated(new KeyEvidence(List.of(0, 1), receipts(0, 1)))).isEmpty();
        assertThat(violated(new KeyEvidence(List.of(0, 2), receipts(0, 1, 1)))).containsExactly(Claim.KEYS);
    }

    @Test
    void rejectsARedeliveryUnderAnotherId() {
        List<InboxEvidence.Call> first = List.of(new InboxEvidence.Call(0, new UUID(1, 7)));
        List<InboxEvidence.Call> renamed = List.of(new InboxEvidence.Call(0, new UUID(1, 8)));
        assertThat(violated(new InboxEvidence(0, first, first, List.of(2)))).isEmpty();
        assertThat(violated(new InboxEvidence(0, first, renamed, List.of(2)))).containsExactly(Claim.REDELIVERY);
    }

    @Test
    void rejectsAnEarlyOrCancelledTimer() {
        Alarm.Ring punctual = new Alarm.Ring(0, Instant.EPOCH, Instant.EPOCH, 1);
        Alarm.Ring early = new Alarm.Ring(0, Instant.EPOCH.plusMillis(1), Instant.EPOCH, 1);
        assertThat(violated(new TimerEvidence(List.of(0), List.of(punctual)))).isEmpty();
        assertThat(violated(new TimerEvidence(List.of(0), List.of(early)))).containsExactly(Claim.TIMERS);
        assertThat(violated(new TimerEvidence(List.of(), List.of(punctual)))).containsExactly(Claim.TIMERS);
    }

    @Test
    void rejectsAPaymentThatRanTwice() {
        List<MoneyEvidence.Payment> paid = List.of(new MoneyEvidence.Payment(0, 1, 3));
        assertThat(violated(new MoneyEvidence(10, paid, List.of(7L, 13L)))).isEmpty();
        assertThat(violated(new MoneyEvidence(10, paid, List.of(4L, 16L)))).containsExactly(Claim.MONEY);
    }

    @Test
    void failsARunThatLeftAClaimUntried() {
        Verdict verdict = new Verdict();
        Arrays.stream(Claim.values()).filter(claim -> claim != Claim.FORK).forEach(verdict::saw);
        Report report = new Report(new TreeMap<>(Map.of("only", verdict)));
        assertThat(report.isComplete()).isFalse();
        verdict.saw(Claim.FORK);
        assertThat(report.isComplete()).isTrue();
    }

    private static Move send(int id) {
        return new Move.Send(id, Move.Style.ONE_WAY);
    }
}
