package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Set;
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

    /** The promise's home is lost after a call has passed it, and before Ann has heard its outcome. */
    @Test
    void aStepGoesBeforeAPacedCallThoughItsPromiseBreaksForAnnAlone() {
        Script script = new Script(Settings.DEFAULT.with(new Caps(10_000, 1_000_000, 1_000_000, 10_000, 100)));
        long ann = script.vat("ann", 1);
        long bob = script.vat("bob", 2);
        long dam = script.client.makePromise().promise();
        script.on("start", play -> play.await(play.call(ann, value("idle")), value("flood", play.argument(0))));
        script.on("idle", _ -> {});
        script.on("flood", play -> play.act(new Act.Send(play.argument(0), padded("m", 50_000), Names.NONE)));
        script.on("wait", play -> {
            play.await(play.argument(1), value("step"));
            play.act(new Act.Send(play.argument(0), padded("m", 200_000), Names.NONE));
        });
        script.on("make", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(bob, value("state", made.promise(), made.resolver())));
            play.returns(new Outcome.Data(value("", made.promise())));
        });
        script.on("forward", play -> {
            long[] made = play.delivery.state().references();
            play.tell(made[0], "call");
            play.act(new Act.Resolve(made[1], new Outcome.Reference(play.argument(0))));
        });
        Caller local = script.caller(2, "local", false);
        long annForLocal = script.find(local, "ann");
        long bobForLocal = script.find(local, "bob");
        long promise = script.client.ask(bob, "make").references()[0];
        script.client.ask(ann, "flood", dam);
        // A step runs into debt, so her later steps wait too.
        script.client.ask(ann, "start", dam);
        script.rig.network.capture(0, 2);
        script.rig.network.capture(2, 0);
        script.client.tell(ann, "wait", dam, promise);
        script.rig.clock.runFor(200);
        local.ask(bobForLocal, "forward", annForLocal);
        script.rig.clock.runFor(6_000);
        assertThat(script.seen).isEmpty();

        abandon(script, 2);
        script.rig.clock.runFor(60_000);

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

    private static void abandon(Script script, int lost) {
        List<Machine> survivors = script.rig.machines.stream()
                .filter(machine -> machine.id != lost)
                .toList();
        survivors.forEach(machine -> machine.use(kernel -> kernel.abandon(lost, false)));
        for (int round = 0; round < 3; round++) {
            script.rig.clock.runFor(500);
            Surveyor surveyor = new Surveyor(Set.of(lost));
            survivors.forEach(machine ->
                    assertThat(surveyor.read(machine.id, machine.rows)).isTrue());
            Survey.Findings findings = surveyor.finish(false);
            findings.repairs().forEach((id, repairs) -> {
                long last = findings.lastBatches().get(id);
                script.rig
                        .machines
                        .get(id)
                        .use(kernel -> kernel.repair(new Repair.Batch(last, last + 1, repairs, false)));
            });
        }
    }
}
