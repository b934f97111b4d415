package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of tail calls and streams of promises that are longer than the kernel follows in one go. */
class LongLoopsTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCycleThroughHundredsOfTailCallsIsFound(boolean callsItsResult) {
        long bob = script.vat("bob", 2);
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on("down", play -> {
            if (play.number() > 0) {
                play.returns(play.call(play.argument(0), value("down " + (play.number() - 1), play.self())));
                return;
            }
            long first = play.delivery.state().references()[0];
            play.returns(callsItsResult ? play.call(first, value("never")) : first);
        });
        long result = client.call(ann, value("down 300", bob));
        client.tell(ann, "keep", result);

        assertThat(errorOf(client.await(result))).isEqualTo("Cycle");
        assertThat(script.seen).isEmpty();
    }

    @Test
    void theHeadOfALongStreamIsDroppedOverManySteps() {
        int length = 20_000;
        script.on("stream", play -> {
            Act.MakePromise last = play.makePromise();
            play.act(new Act.Save(play.self(), value("", last.promise())));
            play.tell(play.self(), "extend " + length, last.resolver());
        });
        script.on("extend", play -> {
            if (play.number() == 0) {
                play.act(new Act.Resolve(play.argument(0), Outcome.Data.NOTHING));
                return;
            }
            Act.MakePromise next = play.makePromise();
            play.act(new Act.Resolve(play.argument(0), new Outcome.Data(value("item", next.promise()))));
            play.tell(play.self(), "extend " + (play.number() - 1), next.resolver());
        });
        script.on("drop", play -> play.act(new Act.Save(play.self(), value(""))));
        client.ask(ann, "stream");
        script.settle();
        Machine machine = script.rig.machines.get(1);
        assertThat(machine.kernel().census().settledPromises()).isGreaterThan(length);
        machine.crawl();

        client.tell(ann, "drop");
        script.rig.clock.runUntil(
                "some had gone", () -> machine.kernel().census().settledPromises() < length);

        assertThat(machine.kernel().census().settledPromises()).isGreaterThan(length / 2);
        script.settle();
        assertThat(machine.kernel().census().settledPromises()).isZero();
    }
}
