package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What waits behind a parked turn, and each way in which one ends. */
class ParkingTest {
    private final Script script = new Script();
    private final long ann = script.vat("ann", 0);
    private long bob;
    private boolean isMended;

    @BeforeEach
    void makeASecondObjectInTheVat() {
        script.on("make", play -> play.returns(play.makeObject()));
        script.on("buggy", this::buggy);
        script.on("later", play -> play.await(play.self(), value("buggy")));
        bob = script.client.ask(ann, "make").references()[0];
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aParkedTurnsObjectWaitsInOrderThroughACrashWhileOthersGoOn() {
        script.client.tell(ann, "later");
        numbered("call", 300).forEach(text -> script.client.tell(ann, text, bob));
        script.client.tell(bob, "other");
        script.settle();
        operate(kernel -> kernel.retry(parked().id()));
        script.rig.machines.getFirst().crash(10);
        script.settle();
        assertThat(script.seen).containsExactly("other");
        assertThat(parked())
                .extracting(ParkedTurn::attempts, ParkedTurn::waiting)
                .containsExactly(2L, 300L);

        script.seen.clear();
        mend();
        assertThat(script.seen.removeFirst()).isEqualTo("mended");
        assertThat(script.seen).isEqualTo(numbered("call", 300));
    }

    @Test
    void aCallThroughAPromiseThatAParkedStepAwaitedWaitsForItAtAnotherObject() {
        Act.MakePromise gate = script.client.makePromise();
        script.on("watch", play -> play.await(play.argument(0), value("buggy")));
        script.client.ask(ann, "watch", gate.promise());
        script.client.resolve(gate, bob);
        script.settle();
        script.client.tell(bob, "plain");
        script.client.tell(gate.promise(), "through");
        script.client.tell(bob, "behind");
        script.settle();
        assertThat(script.seen).containsExactly("plain");

        mend();
        assertThat(script.seen).containsExactly("plain", "mended", "through", "behind");
    }

    @Test
    void aCallOnAResultThatNeverLeftTheVatWaitsForTheParkedStep() {
        long far = script.vat("far", 1);
        script.on("echo", play -> play.returns(play.argument(0)));
        script.on("start", play -> {
            long result = play.call(play.argument(0), value("echo", play.argument(1)));
            long keeper = play.makeObject();
            play.act(new Act.Save(keeper, value("", result)));
            play.await(result, value("buggy"));
            play.returns(keeper);
        });
        script.on("use", play -> play.tell(play.delivery.state().references()[0], "through"));
        long keeper = script.client.ask(ann, "start", far, bob).references()[0];
        script.settle();
        script.client.tell(keeper, "use");
        script.settle();
        mend();
        assertThat(script.seen).containsExactly("mended", "through");
    }

    @Test
    void aParkedCallKeepsItsReferencesAndItsAnswer() {
        Act.MakePromise gate = script.client.makePromise();
        script.on("echo", play -> {
            play.returns(play.argument(0));
            buggy(play);
        });
        long result = script.client.call(ann, value("echo", gate.promise()));
        script.client.resolve(gate, bob);
        script.settle();
        assertThat(script.client.isTold(result)).isFalse();

        mend();
        assertThat(script.client.await(result)).isEqualTo(new Outcome.Reference(bob));
    }

    @Test
    void anOperatorFailsACallAsNotRunAndAStepIntoTheListOfFailures() {
        long result = script.client.call(ann, value("buggy", bob));
        script.client.tell(ann, "later");
        script.client.tell(ann, "last");
        script.settle();
        operate(kernel -> kernel.fail(parked().id(), "no"));
        assertThat((Outcome.Failure) script.client.await(result))
                .extracting(Outcome.Failure::certainty, Outcome.Failure::type, Outcome.Failure::message)
                .containsExactly(Outcome.Certainty.NOT_RUN, "FailedByOperator", "no (it was parked by Bug: a fault)");
        assertThat(script.seen).isEmpty();

        operate(kernel -> kernel.fail(parked().id(), "no"));
        isMended = true;
        operate(kernel -> kernel.retry(kernel.failures().getFirst().id()));
        assertThat(script.seen).containsExactly("last", "mended");
    }

    @Test
    void aChangeOfTheProgramRetriesAllOfItsParkedTurnsAndNoOthers() {
        for (int i = 0; i < 150; i++) {
            script.client.tell(script.client.ask(ann, "make").references()[0], "later");
        }
        script.on("install", play -> play.act(new Act.RetryParked(play.number() == 1 ? "test" : "another")));
        script.settle();
        isMended = true;
        script.client.ask(Names.host(0), "install 0");
        script.settle();
        assertThat(script.kernel(0).census().parkedTurns()).isEqualTo(150);

        script.client.ask(Names.host(0), "install 1");
        script.settle();
        assertThat(script.seen).hasSize(150);
        assertThat(script.kernel(0).census().stalledTurns()).isZero();
    }

    @Test
    void aParkedTurnsOwnTimersKeepTheirOrderAndHoldUpNoOtherObjects() {
        script.on("set", play -> {
            for (int timer : List.of(3, 1, 4, 2)) {
                play.act(new Act.Await(
                        play.delivery.fresh(Names.Kind.RECORD),
                        timer == 2 ? play.makeObject() : play.self(),
                        value("timer " + timer),
                        new long[0],
                        1,
                        play.delivery.timeMillis() + 100L * timer));
            }
            play.await(play.self(), value("buggy"));
        });
        script.client.tell(ann, "set");
        script.rig.clock.runFor(1000);
        assertThat(script.seen).containsExactly("timer 2");

        mend();
        assertThat(script.seen).containsExactly("timer 2", "mended", "timer 1", "timer 3", "timer 4");
    }

    @Test
    void cancellingAParkedTimerLetsItsObjectGoOn() {
        script.client.tell(ann, "later");
        script.client.tell(ann, "next");
        script.settle();
        long timer = parked().id();
        script.on("cancel", play -> play.act(new Act.Cancel(timer)));
        script.client.tell(bob, "cancel");
        script.settle();
        assertThat(script.seen).containsExactly("next");
        assertThat(script.kernel(0).parkedTurns()).isEmpty();
    }

    @Test
    void loopsOfStepsDoNotKeepTheCallsBehindThemWaiting() {
        script.on("loop", play -> {
            if (!isMended) {
                play.parks();
            } else if (script.seen.isEmpty()) {
                play.await(play.self(), value("loop"));
            }
        });
        script.on("start", play -> List.of(1, 2, 3).forEach(_ -> play.await(play.self(), value("loop"))));
        script.client.tell(ann, "start");
        script.client.tell(ann, "stop");
        script.settle();
        mend();
        assertThat(script.seen).containsExactly("stop");
    }

    @Test
    void endingItsVatRejectsAParkedCallAndThoseBehindIt() {
        List<Long> results = new ArrayList<>();
        for (String text : List.of("buggy", "next")) {
            results.add(script.client.call(ann, value(text, script.client.export())));
        }
        script.settle();
        script.end("ann");
        assertThat(results)
                .extracting(result -> ((Outcome.Failure) script.client.await(result)).type())
                .containsExactly("VatEnded", "VatEnded");
    }

    @Test
    void aTurnThatStoppedANodeIsRetriedOnlyByAnOperator() {
        script.on("fatal", play -> {
            if (isMended) {
                script.seen.add("mended");
            } else {
                play.parks(Errors.stoppedNode("it could not be stopped", "vat ann"));
            }
        });
        script.client.tell(ann, "fatal");
        script.settle();
        script.rig.machines.getFirst().crash(10);
        script.settle();
        assertThat(parked().attempts()).isOne();

        mend();
        assertThat(script.seen).containsExactly("mended");
    }

    @Test
    void aRetryIsToldWhenItWasLastParkedForStoppingANode() {
        List<Long> pardons = new ArrayList<>();
        List<Long> times = new ArrayList<>();
        script.on("fatal", play -> {
            pardons.add(play.delivery.pardonedMillis());
            times.add(play.delivery.timeMillis());
            if (times.size() == 1) {
                play.parks();
            } else if (times.size() == 2) {
                play.parks(Errors.stoppedNode("it could not be stopped", "vat ann"));
            }
        });
        script.client.tell(ann, "fatal");
        script.client.tell(ann, "fatal");
        script.settle();
        mend();
        script.rig.machines.getFirst().crash(10);
        script.settle();
        mend();

        assertThat(pardons).containsExactly(0L, 0L, times.get(1), 0L);
    }

    @Test
    void aHostsTurnFailsInstead() {
        assertThat(script.client.ask(Names.host(0), "buggy")).isInstanceOf(Outcome.Failure.class);
    }

    private void buggy(Play play) {
        if (isMended) {
            script.seen.add("mended");
        } else {
            play.parks();
        }
    }

    private ParkedTurn parked() {
        return script.kernel(0).parkedTurns().getFirst();
    }

    private void mend() {
        isMended = true;
        operate(kernel -> kernel.retry(parked().id()));
    }

    private void operate(Consumer<Kernel> action) {
        script.rig.machines.getFirst().use(action);
        script.settle();
    }
}
