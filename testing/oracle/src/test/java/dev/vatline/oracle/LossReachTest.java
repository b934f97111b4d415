package dev.vatline.oracle;

import static dev.vatline.oracle.Histories.ACCOUNT;
import static dev.vatline.oracle.Histories.BOB;
import static dev.vatline.oracle.Histories.P;
import static dev.vatline.oracle.Histories.Q;
import static dev.vatline.oracle.Histories.called;
import static dev.vatline.oracle.Histories.got;
import static dev.vatline.oracle.Histories.sent;
import static dev.vatline.oracle.Histories.turn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Result.Certainty;
import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The vat named "lost" is on a kernel that is abandoned at 100 ms. The bank, Bob and Carol survive. */
class LossReachTest {
    private static final Ref CAROL = Ref.object("carol");
    private static final Ref FAR = Ref.object("far");
    private static final List<Step> SETTING = List.of(
            turn("operator", new Event.MayBeLost(Set.of("lost"), 100, List.of("abandoned")), new Event.Ended("lost")),
            turn("bank", new Event.Created(ACCOUNT)),
            turn("bob", new Event.Created(BOB)),
            turn("carol", new Event.Created(CAROL)),
            turn("lost", new Event.Created(FAR)));
    private static final Step GIFT = at("lost", 50, sent("gift", BOB, ACCOUNT));

