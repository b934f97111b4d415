package dev.vatline.oracle;

import static dev.vatline.oracle.Histories.ACCOUNT;
import static dev.vatline.oracle.Histories.BOB;
import static dev.vatline.oracle.Histories.P;
import static dev.vatline.oracle.Histories.Q;
import static dev.vatline.oracle.Histories.awaited;
import static dev.vatline.oracle.Histories.called;
import static dev.vatline.oracle.Histories.got;
import static dev.vatline.oracle.Histories.resolved;
import static dev.vatline.oracle.Histories.sent;
import static dev.vatline.oracle.Histories.told;
import static dev.vatline.oracle.Histories.turn;
import static dev.vatline.oracle.Histories.woken;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Result.Certainty;
import dev.vatline.oracle.Violation.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

class OracleTest {
    private static final Step SEND = turn("ann", called("m", ACCOUNT, P));
    private static final Step RUN = turn("bank", got("m", ACCOUNT), new Event.Returned("m", new Result.Data("7")));

    @Test
    void acceptsACallAndItsAnswer() {
        assertThat(broken(SEND, RUN, turn("ann", new Event.Told(P, new Result.Data("7")))))
                .isEmpty();
    }

    @Test
    void rejectsATurnThatOvertakesAParkedOneAndAParkedTurnThatNeverRuns() {
        Step sends = turn("ann", sent("m1", ACCOUNT));
        Step others = turn("bob", sent("m2", ACCOUNT));
        Step parks = turn("bank", new Event.Parked("m1", ACCOUNT));
        Step first = turn("bank", got("m1", ACCOUNT));
        Step second = turn("bank", got("m2", ACCOUNT));
        assertThat(broken(sends, others, parks, parks, first, second)).isEmpty();
        assertThat(broken(sends, others, parks, second, first)).containsExactly(Rule.ORDER);
        assertThat(broken(sends, parks)).containsExactly(Rule.EXACTLY_ONCE);
    }

    @Test
    void rejectsADuplicate() {
        assertThat(broken(SEND, RUN, RUN)).containsExactly(Rule.EXACTLY_ONCE);
    }

