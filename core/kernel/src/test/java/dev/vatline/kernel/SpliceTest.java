package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Network;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client makes a promise in kernel 0, and resolves it to Cy in kernel 2. Ann and Bob hold it in kernel 1. */
class SpliceTest {
    private static final long HOP = Network.DELAY_MILLIS;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);
    private final Act.MakePromise made = client.makePromise();
    private final long promise = made.promise();
    private long directCallMillis;

    SpliceTest() {
        script.on("call", play -> play.tell(play.argument(0), "m " + play.number()));
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("hand", play -> play.tell(play.argument(0), "keep", play.argument(1)));
        script.on("relay", play -> play.tell(play.argument(0), "call " + play.number(), play.argument(1)));
        script.on(
                "bounce",
                play -> play.tell(
                        play.argument(0),
                        "hand",
                        play.self(),
                        play.delivery.state().references()[0]));
        script.on("direct", play -> {
            long sentMillis = script.rig.clock.steadyMillis();
            script.on("arrive", _ -> directCallMillis = script.rig.clock.steadyMillis() - sentMillis);
            play.tell(play.argument(0), "arrive");
        });
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aCopyThatFollowsOnlyTheHoldersOwnCallsCostsNoTime() {
        tell(ann, "keep", promise);
        tell(ann, "call 0", promise);
        tell(ann, "bounce", bob);
        assertThat(timeOfAnnsDirectCall()).isEqualTo(HOP);
    }

    @Test
    void aSecondCopyThatFollowsNoMoreCallsThanTheFirstCostsNoTime() {
        tell(promise, "m 0");
        tell(ann, "keep", promise);
        tell(ann, "keep", promise);
        assertThat(timeOfAnnsDirectCall()).isEqualTo(HOP);
    }

    @Test
    void aSecondCopyThatFollowsMoreCallsWaitsAsLongAsTheOldPathTakes() {
        tell(promise, "m 0");
        tell(ann, "keep", promise);
        tell(promise, "m 1");
        tell(ann, "keep", promise);
        assertThat(timeOfAnnsDirectCall()).isEqualTo(2 * HOP);
    }

    @Test
    void theHoldersOwnCallStandsForAllThatItsCopiesFollow() {
        tell(ann, "keep", promise);
        tell(promise, "m 0");
        tell(ann, "call 1", promise);
        assertThat(timeOfAnnsDirectCall()).isEqualTo(HOP);
        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    @Test
    void aHolderThatHasLetGoStillPassesOnItsCallsThatAreOnTheOldPath() {
        long dee = script.vat("dee", 2);
        long eve = script.vat("eve", 2);
        script.on("back", play -> play.tell(play.argument(0), "hand", play.argument(1), play.argument(2)));
        script.settle();
        script.rig.network.freeze(2, 1, 1000);
        script.rig.network.freeze(2, 0, 3000);
        client.tell(dee, "back", ann, eve, promise);
        client.tell(ann, "call 0", promise);
        script.rig.clock.runFor(HOP / 2);
        client.resolve(made, cy);
        script.rig.clock.runFor(HOP);
        script.rig.network.freeze(0, 2, 3000);
        script.rig.clock.runFor(1500);

        client.tell(bob, "relay 1", eve, promise);
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    @Test
    void aHolderThatHasLetGoStillFollowsItsDirectCallsWhenAnOldCopyComes() {
        long dee = script.vat("dee", 2);
        script.settle();
        script.rig.network.freeze(2, 1, 2000);
        script.rig.network.freeze(2, 0, 4000);
        client.tell(dee, "relay 1", ann, promise);
        script.rig.clock.runFor(2 * HOP);
        client.resolve(made, cy);
        client.await(promise);
        script.rig.network.freeze(1, 2, 6000);
        client.tell(ann, "call 0", promise);
        script.rig.clock.runFor(7000);
        script.settle();

        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    @Test
    void aWatchThatMeetsADrainingPlaceIsAnsweredBehindItsCalls() {
        script.on("later", play -> play.await(play.argument(0), value("call 100", play.argument(0))));
        numbered("m", 100).forEach(text -> client.tell(promise, text));
        script.settle();
        script.rig.network.freeze(0, 2, 1000);
        client.send(
                new Act.Resolve(made.resolver(), new Outcome.Reference(cy)),
                new Act.Send(ann, value("later", promise), Names.NONE));
        script.settle();

        assertThat(script.seen).isEqualTo(numbered("m", 101));
    }

    private void tell(long target, String text, long... references) {
        client.tell(target, text, references);
        script.settle();
    }

    private long timeOfAnnsDirectCall() {
        script.on("wait", play -> {
            long kept = play.delivery.state().references()[0];
            play.await(kept, value("direct", kept));
        });
        tell(ann, "wait");
        client.resolve(made, cy);
        script.settle();
        return directCallMillis;
    }
}
