package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Network;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bob leaves kernel 1 while something is held up. Random runs do not meet these. */
class UnsettledMovesTest {
    private static final long HELD_MILLIS = 10_000;
    private static final int CALLS = 100;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);

    UnsettledMovesTest() {
        script.on("use", play -> play.tell(play.argument(0), "m " + play.number()));
    }

    /** Only Bob's entry for the promise knows that a later copy, which is unresolved, leads to where he has called. */
    @Test
    void anEntryThatIsLetGoStaysUntilTheMoveHasSettled() {
        script.on("keep", play -> {
            play.tell(play.argument(0), "m 0");
            play.act(new Act.Save(play.self(), play.delivery.message()));
        });
        script.on("drop", play -> play.act(new Act.Save(play.self(), Wording.value("state"))));
        script.on("pass", play -> play.tell(play.argument(0), "use 1", play.argument(1)));
        Act.MakePromise made = client.makePromise();
        script.rig.network.freeze(1, 2, HELD_MILLIS);
        script.rig.network.freeze(2, 1, HELD_MILLIS / 4);
        script.rig.network.freeze(2, 0, HELD_MILLIS / 2);
        client.tell(cy, "pass", bob, made.promise());
        script.rig.clock.runFor(50);
        client.resolve(made, cy);
        client.await(made.promise());
        client.ask(bob, "keep", made.promise());
        client.await(script.move(bob, 1, 0));
        client.ask(bob, "drop");
        script.settle();

        assertThat(script.seen).containsExactly("m 0", "m 1");
    }

    /** The source had given up the count of the promise in a waiting call. Its large answer follows the call, and never comes. */
    @Test
    void aSourceThatIsLostBetweenACallAndItsPromisesAnswerRetiresNoPlaceEarly() {
        script.on("park", Play::parks);
        script.on("keep", play -> play.act(new Act.Save(play.self(), play.delivery.message())));
        Act.MakePromise made = client.makePromise();
        client.ask(cy, "keep", made.promise());
        client.tell(bob, "park");
        // A large call is not packed with the frames behind it.
        client.tell(bob, "read " + "x".repeat(100_000), made.promise());
        script.settle();
        script.rig.network.freeze(0, 2, HELD_MILLIS);
        client.send(new Act.Resolve(made.resolver(), new Outcome.Data(Wording.value("x".repeat(5_000_000)))));
        script.rig.clock.runFor(3000);
        long tickets = script.kernel(2).census().tickets();
        script.move(bob, 1, 2);
        for (int millis = 0; millis < 2000 && script.kernel(2).census().tickets() == tickets; millis++) {
            script.rig.clock.runFor(1);
        }
        assertThat(script.kernel(2).census().tickets())
                .as("the copy's ticket, and its room")
                .isEqualTo(tickets + 2);

        script.rig.machines.get(2).use(kernel -> kernel.abandon(1, false));
        script.rig.clock.runFor(3 * HELD_MILLIS);

        assertThat(script.kernel(2).moves()).isEmpty();
        assertThat(script.kernel(2).census().tickets()).isZero();
        assertThat(script.kernel(0).census().anomalies())
                .as("frames that found no place")
                .isZero();
    }

    /**
     * One packet of the handover is late, so the rest is parked at the target's gate. The source is abandoned just as that
     * begins to pass, a frame in each batch.
     */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void whatIsLeavingTheGateWhenItsSourceIsAbandonedArrivesBeforeTheCopyIsJudged(boolean isCutLost, boolean crashes) {
        script.on("park", Play::parks);
        client.tell(bob, "park");
        IntStream.range(0, CALLS).forEach(_ -> client.tell(bob, "later " + "x".repeat(2_000)));
        script.settle();
        Machine target = script.rig.machines.get(2);
        script.move(bob, 1, 2);
        script.rig.clock.runUntil(
                "Bob had left", () -> script.kernel(1).census().vats() == 0);
        List<byte[]> packets = script.rig.network.capture(1, 2);
        script.rig.clock.runFor(Network.DELAY_MILLIS);
        assertThat(packets).hasSizeGreaterThan(2);

        target.crawl();
        target.use(kernel -> {
            packets.subList(1, packets.size() - (isCutLost ? 1 : 0)).forEach(packet -> kernel.receive(1, packet));
            kernel.receive(1, packets.getFirst());
            assertThat(kernel.census().vats()).as("Bob has not arrived").isOne();
            kernel.abandon(1, false);
        });
        script.rig.clock.runFor(5);
        if (crashes) {
            target.crash(10);
        }
        script.rig.clock.runFor(HELD_MILLIS);

        Census census = target.kernel().census();
        assertThat(census.vats()).as("Cy, and Bob if all of him came").isEqualTo(isCutLost ? 1 : 2);
        assertThat(census.parkedTurns()).isEqualTo(isCutLost ? 0 : 1);
        assertThat(census.heldFrames()).isEqualTo(isCutLost ? 0 : CALLS + 1);
    }

    /** Kernel 2 is alive, and kernel 0 has yet to hear that it has been given up. */
    @Test
    void aMoveDoesNotSettleBetweenALossAndItsRepair() {
        script.rig.network.freeze(1, 2, HELD_MILLIS);
        client.ask(bob, "use 0", cy);
        client.await(script.move(bob, 1, 0));
        script.rig.machines.get(1).use(kernel -> kernel.abandon(2, false));
        script.rig.clock.runFor(1000);

        client.ask(bob, "use 1", cy);
        script.rig.clock.runFor(1000);

        assertThat(script.seen).isEmpty();
    }
}
