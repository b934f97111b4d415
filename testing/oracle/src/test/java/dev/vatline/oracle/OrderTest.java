package dev.vatline.oracle;

import static dev.vatline.oracle.Histories.ACCOUNT;
import static dev.vatline.oracle.Histories.BOB;
import static dev.vatline.oracle.Histories.P;
import static dev.vatline.oracle.Histories.Q;
import static dev.vatline.oracle.Histories.got;
import static dev.vatline.oracle.Histories.resolved;
import static dev.vatline.oracle.Histories.sent;
import static dev.vatline.oracle.Histories.told;
import static dev.vatline.oracle.Histories.turn;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each case says whether m1 must reach the account before m2, and tries both orders. */
class OrderTest {
    @Test
    void oneVatsSendsOnOneReferenceCannotBeSwapped() {
        assertOrdered(turn("ann", sent("m1", ACCOUNT)), turn("ann", sent("m2", ACCOUNT)));
    }

    @Test
    void vatsThatGotAReferenceIndependentlyAreNotOrdered() {
        assertUnordered(turn("ann", sent("m1", ACCOUNT)), turn("bob", sent("m2", ACCOUNT)));
    }

    @Test
    void aRecipientFollowsWhatThePasserHadSent() {
        assertOrdered(
                turn("ann", sent("m1", ACCOUNT), sent("pass", BOB, ACCOUNT)),
                turn("bob", got("pass", BOB, ACCOUNT), sent("m2", ACCOUNT)));
    }

    @Test
    void aRecipientNeedNotFollowWhatThePasserSendsLater() {
        assertUnordered(
                turn("ann", sent("pass", BOB, ACCOUNT), sent("m1", ACCOUNT)),
                turn("bob", got("pass", BOB, ACCOUNT), sent("m2", ACCOUNT)));
    }

    @Test
    void forksNestAndTravelInsideData() {
        Result list = new Result.Data("list", List.of(ACCOUNT));
        assertOrdered(
                turn("cy", new Event.Told(P, list), sent("m2", ACCOUNT)),
                turn("bob", got("pass", BOB, ACCOUNT), new Event.Resolved(P, list)),
                turn("ann", sent("m1", ACCOUNT), sent("pass", BOB, ACCOUNT)));
    }

    @Test
    void whatIsSentOnAPromiseFollowsWhatItsResolverHadSent() {
        assertOrdered(
                turn("ann", sent("m2", P)),
                turn("bob", resolved(P, Q)),
                turn("cy", sent("m1", ACCOUNT), resolved(Q, ACCOUNT)));
    }

    @Test
    void aHolderThatIsToldFollowsWhatItSentOnThePromise() {
        assertOrdered(
                turn("ann", sent("m1", P)),
                turn("bob", resolved(P, ACCOUNT)),
                turn("ann", told(P, ACCOUNT), sent("m2", ACCOUNT)));
    }

    @Test
    void aHolderThatIsNotToldHasTwoReferences() {
        assertUnordered(turn("ann", sent("m1", P), sent("m2", ACCOUNT)), turn("bob", resolved(P, ACCOUNT)));
    }

    @Test
    void aPromiseThatIsKeptKeepsItsFork() {
        assertOrdered(promisePassedAndThenUsed(List.of(P)));
    }

    @Test
    void aPromiseThatAWaitingStepCarriesKeepsItsFork() {
        assertOrdered(
                turn("ann", sent("m1", P), sent("pass", BOB, P)),
                turn("bob", got("pass", BOB, P), Histories.awaited("w", Q), new Event.Carries("w", List.of(P))),
                turn("cy", resolved(P, ACCOUNT), resolved(Q, BOB)),
                turn("bob", Histories.woken("w"), told(Q, BOB), sent("m2", P)));
    }

    @Test
    void aPromiseThatIsLetGoUnusedStartsANewFork() {
        assertUnordered(promisePassedAndThenUsed(List.of()));
    }

    @Test
    void theStoryNamesOnlyWhatMatters() {
        List<Step> history = List.of(
                turn("ann", sent("m1", ACCOUNT), sent("other", BOB), sent("m2", ACCOUNT)),
                turn("bob", got("other", BOB)),
                turn("bank", got("m2", ACCOUNT), got("m1", ACCOUNT)));
        assertThat(Story.explain(Oracle.check(history).getFirst(), history))
                .startsWith("ORDER: m2 overtook m1 at account")
                .contains("sends m1 on account", "gets m2 at account")
                .doesNotContain("other");
    }

    private static Step[] promisePassedAndThenUsed(List<Ref> kept) {
        return new Step[] {
            turn("ann", sent("m1", P), sent("pass", BOB, P)),
            turn("bob", got("pass", BOB, P), new Event.Holds(BOB, kept)),
            turn("bob", sent("m2", P)),
            turn("cy", resolved(P, ACCOUNT))
        };
    }

    private static void assertOrdered(Step... steps) {
        assertThat(arriving("m1", "m2", steps)).isEmpty();
        assertThat(arriving("m2", "m1", steps)).map(Violation::rule).containsExactly(Violation.Rule.ORDER);
    }

    private static void assertUnordered(Step... steps) {
        assertThat(arriving("m1", "m2", steps)).isEmpty();
        assertThat(arriving("m2", "m1", steps)).isEmpty();
    }

    /** The account's log comes first, as it may when the logs of several machines are joined. */
    private static List<Violation> arriving(String first, String second, Step... steps) {
        List<Step> history = new ArrayList<>();
        history.add(turn("bank", got(first, ACCOUNT)));
        history.add(turn("bank", got(second, ACCOUNT)));
        history.addAll(List.of(steps));
        return Oracle.check(history);
    }
}
