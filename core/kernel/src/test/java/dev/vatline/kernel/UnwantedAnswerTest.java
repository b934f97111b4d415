package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large answer for a promise that its client has let go is deleted, and nothing may read it afterwards. */
class UnwantedAnswerTest {
    private static final int PART_BYTES = 1 << 10;
    private static final int CALLS = 4;

    @Test
    void aClientThatIsGivenThePromiseAgainIsToldItsValue() {
        Script script = new Script(new Settings(0, 100, 900, 600_000, 600_000, 600_000).withChunkBytes(PART_BYTES));
        Caller client = script.client;
        long bob = script.vat("bob", 1);
        long ann = script.vat("ann", 2);
        Outcome large = new Outcome.Data(new Value(new byte[PART_BYTES + 1], new long[0]));
        script.on("make", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(play.self(), value("", made.resolver())));
            play.tell(play.argument(0), "keep", made.promise());
            play.returns(new Outcome.Data(value("", made.promise())));
        });
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        script.on(
                "decide", play -> play.act(new Act.Resolve(play.delivery.state().references()[0], large)));
        script.on(
                "give",
                play -> play.tell(
                        play.argument(0), "take", play.delivery.state().references()));
        script.on("chatter", play -> IntStream.range(0, CALLS).forEach(_ -> play.tell(play.argument(0), "hello")));
        long listener = client.export();
        long box = client.call(bob, value("make", ann));
        long promise = client.await(box).references()[0];
        client.send(new Act.Release(promise, 1));
        script.settle();
        script.rig.machines.getFirst().crawl();

        script.rig.network.freeze(1, 2, 5000);
        client.tell(bob, "decide");
        script.rig.clock.runFor(200);
        client.send(new Act.Release(box, 1));
        script.rig.clock.runFor(500);
        // The second answer comes together with these calls, and waits behind them on disk.
        script.rig.network.freeze(1, 0, 500);
        client.tell(bob, "chatter", listener);
        client.tell(ann, "give", listener);

        assertThat(client.await(promise)).isEqualTo(large);
        script.finish();
    }
}
