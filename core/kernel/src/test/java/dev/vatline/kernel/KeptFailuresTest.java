package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann keeps the result of a call that fails at Bob, at once or after a tail call. */
class KeptFailuresTest {
    private final Script script = new Script(new Settings(64, 100, 900, 3_600_000, 3_600_000, 3_600_000));
    private final Caller client = script.client;
    private final long cy = script.vat("cy", 0);
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    KeptFailuresTest() {
        script.on("pay", play -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "No", "", "")));
        script.on("relay", play -> play.returns(play.call(play.argument(0), value("pay"))));
        script.on("keep", play -> {
            long result = play.number() == 0
                    ? play.call(play.argument(0), value("pay"))
                    : play.call(play.argument(1), value("relay", play.argument(0)));
            play.act(new Act.Save(play.self(), value("", result)));
        });
        script.on("look", play -> play.delivery.outcome(play.delivery.state().references()[0]));
        script.on("forget", play -> play.act(new Act.Save(play.self(), value(""))));
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFailedResultRetiresOnceItsHolderHasBeenTold(int tailCalls) {
        keep(tailCalls);

        assertThat(script.rig.total(Census::promiseEntries)).isZero();
        assertThat(script.rig.total(Census::failures)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLaterLookDropsTheUndoneCall(int tailCalls) {
        keep(tailCalls);

        client.ask(ann, "look");
        script.settle();

        assertThat(script.rig.total(Census::continuations)).isZero();
        assertThat(script.rig.total(Census::failures)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFailureThatIsLetGoUnseenCanBeRetriedAfterBothVatsHaveMoved(int tailCalls) {
        keep(tailCalls);
        client.await(script.move(ann, 1, 0));
        client.await(script.move(bob, 2, 1));

        client.ask(ann, "forget");

        assertOneRetryRunsAt(1);
        client.await(script.move(ann, 0, 1));
        client.await(script.move(bob, 1, 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"look", "forget"})
    void aVerdictMayOvertakeTheRequestToKeepItsCall(String verdict) {
        script.settle();
        client.tell(ann, "keep 1", bob, cy);
        script.rig.clock.runFor(130);
        script.rig.network.freeze(1, 0, 3000);
        script.rig.clock.runFor(1000);

        client.tell(ann, verdict);
        script.rig.clock.runFor(1000);

        assertThat(script.kernel(2).census().places()).isOne();
        assertThat(script.kernel(2).failures()).hasSize(verdict.equals("look") ? 0 : 1);
        assertThat(script.kernel(2).census().continuations())
                .isEqualTo(script.kernel(2).failures().size());
    }

    /** Its row leaves the small cache while the vat is copied, and is read again for the chain that comes with the cut. */
    @Test
    void aLargeFailedChainCanBeRetriedAfterItsVatHasMoved() {
        long open = client.makePromise().promise();
        long first = client.line.fresh(Names.Kind.PROMISE);
        client.send(
                new Act.Send(bob, padded("pay", 300_000), first), new Act.Send(first, value("next", open), Names.NONE));
        script.settle();

        client.await(script.move(bob, 2, 1));

        assertOneRetryRunsAt(1);
        client.await(script.move(bob, 1, 2));
    }

    private void keep(int tailCalls) {
        client.ask(ann, "keep " + tailCalls, bob, cy);
        script.settle();
    }

    private void assertOneRetryRunsAt(int id) {
        script.settle();
        script.on("pay", _ -> script.seen.add("paid"));
        assertThat(script.rig.total(Census::failures)).isOne();
        script.rig
                .machines
                .get(id)
                .use(kernel -> kernel.retry(kernel.failures().getFirst().id()));
        script.settle();
        assertThat(script.seen).containsExactly("paid");
    }
}