    @Test
    void rejectsADroppedMessageUnlessItsVatWasEnded() {
        Step made = turn("bank", new Event.Created(ACCOUNT));
        assertThat(broken(made, SEND)).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(made, SEND, turn("operator", new Event.Ended("bank"))))
                .isEmpty();
    }

    @Test
    void rejectsAGapEvenBeforeAVatEnds() {
        assertThat(broken(
                        turn("ann", sent("m1", ACCOUNT), sent("m2", ACCOUNT), new Event.Ended("bank")),
                        turn("bank", new Event.Created(ACCOUNT), got("m2", ACCOUNT))))
                .containsExactly(Rule.ORDER);
    }

    @Test
    void rejectsAMessageFromATurnThatWasLost() {
        assertThat(broken(RUN)).containsExactly(Rule.EXACTLY_ONCE);
    }

    @Test
    void rejectsTheWrongObjectArgumentsOrAnswer() {
        assertThat(broken(SEND, turn("bob", got("m", BOB)))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(SEND, turn("bank", got("m", ACCOUNT, BOB)))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(SEND, RUN, turn("ann", new Event.Told(P, new Result.Data("8")))))
                .containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(SEND, RUN, failed(P, Certainty.THREW, "no"))).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void rejectsAnAnswerBeforeItsQuestion() {
        assertThat(broken(turn("ann", new Event.Told(P, new Result.Data("7"))), SEND, RUN))
                .containsExactly(Rule.CAUSALITY);
    }

    @Test
    void rejectsALateResolution() {
        Step sender = turn("ann", sent("m", Q), resolved(Q, P));
        Step resolver = turn("cy", resolved(P, BOB));
        assertThat(broken(sender, resolver, turn("bob", new Event.Delivered("m", BOB, List.of(), List.of(P)))))
                .containsExactly(Rule.RESOLUTION_FIRST);
        Step waits = turn("bob", awaited("w", P));
        assertThat(broken(sender, resolver, waits, turn("bob", got("m", BOB)), turn("bob", woken("w"))))
                .containsExactly(Rule.RESOLUTION_FIRST);
        assertThat(broken(sender, resolver, waits, turn("bob", woken("w")), turn("bob", got("m", BOB))))
                .isEmpty();
    }

    @Test
    void onlyACallThatDidNotRunMaySaySo() {
        Step chain = turn("ann", called("m", ACCOUNT, P), new Event.WillThrow("m", "no"), called("next", P, Q));
        assertThat(broken(chain, failed(P, Certainty.THREW, "no"), failed(Q, Certainty.NOT_RUN, "no")))
                .isEmpty();
        assertThat(broken(chain, failed(P, Certainty.NOT_RUN, "no"))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(chain, failed(Q, Certainty.THREW, "no"))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(chain, failed(Q, Certainty.NOT_RUN, "another cause"))).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aCallThatReturnedABrokenPromiseDidRun() {
        Step tailCall = turn("bank", got("m", ACCOUNT), new Event.Returned("m", new Result.Reference(Q)));
        assertThat(broken(SEND, tailCall, failed(P, Certainty.THREW, "dropped")))
                .isEmpty();
        assertThat(broken(SEND, tailCall, failed(P, Certainty.NOT_RUN, "dropped")))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aCycleMustBreak() {
        Step cycle = turn("ann", resolved(P, Q), resolved(Q, P), sent("m", P));
        assertThat(broken(cycle, failed(P, Certainty.THREW, "cycle"))).isEmpty();
        assertThat(broken(cycle, turn("bob", told(P, BOB)))).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void eitherRacingResolverMayWinButNotBoth() {
        Step ann = turn("ann", new Event.Resolved(P, new Result.Data("a")));
        Step bob = turn("bob", new Event.Resolved(P, new Result.Data("b")));
        Step sawA = turn("cy", new Event.Told(P, new Result.Data("a")));
        Step sawB = turn("di", new Event.Told(P, new Result.Data("b")));
        assertThat(broken(ann, bob, sawA)).isEmpty();
        assertThat(broken(ann, bob, sawB)).isEmpty();
        assertThat(broken(ann, bob, sawA, sawB)).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aWaitEndsOnceAndWhenItIsDue() {
        Step timer = turn("ann", new Event.Awaited("w", BOB, List.of(), 1, 50));
        Step wake = new Step("ann", 50, woken("w"));
        assertThat(broken(timer, wake)).isEmpty();
        assertThat(broken(timer)).containsExactly(Rule.WAKING);
        assertThat(broken(timer, wake, wake)).containsExactly(Rule.WAKING);
        assertThat(broken(timer, new Step("ann", 49, woken("w")))).containsExactly(Rule.WAKING);
        assertThat(broken(timer, turn("ann", new Event.Cancelled("w")), wake)).containsExactly(Rule.WAKING);
        assertThat(broken(turn("ann", awaited("w", P)), turn("ann", new Event.Woken("w", List.of(P)))))
                .containsExactly(Rule.WAKING);
    }

    @Test
    void moneyAndTablesMustAddUp() {
        Step opening = turn("bank", new Event.Minted(100), new Event.Balance("a", 100));
        Step debit = turn("bank", new Event.Balance("a", 70));
        assertThat(broken(opening, debit, turn("bob", new Event.Balance("b", 30))))
                .isEmpty();
        assertThat(broken(opening, debit)).containsExactly(Rule.MONEY);
        assertThat(broken(turn("kernel", new Event.Counted("places", 1, 0)))).containsExactly(Rule.RETIREMENT);
    }

    @Test
    void aCutMayRefuseASendButThenNoLaterOneRunsUntilItIsRenewed() {
        Step cut = turn("operator", new Event.MayBeCut("was cut"), new Event.Cut("ann"));
        Step second = turn("bank", got("m2", ACCOUNT));
        Event first = called("m1", ACCOUNT, P);
        assertThat(broken(cut, turn("ann", first, sent("m2", ACCOUNT)), second)).containsExactly(Rule.ORDER);
        assertThat(broken(
                        cut,
                        turn("ann", first, new Event.Renewed(ACCOUNT), sent("m2", ACCOUNT)),
                        second,
                        failed(P, Certainty.NOT_RUN, "it was cut")))
                .isEmpty();
        assertThat(broken(cut, SEND, RUN, failed(P, Certainty.NOT_RUN, "it was cut")))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    /** Bob's one small send cannot have passed a cap. */
    @Test
    void aCutExcusesOnlyTheSendsOfTheVatThatWasCut() {
        Step cut = turn("operator", new Event.MayBeCut("was cut"), new Event.Cut("ann"));
        Event resolution = Histories.resolved(P, ACCOUNT);

        assertThat(broken(cut, turn("bob", sent("m1", ACCOUNT)))).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(cut, turn("ann", sent("m1", ACCOUNT)))).isEmpty();
        assertThat(broken(cut, turn("cy", resolution), turn("bob", sent("m1", P))))
                .containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(cut, turn("ann", resolution), turn("bob", sent("m1", P))))
                .isEmpty();
    }

    @Test
    void aReferenceArrivesBrokenOnlyAfterItsSenderWasRefusedASendOnIt() {
        Step cut = turn("operator", new Event.MayBeCut("was cut"), new Event.Cut("ann"));
        Event refused = sent("m1", ACCOUNT);
        Event gift = sent("gift", Histories.BOB, ACCOUNT);
        Step arrival = turn("bob", got("gift", Histories.BOB, P));

        assertThat(broken(cut, turn("ann", refused, gift), arrival)).isEmpty();
        assertThat(broken(cut, turn("ann", gift), arrival)).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(cut, turn("ann", gift), turn("ann", refused), arrival))
                .containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(cut, turn("ann", refused), turn("cy", gift), arrival)).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aCutDoesNotBreakTheResultOfACallThatRan() {
        Step cut = turn("operator", new Event.MayBeCut("was cut"), new Event.Cut("ann"));
        Step call = turn("ann", called("m1", ACCOUNT, P));
        Step answer = turn("bank", got("m1", ACCOUNT), new Event.Returned("m1", new Result.Data("done")));

        assertThat(broken(cut, call, answer, failed(P, Certainty.UNKNOWN, "it was cut")))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aCutExcusesNothingInARunWhoseCapsAllowNone() {
        Step cut = turn("operator", new Event.Cut("ann"));

        assertThat(broken(cut, turn("ann", sent("m1", ACCOUNT)))).containsExactly(Rule.EXACTLY_ONCE);
    }

    private static Step failed(Ref promise, Certainty certainty, String cause) {
        return turn("ann", new Event.Told(promise, new Result.Failure(certainty, cause)));
    }

    private static List<Rule> broken(Step... history) {
        return Oracle.check(List.of(history)).stream().map(Violation::rule).toList();
    }
}
