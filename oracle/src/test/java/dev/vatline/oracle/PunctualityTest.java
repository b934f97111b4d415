package dev.vatline.oracle;

import static dev.vatline.oracle.Histories.ACCOUNT;
import static dev.vatline.oracle.Histories.BOB;
import static dev.vatline.oracle.Histories.P;
import static dev.vatline.oracle.Histories.Q;
import static dev.vatline.oracle.Histories.awaited;
import static dev.vatline.oracle.Histories.called;
import static dev.vatline.oracle.Histories.got;
import static dev.vatline.oracle.Histories.sent;
import static dev.vatline.oracle.Histories.told;
import static dev.vatline.oracle.Histories.turn;
import static dev.vatline.oracle.Histories.woken;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Ann asks Bob for an account that lives at the bank. Every hop takes 40 ms. */
class PunctualityTest {
    @Test
    void aPipelinedCallTravelsWithTheAnswer() {
        Step ask = new Step("ann", 0, called("ask", BOB, P), sent("m", P));
        assertThat(late(ask, new Step("bank", 80, got("m", ACCOUNT)))).isEmpty();
        assertThat(late(ask, new Step("bank", 120, got("m", ACCOUNT)))).containsExactly("m");
    }

    @Test
    void aHolderThatWasToldGoesStraightToTheObject() {
        Step ask = new Step("ann", 0, called("ask", BOB, P));
        Step call = new Step("ann", 100, told(P, ACCOUNT), sent("m", P));
        assertThat(late(ask, call, new Step("bank", 140, got("m", ACCOUNT)))).isEmpty();
        assertThat(late(ask, call, new Step("bank", 180, got("m", ACCOUNT)))).containsExactly("m");
    }

    @Test
    void aDirectCallWaitsForItsPredecessorAndNoLonger() {
        Step ask = new Step("ann", 0, called("ask", BOB, P));
        Step first = new Step("ann", 70, sent("m1", P));
        Step second = new Step("ann", 80, told(P, ACCOUNT), sent("m2", ACCOUNT));
        Step arrival = new Step("bank", 150, got("m1", ACCOUNT));
        assertThat(late(ask, first, second, arrival, new Step("bank", 150, got("m2", ACCOUNT))))
                .isEmpty();
        assertThat(late(ask, first, second, arrival, new Step("bank", 160, got("m2", ACCOUNT))))
                .containsExactly("m2");
    }

    @Test
    void aThirdVatHearsWithoutAsking() {
        Step ask = new Step("ann", 0, called("ask", BOB, P), sent("pass", ACCOUNT, P));
        Step wait = new Step("bank", 40, got("pass", ACCOUNT, P), awaited("w", P));
        assertThat(late(ask, wait, new Step("bank", 80, woken("w")))).isEmpty();
        assertThat(late(ask, wait, new Step("bank", 120, woken("w")))).containsExactly("w");
    }

    @Test
    void aCopyInAValueThatNobodyOpensGetsTheTimeOfAnyOtherCopy() {
        assertThat(lateAfterWrapping(20, List.of(P), 180)).isEmpty();
        assertThat(lateAfterWrapping(20, List.of(P), 181)).containsExactly("m2");
    }

    @Test
    void aValueExcusesNothingUnlessItBringsThePromiseBackAfterACall() {
        assertThat(lateAfterWrapping(20, List.of(), 160)).containsExactly("m2");
        assertThat(lateAfterWrapping(5, List.of(P), 160)).containsExactly("m2");
    }

    /** Ann calls P at 10 ms, and resolves a promise of her own to data. Her direct call is due at 120 ms. */
    private static List<String> lateAfterWrapping(long wrappedMillis, List<Ref> contents, long arrivalMillis) {
        List<Step> steps = new ArrayList<>(List.of(
                new Step("ann", 0, called("ask", BOB, P), new Event.Created(Q)),
                new Step("ann", 10, sent("m1", P)),
                new Step("ann", wrappedMillis, new Event.Resolved(Q, new Result.Data("box", contents))),
                new Step("ann", 80, told(P, ACCOUNT), sent("m2", ACCOUNT)),
                new Step("bank", 90, got("m1", ACCOUNT)),
                new Step("bank", arrivalMillis, got("m2", ACCOUNT))));
        steps.sort(Comparator.comparingLong(Step::timeMillis));
        return late(steps.toArray(Step[]::new));
    }

    private static List<String> late(Step... steps) {
        List<Step> history = new ArrayList<>(List.of(steps));
        history.addFirst(turn("bank", new Event.Created(ACCOUNT)));
        history.add(new Step(
                "bob",
                40,
                new Event.Created(BOB),
                got("ask", BOB),
                new Event.Returned("ask", new Result.Reference(ACCOUNT))));
        assertThat(Oracle.check(history)).isEmpty();
        return Punctuality.check(history, Map.of("ann", 0, "bob", 1, "bank", 2), 40).violations().stream()
                .map(violation -> violation.subjects().getFirst())
                .toList();
    }
}
