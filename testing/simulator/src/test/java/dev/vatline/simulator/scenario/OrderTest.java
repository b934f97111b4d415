package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races in which systems of this kind have delivered messages out of order. */
class OrderTest extends Scenario {
    @Test
    void case01_aShortenedCallFollowsTheCallStillOnTheOldPath() {
        b.promises("p", a);
        c.makes("x", b);
        Cut oldPath = stage.freeze(b, c);

        stage.together(() -> {
            a.saysOnceTold("p", "m2");
            a.says("p", "m1");
            b.resolves("p", "x");
        });
        stage.mend(oldPath);

        assertRaced("told of p", "m1");
        assertThat(heardBy("x")).containsExactly("m1", "m2");
    }

    @Test
    void case02_aCallOnTheCallersOwnObjectFollowsTheCallThatIsLoopingBack() {
        b.promises("p", a);
        a.makes("x", b);

        stage.together(() -> {
            a.saysOnceTold("p", "m2");
            a.says("p", "m1");
            b.resolves("p", "x");
        });

        assertRaced("told of p", "m1");
        assertThat(heardBy("x")).containsExactly("m1", "m2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void case03_sendOrderHoldsWhileTwoPromisesOfAChainResolve(boolean nearerFirst) {
        b.promises("p1", a);
        c.promises("p2", b);
        d.makes("x", c);
        Cut firstLeg = stage.freeze(b, c);
        Cut lastLeg = stage.freeze(nearerFirst ? c : b, d);
        Runnable nearer = () -> b.resolves("p1", "p2");
        Runnable further = () -> c.resolves("p2", "x");

        a.says("p1", "m1");
        (nearerFirst ? nearer : further).run();
        a.says("p1", "m2");
        (nearerFirst ? further : nearer).run();
        a.says("p1", "m3");
        stage.mend(firstLeg);
        a.says("p1", "m4");
        a.saysOnceTold("p1", "m5");
        stage.mend(lastLeg);
        a.says("p1", "m6");

        assertRaced("told of p1", "m1");
        assertThat(heardBy("x")).isEqualTo(messages(6));
    }

    @Test
    void case04_answersThatAreUnresolvedPromisesCross() {
        a.promises("promise of A", b);
        b.promises("promise of B", a);
        c.makes("x", a);
        d.makes("y", b);

        stage.together(() -> {
            a.does(turn -> turn.keep("r", turn.get("B").ask(atB -> atB.get("promise of A")))
                    .say("m1"));
            b.does(turn -> turn.keep("r", turn.get("A").ask(atA -> atA.get("promise of B")))
                    .say("m1"));
            stage.waitMillis(60);
            a.says("r", "m2");
            b.says("r", "m2");
            a.resolves("promise of A", "x");
            b.resolves("promise of B", "y");
            a.saysOnceTold("r", "m3");
            b.saysOnceTold("r", "m3");
        });

        assertThat(heardBy("x")).isEqualTo(messages(3));
        assertThat(heardBy("y")).isEqualTo(messages(3));
    }

    @Test
    void case05_aTransferByAnotherVatFollowsTheOpeningOfTheAccount() {
        c.makes("r", a);

        openAndHandOver(atB -> atB.argument(0).say("transfer"));
    }

    @Test
    void case05_aTransferFollowsTheOpeningOfAnAccountThatIsStillAPromise() {
        d.promises("r", a);
        c.makes("account", d);
        Cut slow = stage.freeze(a, d);

        a.does(turn -> {
            turn.get("r").say("open");
            turn.get("B").tell(atB -> atB.argument(0).say("transfer"), turn.get("r"));
        });
        d.resolves("r", "account");
        stage.mend(slow);

        assertThat(heardBy("account")).containsExactly("open", "transfer");
    }

    @Test
    void case05_aTransferFollowsTheOpeningOfAnAccountWhoseCallHasNotArrived() {
        Cut slow = stage.freeze(a, c);

        a.does(turn -> {
            Ref r = turn.get("C").ask(atC -> atC.newObject("r"));
            r.say("open");
            turn.get("B").tell(atB -> atB.argument(0).say("transfer"), r);
        });
        stage.mend(slow);

        assertThat(heardBy("r")).containsExactly("open", "transfer");
    }

    @Test
    void case05_aTransferFollowsTheOpeningOfAnAccountThatIsPassedOnToItsOwnVat() {
        c.makes("r", a);

        openAndHandOver(atB -> atB.get("C").tell(atC -> atC.argument(0).say("transfer"), atB.argument(0)));
    }

    private void openAndHandOver(Turn.Script atB) {
        Cut slow = stage.freeze(a, c);

        a.does(turn -> {
            turn.get("r").say("open");
            turn.get("B").tell(atB, turn.get("r"));
        });
        stage.mend(slow);

        assertThat(heardBy("r")).containsExactly("open", "transfer");
    }

    @Test
    void case06_aCallDoesNotWaitForItsUnresolvedArgument() {
        b.makes("x", a);
        c.promises("p", a);

        a.does(turn -> {
            turn.get("x").tell(atX -> atX.note(atX.argument(0).isSettled() ? "waited" : "m1"), turn.get("p"));
            turn.get("x").say("m2");
        });

        assertThat(heardBy("x")).containsExactly("m1", "m2");
    }

    @Test
    void case07_aCallSentOnBeingToldFollowsAHundredThatWaited() {
        b.promises("p", a);
        c.makes("x", b);
        a.does(turn -> messages(100).forEach(turn.get("p")::say));
        a.saysOnceTold("p", "m101");
        Cut oldPath = stage.freeze(b, c);

        b.resolves("p", "x");
        stage.mend(oldPath);

        assertRaced("told of p", "m1");
        assertThat(heardBy("x")).isEqualTo(messages(101));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 39, 40, 41})
    void case08_aSendThatCrossesTheResolutionIsDeliveredOnce(int millisAfterResolving) {
        b.promises("p", a);
        c.makes("x", b);

        stage.together(() -> {
            b.resolves("p", "x");
            stage.waitMillis(millisAfterResolving);
            a.says("p", "m1");
        });

        assertThat(heardBy("x")).containsExactly("m1");
    }

