package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A vat is slowed before it is cut, however many of its objects share a flood. */
class ManySendersTest {
    private static final int HARD_BYTES = 1 << 20;
    private static final int SEND_BYTES = 10_000;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(HARD_BYTES / 16, HARD_BYTES, 1L << 34, 64 << 10, 1_000_000)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private int sends;

    @Test
    void aVatThatSendsFromOneObjectIsSlowedBeforeItIsCut() {
        assertSlowed(play -> {
            send(play);
            pumpAgain(play, play.self());
        });
    }

    @Test
    void aVatThatMakesAnObjectForEachSendIsSlowedBeforeItIsCut() {
        assertSlowed(play -> {
            send(play);
            pumpAgain(play, play.makeObject());
        });
    }

    @Test
    void aVatThatMakesAWorkerForEachSendIsSlowedBeforeItIsCut() {
        script.on("work", this::send);
        assertSlowed(play -> {
            play.tell(play.makeObject(), "work", play.argument(0));
            pumpAgain(play, play.self());
        });
    }

    @Test
    void aPausingVatStillAnswersAndMovesAndRegainsItsSpeedOnceItsFloodIsReleased() {
        script.on("pump", play -> {
            send(play);
            if (sends + 1 < 300) {
                pumpAgain(play, play.makeObject());
            }
        });
        Act.MakePromise dam = client.makePromise();
        client.tell(ann, "pump", dam.promise());
        script.rig.clock.runFor(2000);
        long startMillis = script.rig.clock.wallMillis();

        client.ask(ann, "ping");
        assertThat(script.rig.clock.wallMillis() - startMillis).isLessThan(500);
        client.await(script.move(ann, 1, 2));
        client.resolve(dam, bob);
        script.rig.clock.runFor(4000);

        assertThat(script.seen).filteredOn("m"::equals).hasSize(300);
    }

    @Test
    void aCallThatSendsNothingDoesNotWaitForTheSlowedWorkersAheadOfIt() {
        script.on("work", this::send);
        script.on(
                "hire",
                play -> IntStream.range(0, 90).forEach(_ -> play.tell(play.makeObject(), "work", play.argument(0))));
        client.ask(ann, "hire", client.makePromise().promise());

        long startMillis = script.rig.clock.wallMillis();
        client.ask(ann, "ping");

        assertThat(script.rig.clock.wallMillis() - startMillis).isLessThan(500);
    }

    private void assertSlowed(Consumer<Play> pump) {
        script.on("pump", pump);
        client.tell(ann, "pump", client.makePromise().promise());
        script.rig.clock.runFor(3000);

        assertThat(sends).isBetween(1, HARD_BYTES / SEND_BYTES);
    }

    private void send(Play play) {
        play.delivery.whenSaved(() -> sends++);
        play.act(new Act.Send(play.argument(0), padded("m", SEND_BYTES), Names.NONE));
    }

    private static void pumpAgain(Play play, long object) {
        play.act(new Act.Await(
                play.delivery.fresh(Names.Kind.RECORD),
                object,
                value("pump", play.argument(0)),
                new long[0],
                1,
                play.delivery.timeMillis() + 10));
    }
}
