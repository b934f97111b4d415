package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a kernel's tables, disk or links are used without a bound, and that are not mended yet. */
class OpenBugsTest {
    private static final int HARD_BYTES = 1 << 20;
    private static final int SEND_BYTES = 10_000;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(HARD_BYTES / 16, HARD_BYTES, 1L << 34, 64 << 10, 1_000_000)));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private int sends;

    /** The control for the next two. */
    @Test
    void aVatThatSendsFromOneObjectIsSlowedBeforeItIsCut() {
        assertSlowed(play -> {
            send(play);
            pumpAgain(play, play.self());
        });
    }

    @Test
    @ExpectedToFail("only the object that sent is slowed")
    void aVatThatMakesAnObjectForEachSendIsSlowedBeforeItIsCut() {
        assertSlowed(play -> {
            send(play);
            pumpAgain(play, play.makeObject());
        });
    }

    @Test
    @ExpectedToFail("the object that makes the senders has no debt")
    void aVatThatMakesAWorkerForEachSendIsToo() {
        script.on("work", this::send);
        assertSlowed(play -> {
            play.tell(play.makeObject(), "work", play.argument(0));
            pumpAgain(play, play.self());
        });
    }

    @Test
    @ExpectedToFail("the kernel does not know which promise a step will resolve")
    void promisesThatWaitForEachOtherThroughStepsFail() {
        script.on("knot", play -> {
            Act.MakePromise one = play.makePromise();
            Act.MakePromise other = play.makePromise();
            play.await(one.promise(), value("resolve", other.resolver()));
            play.await(other.promise(), value("resolve", one.resolver()));
            play.returns(one.promise());
        });
        long result = client.call(ann, value("knot"));
        script.rig.clock.runFor(3_600_000);

        assertThat(client.isTold(result)).isTrue();
    }

    @Test
    @ExpectedToFail("a failed result keeps its place until its caller looks, so that the call can be retried")
    void aFailedResultRetiresOnceItsHolderHasBeenTold() {
        script.on("fail", play -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "No", "", "")));
        script.on(
                "keep",
                play -> play.act(new Act.Save(play.self(), value("", play.call(play.argument(0), value("fail"))))));
        client.ask(ann, "keep", bob);
        script.settle();

        assertThat(script.rig.total(Census::places)).isZero();
    }

    private void assertSlowed(Consumer<Play> pump) {
        script.on("pump", pump);
        client.tell(ann, "pump", client.makePromise().promise());
        script.rig.clock.runFor(3000);

        assertThat(sends).isBetween(1, HARD_BYTES / SEND_BYTES);
    }

    private void send(Play play) {
        sends++;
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