    @Test
    void case09_aHandlerGetsAPromiseUnresolvedAndThenSettled() {
        c.promises("p", b);
        d.makes("x", c);
        Cut oldPath = stage.freeze(a, c);

        handOver(b, "m1");
        c.resolves("p", "x");
        handOver(b, "m2");
        stage.mend(oldPath);

        assertThat(heardBy("x")).containsExactly("m1", "m2");
    }

    @Test
    void case09_aHandlerGetsAPromiseSettledAndThenUnresolved() {
        c.promises("p", b, e);
        d.makes("x", c);
        Cut news = stage.freeze(c, e);
        Cut directPath = stage.freeze(a, d);
        c.resolves("p", "x");

        handOver(b, "m1");
        handOver(e, "m2");
        stage.mend(directPath);
        stage.mend(news);

        assertThat(heardBy("x")).containsExactly("m1", "m2");
    }

    /** A says the word on the giver's copy of p, and does not keep it. */
    private static void handOver(Actor giver, String word) {
        Turn.Script handle = handler -> {
            handler.argument(0).say(word);
            handler.letGo(handler.argument(0));
        };
        giver.does(turn -> turn.get("A").tell(handle, turn.get("p")));
    }

    @Test
    void case10_aVatDecidesAPromiseThatItHolds() {
        c.promises("p", a);
        a.does(turn -> turn.keep("r", turn.get("p").ask(atB -> atB.newObject("x"))));
        a.passes("r", b);
        b.awaits("r");

        c.resolves("p", "B");

        assertThat(heardBy("B")).containsExactly("r fulfilled");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void case11_aHolderIsToldBeforeItIsDeliveredACallSentOnThePromise(boolean calledBeforeResolution) {
        d.promises("p", b, a);
        Cut notification = stage.freeze(d, b);
        Runnable call = () -> a.does(turn ->
                turn.get("p").tell(atB -> atB.note(atB.get("p").isSettled() ? "was told first" : "was not told")));
        Runnable resolve = () -> d.resolves("p", "B");

        (calledBeforeResolution ? call : resolve).run();
        (calledBeforeResolution ? resolve : call).run();
        stage.mend(notification);

        assertThat(heardBy("B")).containsExactly("was told first");
    }

    @Test
    void aHolderIsToldBeforeACallOnAResultThatResolvedThroughThePromise() {
        d.promises("p", b, c);
        Cut notification = stage.freeze(d, b);
        d.resolves("p", "B");
        a.does(turn -> turn.keep("q", turn.get("C").ask(atC -> atC.get("p"))));

        a.does(turn ->
                turn.get("q").tell(atB -> atB.note(atB.get("p").isSettled() ? "was told first" : "was not told")));
        stage.mend(notification);

        assertThat(heardBy("B")).containsExactly("was told first");
    }
}
