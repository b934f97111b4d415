package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A promise for Carol is lent and given back hundreds of times. A call through the last loan still follows her step on the first. */
class PruningTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long pool = script.vat("pool", 1);
    private final long carol = script.vat("carol", 2);
    private final Act.MakePromise first = client.makePromise();
    private boolean hasBug = true;

    PruningTest() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("lend", play -> play.returns(play.delivery.state().references()[0]));
        script.on("round", play -> play.tell(play.self(), "keep", play.call(play.self(), value("lend"))));
        script.on("use", play -> play.tell(play.delivery.state().references()[0], "call"));
        script.on("wait", play -> play.await(play.argument(0), value("step")));
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aHolderThatHasNotBeenToldIsToldFirst() {
        client.ask(carol, "wait", first.promise());
        script.settle();
        script.rig.network.freeze(0, 2, 100_000);

        lendOftenAndCall();

        assertThat(script.seen).containsExactly("step", "call");
    }

    @Test
    void theCallWaitsForAParkedStepThoughItsPromiseHasRetired() {
        script.on("other", play -> play.returns(play.makeObject()));
        script.on("step", play -> {
            if (hasBug) {
                play.parks();
            } else {
                script.seen.add("step");
            }
        });
        client.ask(client.ask(carol, "other").references()[0], "wait", first.promise());

        lendOftenAndCall();
        assertThat(script.seen).isEmpty();
        hasBug = false;
        script.rig
                .machines
                .get(2)
                .use(kernel -> kernel.retry(kernel.parkedTurns().getFirst().id()));
        script.settle();

        assertThat(script.seen).containsExactly("step", "call");
    }

    private void lendOftenAndCall() {
        client.tell(pool, "keep", first.promise());
        client.resolve(first, carol);
        for (int round = 0; round < 300; round++) {
            client.ask(pool, "round");
        }
        long bytesBefore = script.rig.network.bytes();
        client.tell(pool, "use");
        script.rig.clock.runFor(1000);
        assertThat(script.rig.network.bytes() - bytesBefore)
                .as("the call's list is short")
                .isLessThan(1000);
    }
}
