package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Leftovers;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Ann awaits a promise that resolves to herself, and the answer to her watch is held up. */
class ResolutionFirstTest {
    private static final long HELD_MILLIS = 20_000;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private boolean isMended;

    ResolutionFirstTest() {
        script.on("await", play -> play.await(play.argument(0), value("step")));
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("hand", play -> play.tell(play.argument(0), "await", play.argument(1)));
    }

    /** The sender has been told, so both calls take the same direct way. Only one is sent through the resolution. */
    @Test
    void aCallOnTheSettledPromiseBringsItsOutcomeAndOneOnItsValueDoesNotWaitForThat() {
        Act.MakePromise made = client.makePromise();
        script.on("onValue", play -> {
            long promise = play.delivery.state().references()[0];
            play.tell(Objects.requireNonNull(play.delivery.outcome(promise)).references()[0], "plain");
        });
        script.on("onPromise", play -> play.tell(play.delivery.state().references()[0], "through"));
        client.ask(ann, "await", made.promise());
        client.ask(bob, "keep", made.promise());
        script.rig.network.freeze(0, 1, HELD_MILLIS);
        client.resolve(made, ann);
        script.rig.clock.runFor(1000);

        client.tell(bob, "onValue");
        script.rig.clock.runFor(1000);
        assertThat(script.seen).containsExactly("plain");
        client.tell(bob, "onPromise");
        script.rig.clock.runFor(1000);
        assertThat(script.seen).containsExactly("plain", "step", "through");
        script.finish();
    }

    @Test
    void aClientsPromiseThatIsPassedAndResolvedInOneRequestIsToldFirst() {
        script.on("echo", play -> play.returns(play.argument(0)));
        script.rig.network.freeze(2, 0, HELD_MILLIS);
        // Bob's kernel forwards the call before it has the answer, and then watches for Ann's.
        long annByWayOfBob = client.call(bob, value("echo", ann));
        script.rig.clock.runFor(1000);
        Act.MakePromise made =
                new Act.MakePromise(client.line.fresh(Names.Kind.PROMISE), client.line.fresh(Names.Kind.RESOLVER));
        client.send(
                made,
                new Act.Keep(made.promise()),
                new Act.Send(annByWayOfBob, value("await", made.promise()), Names.NONE),
                new Act.Resolve(made.resolver(), new Outcome.Reference(ann)));
        script.rig.clock.runFor(1000);
        assertThat(script.seen).isEmpty();

        client.tell(made.promise(), "through");
        script.rig.clock.runFor(1000);
        assertThat(script.seen).containsExactly("step", "through");
        script.finish();
    }

    @Test
    void aPromiseThatCameJustAheadInTheSameStallIsToldFirst() {
        Act.MakePromise made = client.makePromise();
        script.on("buggy", play -> {
            if (!isMended) {
                play.parks();
            }
        });
        client.tell(ann, "buggy");
        script.rig.network.freeze(2, 0, HELD_MILLIS);
        client.tell(bob, "hand", ann, made.promise());
        script.rig.clock.runFor(1000);
        client.resolve(made, ann);
        client.tell(made.promise(), "through");
        script.rig.clock.runFor(1000);
        assertThat(script.seen).isEmpty();

        isMended = true;
        script.rig
                .machines
                .get(1)
                .use(kernel -> kernel.retry(kernel.parkedTurns().getFirst().id()));
        script.rig.clock.runFor(1000);
        assertThat(script.seen).containsExactly("step", "through");
        script.finish();
    }

    /** A repair after a loss can answer a watch whose true answer is still to come. */
    @Test
    void aCopyThatWaitsInACallKeepsOnlyItsFirstAnswer() {
        Act.MakePromise dam = client.makePromise();
        Act.MakePromise made = client.makePromise();
        List<Outcome> outcomes = new ArrayList<>();
        script.on("look", play -> outcomes.add(play.delivery.outcome(play.argument(0))));
        client.tell(dam.promise(), "look", made.promise());
        script.settle();
        List<Repair> answers = new ArrayList<>();
        Space.TICKETS.forEach(
                script.rig.machines.getFirst().rows,
                (key, _) -> answers.add(new Repair.Answer(Names.NONE, key.major())));
        assertThat(answers)
                .as("the copy's ticket, and its room of the same number")
                .hasSize(2)
                .containsOnly(answers.getFirst());

        script.rig
                .machines
                .getFirst()
                .use(kernel -> kernel.repair(new Repair.Batch(0, 1, answers.subList(0, 1), false)));
        client.resolve(made, bob);
        script.settle();
        client.resolve(dam, ann);
        script.settle();

        assertThat(outcomes).singleElement().isInstanceOf(Outcome.Failure.class);
        Leftovers.recount(script.rig);
    }
}
