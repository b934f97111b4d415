package dev.vatline.kernel.session;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import org.junit.jupiter.api.Test;

/** The first two releases did not save which calls a session's earlier processes had been given. */
class EarlySessionsTest {
    private final Script script = new Script();

    @Test
    void aCallThatWasGivenBeforeTheUpgradeIsNotSaidNotToHaveRun() {
        long ann = script.vat("ann", 1);
        Caller first = script.caller(0, "worker", true);
        long object = first.export();
        first.send(new Act.Publish("inbox", object));
        script.on("keep", play -> play.act(new Act.Save(play.self(), play.delivery.message())));
        script.on("use", play -> play.returns(play.call(play.delivery.state().references()[0], value("pay"))));
        first.ask(script.find(first, "ann"), "keep", object);
        long result = script.client.call(ann, value("use"));
        script.settle();
        long call = first.events(Event.Deliver.class).getFirst().call();
        script.caller(0, "worker", true);
        script.settle();
        saveAsFormatTwoDid();

        Caller last = script.caller(0, "worker", true);
        last.send(new Act.Publish("inbox", object));
        script.settle();
        var refusal = new Outcome.Failure(Outcome.Certainty.NOT_RUN, "UnknownMethod", "", "client");
        last.send(new Act.Answer(call, refusal));

        assertThat(script.client.await(result)).isEqualTo(refusal.asUnknown());
    }

    /** As it saved a session between two processes. */
    private void saveAsFormatTwoDid() {
        var machine = script.rig.machines.getFirst();
        machine.crash(10);
        Space.SESSIONS.forEach(machine.rows.copy(), (key, in) -> {
            Session session = Session.read(in);
            if (session.openCalls > 0) {
                session.hasClaims = false;
                session.hasIncarnation = false;
                var out = new Encoder();
                session.write(out);
                machine.rows.put(Key.toBytes(Space.SESSIONS, key.major(), key.minor()), out.finish());
            }
        });
        script.rig.clock.runFor(1000);
    }
}
