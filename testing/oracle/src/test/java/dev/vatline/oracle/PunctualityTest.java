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

/** Ann asks Bob for an account that lives at the bank. Every hop takes 40 ms, but Cy is on her machine. */
class PunctualityTest {
    private static final Ref ANN = Ref.object("ann");
    private static final Ref CY = Ref.object("cy");

    @Test
    void aPipelinedCallTravelsWithTheAnswer() {
        Step ask = new Step("ann", 0, called("ask", BOB, P), sent("m", P));
        assertThat(late(ask, new Step("bank", 80, got("m", ACCOUNT)))).isEmpty();
        assertThat(late(ask, new Step("bank", 120, got("m", ACCOUNT)))).containsExactly("m");
    }

    @Test
    void aCallMayWaitOnlyForItsOwnMachinesBatch() {
        Step call = new Step("ann", 100, sent("m", ACCOUNT));
        Step ask = new Step("ann", 0, called("ask", BOB, P));
        Bursts bursts = new Bursts(Double.POSITIVE_INFINITY);
        bursts.gathered(0, 90, 5);
        bursts.gathered(1, 98, 5);
        assertThat(late(bursts, ask, call, new Step("bank", 141, got("m", ACCOUNT))))
                .containsExactly("m");

        bursts.gathered(0, 98, 5);
        assertThat(late(bursts, ask, call, new Step("bank", 143, got("m", ACCOUNT))))
                .isEmpty();
        assertThat(late(bursts, ask, call, new Step("bank", 144, got("m", ACCOUNT))))
                .containsExactly("m");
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
    void aCallThatOnlyHappensToArriveWithAnotherHasNoExcuse() {
        Step ann = new Step("ann", 0, called("ask", BOB, P), sent("m1", ACCOUNT));
        Step cy = new Step("cy", 40, sent("m2", ACCOUNT));

        assertThat(late(ann, cy, new Step("bank", 80, got("m2", ACCOUNT)), new Step("bank", 80, got("m1", ACCOUNT))))
                .containsExactly("m1");
    }

    @Test
    void aSecondCopyBehindSomeoneElsesCallMayCostWhatTheOldPathDoes() {
        assertThat(lateAfter(comesBack(true, P), 160)).isEmpty();
        assertThat(lateAfter(comesBack(true, P), 161)).containsExactly("m2");
    }

    @Test
    void aSecondCopyBehindOnlyTheHoldersOwnCallCostsNothing() {
        assertThat(lateAfter(comesBack(false, P), 120)).isEmpty();
        assertThat(lateAfter(comesBack(false, P), 121)).containsExactly("m2");
    }

    @Test
    void aCopyInAValueThatNobodyOpensCountsLikeAnyOther() {
        assertThat(lateAfter(comesBack(true, Q), 160)).isEmpty();
        assertThat(lateAfter(comesBack(true, Q), 161)).containsExactly("m2");
        assertThat(lateAfter(comesBack(false, Q), 160)).containsExactly("m2");
    }

    @Test
    void someoneElsesCallExcusesNothingUnlessACopyFollowsIt() {
        List<Step> steps = comesBack(false, P);
        steps.add(new Step("cy", 30, sent("after", P)));
        steps.add(new Step("bank", 110, got("after", ACCOUNT)));

        assertThat(lateAfter(steps, 160)).containsExactly("m2");
    }

    @Test
    void anOnlyCopyIsCoveredByItsOwnAnswer() {
        assertThat(late(
                        new Step("ann", 0, called("ask", BOB, P), sent("m1", P), sent("pass", CY, P)),
                        new Step("cy", 0, got("pass", CY, P)),
                        new Step("bank", 80, got("m1", ACCOUNT)),
                        new Step("cy", 80, told(P, ACCOUNT), sent("m2", ACCOUNT)),
                        new Step("bank", 160, got("m2", ACCOUNT))))
                .containsExactly("m2");
    }

    @Test
    void theSlowerCasePassesOnOnlyWithTheHoldersReference() {
        List<Step> steps = comesBack(true, P);
        steps.add(new Step("cy", 90, sent("m3", ACCOUNT)));
        steps.add(new Step("bank", 160, got("m3", ACCOUNT)));
        List<Step> passedOn = new ArrayList<>(steps);
        passedOn.add(new Step("ann", 80, sent("give", CY, ACCOUNT)));
        passedOn.add(new Step("cy", 80, got("give", CY, ACCOUNT)));

        assertThat(lateAfter(steps, 160)).containsExactly("m3");
        assertThat(lateAfter(passedOn, 160)).isEmpty();
    }

    /** Ann gives P to Cy, beside her. One of them calls it, and Cy gives it back: as it is, or inside the value of Q. */
    private static List<Step> comesBack(boolean cyCalls, Ref as) {
        List<Step> steps = new ArrayList<>(List.of(
                new Step("ann", 0, called("ask", BOB, P)),
                new Step("ann", 10, sent("lend", CY, P)),
                new Step("cy", 10, got("lend", CY, P), new Event.Created(Q)),
                new Step("cy", 20, new Event.Resolved(Q, new Result.Data("box", List.of(P))), sent("back", ANN, as)),
                new Step("ann", 20, got("back", ANN, as)),
                new Step("bank", 90, got("m1", ACCOUNT))));
        steps.add(cyCalls ? 3 : 1, new Step(cyCalls ? "cy" : "ann", 10, sent("m1", P)));
        return steps;
    }

    /** Ann is told at 80 ms, and her direct call is due at 120 ms. By the old path it would come at 160 ms. */
    private static List<String> lateAfter(List<Step> before, long arrivalMillis) {
        List<Step> steps = new ArrayList<>(before);
        steps.add(new Step("ann", 80, told(P, ACCOUNT), sent("m2", ACCOUNT)));
        steps.add(new Step("bank", arrivalMillis, got("m2", ACCOUNT)));
        steps.sort(Comparator.comparingLong(Step::timeMillis));
        return late(steps.toArray(Step[]::new));
    }

    private static List<String> late(Step... steps) {
        return late(new Bursts(Double.POSITIVE_INFINITY), steps);
    }

    private static List<String> late(Bursts bursts, Step... steps) {
        List<Step> history = new ArrayList<>(List.of(steps));
        history.addFirst(turn("bank", new Event.Created(ACCOUNT)));
        history.addFirst(turn("ann", new Event.Created(ANN)));
        history.addFirst(turn("cy", new Event.Created(CY)));
        history.add(new Step(
                "bob",
                40,
                new Event.Created(BOB),
                got("ask", BOB),
                new Event.Returned("ask", new Result.Reference(ACCOUNT))));
        assertThat(Oracle.check(history)).isEmpty();
        return Punctuality.check(history, Map.of("ann", 0, "cy", 0, "bob", 1, "bank", 2), 40, bursts)
                .violations()
                .stream()
                .map(violation -> violation.subjects().getFirst())
                .toList();
    }
}
