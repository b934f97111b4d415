package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ann is paced, and has a step for a promise through which a call comes. */
class PacedResolutionTest {
    /** She first learns the outcome from the last call in her paced queue, just as that call comes. */
    private static final class Scene {
        final Script script = new Script(Settings.DEFAULT.with(new Caps(10_000, 1_000_000, 1_000_000, 10_000, 100)));
        final long ann = script.vat("ann", 1);
        final Caller local = script.caller(1, "local", false);
        final long other;
        final long promise;
        long carriedMillis;

        Scene() {
            long bob = script.vat("bob", 2);
            Act.MakePromise dam = script.client.makePromise();
            Act.MakePromise made = script.client.makePromise();
            promise = made.promise();
            script.on("other", play -> play.returns(play.makeObject()));
            script.on("wait", play -> play.await(play.argument(0), value("step")));
            script.on("flood", play -> play.act(new Act.Send(play.argument(0), padded("m", 20_000), Names.NONE)));
            script.on("carry", _ -> carriedMillis = script.rig.clock.steadyMillis());
            script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
            script.on("give", play -> play.returns(new Outcome.Data(play.delivery.state())));
            script.on("nothing", _ -> {});
            long annForLocal = script.find(local, "ann");
            long bobForLocal = script.find(local, "bob");
            other = local.ask(annForLocal, "other").references()[0];
            script.client.ask(ann, "wait", promise);
            script.client.ask(bob, "keep", promise);
            script.client.ask(ann, "flood", dam.promise());
            script.client.ask(ann, "flood", dam.promise());
            script.rig.network.freeze(0, 1, 60_000);
            script.client.resolve(made, ann);
            script.rig.clock.runFor(100);
            local.ask(bobForLocal, "give");
            local.tell(annForLocal, "carry", promise);
            script.rig.machines.get(1).crawl();
        }
    }

    @Test
    void aStepGoesBeforeAPacedCallThoughItsPromiseSettlesBetweenTwoPacedTurns() {
        Script script = new Script(Settings.DEFAULT.with(new Caps(10_000, 1_000_000, 1_000_000, 10_000, 100)));
        long ann = script.vat("ann", 1);
        long bob = script.vat("bob", 2);
        Act.MakePromise dam = script.client.makePromise();
        Act.MakePromise made = script.client.makePromise();
        script.on("flood", play -> play.act(new Act.Send(play.argument(0), padded("m", 20_000), Names.NONE)));
        script.on("follow", play -> play.await(play.argument(0), value("forward", play.argument(0))));
        script.on("forward", play -> play.tell(play.argument(0), "call"));
        script.client.ask(bob, "follow", made.promise());
        script.client.ask(ann, "flood", dam.promise());
        script.client.ask(ann, "flood", dam.promise());
        script.client.tell(ann, "wait", made.promise());
        script.rig.clock.runFor(100);
        List<byte[]> withheld = script.rig.network.capture(0, 1);
        Machine machine = script.rig.machines.get(1);
        script.on("wait", play -> {
            play.await(play.argument(0), value("step"));
            script.rig.clock.after(
                    0, () -> withheld.forEach(packet -> machine.use(kernel -> kernel.receive(0, packet))));
        });
        machine.crawl();

        script.client.resolve(made, ann);
        script.rig.clock.runFor(10_000);

        assertThat(script.seen).containsExactly("step", "call");
    }

    @Test
    void theStepGoesBeforeTheCall() {
        Scene trial = new Scene();
        trial.script.rig.clock.runUntil("the paced call ran", () -> trial.carriedMillis > 0);

        for (int earlyMillis = 1; earlyMillis < 8; earlyMillis++) {
            Scene scene = new Scene();
            scene.script.rig.clock.runFor(trial.carriedMillis - scene.script.rig.clock.steadyMillis() - earlyMillis);
            for (int filler = 0; filler < 4; filler++) {
                scene.local.tell(scene.other, "nothing");
            }
            scene.local.tell(scene.promise, "call");
            scene.script.rig.clock.runFor(1000);

            assertThat(scene.script.seen).as("%d ms early", earlyMillis).containsExactly("step", "call");
        }
    }
}