    @Test
    void aCallBetweenSurvivorsMayBeMissingOnlyOnceItsReferenceHasComeFromALostVat() {
        assertThat(broken(at("bob", 60, sent("m1", ACCOUNT)))).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(GIFT, at("bob", 60, sent("m1", ACCOUNT)))).isEmpty();
        assertThat(broken(GIFT, at("bob", 40, sent("m1", ACCOUNT)))).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(GIFT, at("bob", 60, sent("m1", CAROL)))).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(GIFT, at("carol", 60, sent("m1", ACCOUNT)))).containsExactly(Rule.EXACTLY_ONCE);
        assertThat(broken(
                        GIFT,
                        at("bob", 55, sent("onward", CAROL, ACCOUNT)),
                        at("carol", 60, got("onward", CAROL, ACCOUNT), sent("m1", ACCOUNT))))
                .isEmpty();
    }

    @Test
    void aResultBetweenSurvivorsMayBreakIfAnOperatorBrokeThatOne() {
        Step call = at("bob", 10, called("m1", ACCOUNT, P));
        Step answer = at("bank", 20, got("m1", ACCOUNT), new Event.Returned("m1", new Result.Data("done")));

        assertThat(broken(call, answer, turn("operator", new Event.MayBeBroken(P)), abandoned(200)))
                .isEmpty();
        assertThat(broken(call, answer, turn("operator", new Event.MayBeBroken(Q)), abandoned(200)))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aResultMayBreakOnlyIfItWaitedForALostVatAndOnlyAfterTheAbandonment() {
        Step call = at("bob", 10, called("m1", ACCOUNT, P));
        Step answer = at("bank", 20, got("m1", ACCOUNT), new Event.Returned("m1", new Result.Data("done")));
        Step tailCall = at(
                "bank",
                20,
                got("m1", ACCOUNT),
                called("m2", FAR, Q),
                new Event.Returned("m1", new Result.Reference(Q)));
        Step farAnswer = at("lost", 30, got("m2", FAR), new Event.Returned("m2", new Result.Data("done")));

        assertThat(broken(call, tailCall, farAnswer, abandoned(200))).isEmpty();
        assertThat(broken(call, tailCall, farAnswer, abandoned(90))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(call, answer, abandoned(200))).containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aPromiseWhoseResolverWasSentToALostVatMayBreak() {
        Ref resolver = new Ref(Ref.Kind.RESOLVER, "r");
        Step make = at("bob", 10, new Event.Created(P), new Event.Decides(resolver, P));
        Step resolve = at("bob", 300, new Event.Resolved(P, new Result.Data("late")));

        assertThat(broken(make, at("bob", 20, sent("m1", FAR, resolver)), abandoned(200), resolve))
                .isEmpty();
        assertThat(broken(make, abandoned(200), resolve)).contains(Rule.RIGHT_RESULT);
    }

    @Test
    void onlyMoneyThatWasPaidToALostVatMayBeMissing() {
        Step opening = at("bob", 0, new Event.Minted(100), new Event.Balance("bob", 100));
        Event payment = called("m1", FAR, P);
        Event paid = new Event.Paid("m1", 30);

        assertThat(broken(opening, at("bob", 10, payment, paid, new Event.Balance("bob", 70)), abandoned(200)))
                .isEmpty();
        assertThat(broken(opening, at("bob", 10, payment, paid, new Event.Balance("bob", 69)), abandoned(200)))
                .containsExactly(Rule.MONEY);
    }

    /** The lost vat's call is missing, and it has put the account in the value of a promise that Bob holds. */
    @Test
    void aSettledPromisePassesOnOnlyItsOwnGiversRenewal() {
        Result value = new Result.Data("value", List.of(ACCOUNT));
        Step resolve = at("lost", 10, new Event.Created(P), sent("open", ACCOUNT), new Event.Resolved(P, value));
        Event look = new Event.Told(P, value);
        Event pass = sent("pass", CAROL, P);
        Step use = at("carol", 300, got("pass", CAROL, P), look, sent("deposit", ACCOUNT));
        Step run = at("bank", 310, got("deposit", ACCOUNT));

        assertThat(broken(resolve, at("bob", 200, look, new Event.Renewed(ACCOUNT), pass), use, run))
                .isEmpty();
        assertThat(broken(resolve, at("bob", 200, look, pass), use, run)).containsExactly(Rule.ORDER);
        assertThat(broken(resolve, at("bob", 200, look, pass, new Event.Renewed(ACCOUNT)), use, run))
                .containsExactly(Rule.ORDER);
        assertThat(broken(resolve, at("bob", 200, look, new Event.Renewed(CAROL), pass), use, run))
                .containsExactly(Rule.ORDER);
        assertThat(broken(resolve, at("dave", 150, new Event.Renewed(ACCOUNT)), at("bob", 200, look, pass), use, run))
                .containsExactly(Rule.ORDER);
    }

    /** Bob is given the account twice. The lost vat's calls to it are missing. */
    @Test
    void aRenewalGivesUpOnlyTheLostCallsThatTheReferenceThenFollowed() {
        Event open = sent("open", ACCOUNT);
        Event first = sent("first", BOB, ACCOUNT);
        Event second = sent("second", BOB, ACCOUNT);
        Step gifts = at("lost", 10, open, first, second);
        Step renew = at("bob", 200, got("first", BOB, ACCOUNT), new Event.Renewed(ACCOUNT));
        Step use = at("bob", 210, got("second", BOB, ACCOUNT), sent("deposit", ACCOUNT));
        Step run = at("bank", 310, got("deposit", ACCOUNT));

        assertThat(broken(gifts, renew, use, run)).isEmpty();
        assertThat(broken(gifts, at("bob", 200, got("first", BOB, ACCOUNT)), use, run))
                .containsExactly(Rule.ORDER);
        assertThat(broken(at("lost", 10, first, open, second), renew, use, run)).containsExactly(Rule.ORDER);
        assertThat(broken(at("lost", 10, open, first, sent("freeze", ACCOUNT), second), renew, use, run))
                .containsExactly(Rule.ORDER);
        assertThat(broken(
                        at("lost", 10, open, first, sent("second", CAROL, ACCOUNT)),
                        renew,
                        at("carol", 210, got("second", CAROL, ACCOUNT), sent("deposit", ACCOUNT)),
                        run))
                .containsExactly(Rule.ORDER);
    }

    @Test
    void onceTheLossIsRepairedASurvivorIsNeverTakenForLost() {
        Step repaired = turn("operator", new Event.Repaired(150, 400, "is lost"));
        Event refused = new Event.Told(P, new Result.Failure(Certainty.NOT_RUN, "it is lost and abandoned"));
        Event stranded = new Event.Told(P, new Result.Failure(Certainty.NOT_RUN, "it follows something abandoned"));
        Event call = called("m1", ACCOUNT, P);

        assertThat(broken(GIFT, repaired, at("bob", 200, call), at("bob", 210, refused)))
                .containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(GIFT, repaired, at("bob", 200, call), at("bob", 210, stranded)))
                .isEmpty();
        assertThat(broken(GIFT, repaired, at("bob", 140, call), at("bob", 210, refused)))
                .isEmpty();
        assertThat(broken(GIFT, repaired, at("bob", 200, call), at("bob", 410, refused)))
                .isEmpty();
        assertThat(broken(repaired, at("bob", 200, called("m1", FAR, P)), at("bob", 210, refused)))
                .isEmpty();
    }

    @Test
    void aVatThatHasSeenAnOutcomeNeverSeesAnother() {
        Result done = new Result.Data("done");
        Step call = at("bob", 10, called("m1", FAR, P));
        Step answer = at("lost", 20, got("m1", FAR), new Event.Returned("m1", done));
        Event look = new Event.Told(P, done);

        assertThat(broken(call, answer, at("carol", 30, look), abandoned(200))).isEmpty();
        assertThat(broken(call, answer, at("bob", 30, look), abandoned(200))).containsExactly(Rule.RIGHT_RESULT);
        assertThat(broken(call, answer, abandoned(200), at("bob", 300, look))).containsExactly(Rule.RIGHT_RESULT);

        Step gift = at("carol", 40, sent("gift", BOB, P));
        Step again = at("bob", 50, got("gift", BOB, P));
        Event keep = new Event.Holds(BOB, List.of(P));
        assertThat(broken(call, answer, at("bob", 30, look), gift, again, abandoned(200)))
                .isEmpty();
        assertThat(broken(call, answer, at("bob", 30, look, keep), gift, again, abandoned(200)))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    @Test
    void aVatThatMovedAwayIsExcusedOnlyForWhatItHeldUntilThen() {
        Step escape = turn("operator", new Event.Escaped("lost", 50));
        Event ask = called("ask", BOB, P);
        Result account = new Result.Reference(ACCOUNT);
        Step answer = at("bob", 65, got("ask", BOB), new Event.Returned("ask", account));
        Step use = at("lost", 70, new Event.Told(P, account), sent("m1", ACCOUNT));

        assertThat(broken(at("lost", 60, ask), answer, use)).isEmpty();
        assertThat(broken(escape, at("lost", 40, ask), answer, use)).isEmpty();
        assertThat(broken(escape, at("lost", 60, ask), answer, use)).containsExactly(Rule.EXACTLY_ONCE);
    }

    @Test
    void afterTheLastRepairItsNewObjectsAreExcusedNothing() {
        Ref fresh = Ref.object("fresh");
        Event make = new Event.Created(fresh);
        Step call = at("bob", 300, sent("m1", fresh));

        assertThat(afterAnEscape(Long.MAX_VALUE, at("bank", 140, make), call)).isEmpty();
        assertThat(afterAnEscape(400, at("bank", 160, make), call)).isEmpty();
        assertThat(afterAnEscape(Long.MAX_VALUE, at("bank", 160, make), call)).containsExactly(Rule.EXACTLY_ONCE);
    }

    @Test
    void aCallThatReachesAnOldObjectAfterTheLastRepairGetsItsAnswer() {
        Event call = called("m1", ACCOUNT, P);
        Step answer = at("bank", 170, got("m1", ACCOUNT), new Event.Returned("m1", new Result.Data("done")));

        assertThat(afterAnEscape(Long.MAX_VALUE, at("bob", 140, call), answer, abandoned(200)))
                .isEmpty();
        assertThat(afterAnEscape(Long.MAX_VALUE, at("bob", 160, call), answer, abandoned(200)))
                .containsExactly(Rule.RIGHT_RESULT);
    }

    /** The bank left the lost kernel at 50 ms, and the repairs ended at 150 ms. */
    private static List<Rule> afterAnEscape(long nextLossMillis, Step... steps) {
        Stream<Step> setting = Stream.of(
                turn(
                        "operator",
                        new Event.MayBeLost(Set.of("bank"), 100, List.of("abandoned")),
                        new Event.Escaped("bank", 50),
                        new Event.Repaired(150, nextLossMillis, "is lost")),
                turn("bank", new Event.Created(ACCOUNT)),
                turn("bob", new Event.Created(BOB)));
        return Oracle.check(Stream.concat(setting, Stream.of(steps)).toList()).stream()
                .map(Violation::rule)
                .toList();
    }

    private static Step abandoned(long millis) {
        return at("bob", millis, new Event.Told(P, new Result.Failure(Certainty.UNKNOWN, "it was abandoned")));
    }

    private static Step at(String vat, long millis, Event... events) {
        List<Event> timed = new ArrayList<>(List.of(events));
        timed.add(new Event.Timed(millis, 0));
        return new Step(vat, millis, timed);
    }

    private static List<Rule> broken(Step... steps) {
        List<Step> history = Stream.concat(SETTING.stream(), Stream.of(steps)).toList();
        return Oracle.check(history).stream().map(Violation::rule).toList();
    }
}
