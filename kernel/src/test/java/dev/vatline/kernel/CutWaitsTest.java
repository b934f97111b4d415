package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A wait for a cut follows its reference to whichever kernel that leads to. */
class CutWaitsTest {
    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(10_000, 50_000, 1_000_000, 1_000_000, 100)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long sink = script.vat("sink", 2);

    CutWaitsTest() {
        script.on("watch", play -> {
            play.act(new Act.Save(play.self(), value("", play.argument(0))));
            play.act(new Act.AwaitCut(
                    play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0)));
        });
        script.on("flood", play -> {
            long target = play.delivery.message().references().length > 0
                    ? play.argument(0)
                    : play.delivery.state().references()[0];
            for (int i = 0; i < play.number(); i++) {
                play.act(new Act.Send(target, padded("m", 1000), Names.NONE));
            }
        });
        script.on("m", _ -> {});
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void itRunsForAReferenceThatWasAPromise() {
        watchPromiseForSink();

        client.ask(ann, "flood 60");

        assertSeen("cut");
    }

    @Test
    void itRunsAfterItsObjectHasMoved() {
        client.ask(ann, "watch", sink);
        client.await(script.move(sink, 2, 0));
        client.ask(ann, "flood 1");
        script.settle();

        client.ask(ann, "flood 60");
        client.await(script.move(sink, 0, 2));

        assertSeen("cut");
    }

    @Test
    void itDoesNotRunForTheConnectionThatItsReferenceHasLeft() {
        watchPromiseForSink();

        client.ask(ann, "flood 60", script.vat("other", 0));

        assertSeen();
    }

    @Test
    void itRunsIfItsReferenceComesToAConnectionThatIsCutAlready() {
        Act.MakePromise promised = client.makePromise();
        client.ask(ann, "watch", promised.promise());
        script.rig.network.freeze(1, 2, 10_000);
        client.ask(ann, "flood 60", sink);
        client.resolve(promised, sink);
        script.rig.clock.runFor(1000);

        client.ask(ann, "flood 1");
        script.rig.clock.runFor(1000);

        assertThat(script.seen).containsExactly("cut");
    }

    private void watchPromiseForSink() {
        Act.MakePromise promised = client.makePromise();
        client.ask(ann, "watch", promised.promise());
        client.resolve(promised, sink);
        script.settle();
    }

    private void assertSeen(String... words) {
        script.settle();
        assertThat(script.seen).containsExactly(words);
    }
}
