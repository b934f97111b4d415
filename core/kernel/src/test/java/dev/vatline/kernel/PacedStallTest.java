package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop of steps floods a promise, so its object is slowed for as long as it goes on. One of those steps is parked. */
class PacedStallTest {
    private static final int PACE_BYTES = 10_000;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(10_000, 100_000_000, 100_000_000, PACE_BYTES, 100)));
    private final Caller client = script.client;
    private final long pump = script.vat("pump", 1);
    private final Act.MakePromise sink = client.makePromise();
    private boolean isBuggy;
    private boolean isOver;
    private long sentBytes;

    @ParameterizedTest
    @ValueSource(ints = {100, 5000})
    void theCallsThatWaitedRunAfterItsRetryInOrderAndAtItsPace(int messageBytes) {
        script.on("tick", play -> {
            if (isBuggy) {
                play.parks();
            } else if (!isOver) {
                sentBytes += messageBytes;
                play.act(new Act.Send(play.argument(0), padded("m", messageBytes), Names.NONE));
                play.act(new Act.Await(
                        play.delivery.fresh(Names.Kind.RECORD),
                        play.self(),
                        value("tick", play.argument(0)),
                        new long[0],
                        1,
                        play.delivery.timeMillis() + 10));
            }
        });
        script.on("send", play -> {
            sentBytes += PACE_BYTES;
            script.seen.add("send " + play.number());
            play.act(new Act.Send(play.argument(0), padded("m", PACE_BYTES), Names.NONE));
        });
        script.on("m", _ -> {});
        client.tell(pump, "tick", sink.promise());
        script.rig.clock.runFor(10_000);
        isBuggy = true;
        script.rig.clock.runFor(5000);
        numbered("send", 20).forEach(text -> client.tell(pump, text, sink.promise()));
        script.rig.clock.runFor(1000);

        isBuggy = false;
        sentBytes = 0;
        script.rig
                .machines
                .get(1)
                .use(kernel -> kernel.retry(kernel.parkedTurns().getFirst().id()));
        script.rig.clock.runFor(5000);
        assertThat(sentBytes).isLessThan(8L * PACE_BYTES);
        client.tell(pump, "later");
        script.rig.clock.runFor(60_000);

        assertThat(script.seen)
                .startsWith(numbered("send", 20).toArray(String[]::new))
                .endsWith("later")
                .hasSize(21);
        isOver = true;
        client.resolve(sink, pump);
        script.finish();
    }
}
