package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.vatline.kernel.Caps;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Floods, under caps so low that sixty messages fill a connection and about a thousand get it cut. */
class OverloadTest extends Scenario {
    private static final Caps CAPS = new Caps(8 << 10, 128 << 10, 1L << 30, 8 << 10, 1_000_000);
    private static final int PER_TURN = 10;
    private static final int FLOOD = 750;
    private static final int PAST_THE_CAP = 1_500;

    @Override
    Caps caps() {
        return CAPS;
    }

    @Test
    void case27_twoFullConnectionsLetEachVatResolveWhatTheOtherWaitsFor() {
        a.promises("p", b);
        b.promises("q", a);
        c.makes("x", a);
        d.makes("y", b);

        stage.together(() -> {
            a.does(flood("q", 1, FLOOD, _ -> {}));
            b.does(flood("p", 1, FLOOD, _ -> {}));
        });
        assertSlowed(a);
        assertSlowed(b);
        stage.together(() -> {
            a.resolves("p", "x");
            b.resolves("q", "y");
        });
        stage.world().settle();

        assertThat(heardBy("x")).isEqualTo(messages(FLOOD));
        assertThat(heardBy("y")).isEqualTo(messages(FLOOD));
    }

    @Test
    void case28_theCallsThatReleaseTwoFloodsGetThroughAlthoughTheyAreSentLast() {
        a.promises("p", b);
        b.promises("q", a);
        c.makes("x", a);
        d.makes("y", b);

        stage.together(() -> {
            a.does(flood("q", 1, FLOOD, release("B", "q", "y")));
            b.does(flood("p", 1, FLOOD, release("A", "p", "x")));
        });
        assertSlowed(a);
        assertSlowed(b);
        stage.world().settle();

        assertThat(heardBy("x")).isEqualTo(messages(FLOOD));
        assertThat(heardBy("y")).isEqualTo(messages(FLOOD));
    }

    private static Turn.Script release(String decider, String promise, String value) {
        return turn -> turn.get(decider)
                .tell(there -> there.resolver(promise).resolve(there.get(value).thing()));
    }

    @Test
    void case29_aFloodBehindAClosedSpliceDrainsInOrder() {
        b.promises("p", a);
        c.makes("x", b);
        Cut oldPath = stage.freeze(a, b);
        a.says("p", "m1");
        b.resolves("p", "x");

        a.does(flood("p", 2, FLOOD, _ -> {}));
        if (layout != Layout.ONE_KERNEL) {
            assertSlowed(a);
            assertThat(heardBy("x")).isEmpty();
            assertThat(stage.world().kernel(c.kernel()).census().heldFrames()).isGreaterThan(100);
            assertThat(stage.world().kernel(c.kernel()).census().seams()).isOne();
        }
        stage.mend(oldPath);
        stage.world().settle();

        assertThat(heardBy("x")).isEqualTo(messages(FLOOD));
    }

    @Test
    void case30_aSourceThatHearsOfNoDeliveriesIsSlowedAndThenCut() {
        assumeFalse(layout == Layout.ONE_KERNEL, "C always reaches A; the next test is the nearest thing");
        forwardThroughB();
        Cut news = stage.freeze(c, a);
        c.resolves("q", "x");

        floodUntilCut();
        List<String> saved = heardBy("x");
        stage.mend(news);

        assertSavedSendsRanAndNoOthers();
        assertThat(heardBy("x")).isEqualTo(saved);
    }

    @Test
    void case30_aSourceWhoseCallsPileUpTwoMachinesAwayIsSlowedAndThenCut() {
        forwardThroughB();

        floodUntilCut();
        c.resolves("q", "x");

        assertSavedSendsRanAndNoOthers();
    }

    private void forwardThroughB() {
        b.promises("p", a);
        c.promises("q", b);
        c.makes("x", c);
        b.resolves("p", "q");
    }

    private void floodUntilCut() {
        a.does(flood("p", 1, PAST_THE_CAP, _ -> {}));
        assertSlowed(a);
        stage.world().run(Duration.ofSeconds(30));
        if (a.isClient()) {
            assertThat(stage.world().await(stage.clientOf(a).ended())).hasMessageContaining("ConnectionCut");
            stage.end(a);
        }
    }

    /** A client's session ends with its cut, so only a vat is there to see each refusal, and to try again. */
    private void assertSavedSendsRanAndNoOthers() {
        stage.world().settle();
        int saved = heardBy("x").size();
        assertThat(saved).isBetween(FLOOD, PAST_THE_CAP - 1);
        if (!a.isClient()) {
            assertThat(heardBy("A"))
                    .isEqualTo(messages(PAST_THE_CAP).stream()
                            .skip(saved)
                            .map(word -> word + " NOT_RUN ConnectionCut")
                            .toList());
            a.does(turn -> {
                send(turn, turn.get("p"), "on the promise");
                send(turn, turn.get("p").value(), "on its value");
                turn.get("D").tell(atD -> send(atD, atD.argument(0), "on a copy"), turn.get("p"));
            });
            assertThat(heardBy("A"))
                    .endsWith("on the promise NOT_RUN ConnectionCut", "on its value NOT_RUN ConnectionCut");
            assertThat(heardBy("D")).containsExactly("on a copy NOT_RUN ConnectionCut");
        }
        assertThat(heardBy("x")).isEqualTo(messages(saved));
    }

    /** Past the soft limit, its backlog grows at the slowest rate: no faster, and no slower. */
    private void assertSlowed(Actor source) {
        stage.waitMillis(500);
        long before = stage.backlogBytes(source);
        stage.waitMillis(2_000);

        assertThat(before).isGreaterThan(CAPS.softBytes());
        assertThat((stage.backlogBytes(source) - before) / 2.0 / CAPS.slowestBytesPerSecond())
                .isBetween(0.8, 1.2);
    }

    /** Sends as fast as it is allowed to, and then runs a script. */
    private static Turn.Script flood(String target, int first, int last, Turn.Script then) {
        return turn -> {
            int end = Math.min(first + PER_TURN - 1, last);
            for (int number = first; number <= end; number++) {
                send(turn, turn.get(target), "m" + number);
            }
            turn.later(end < last ? flood(target, end + 1, last, then) : then);
        };
    }

    /** The sender notes the fate of a call that fails. */
    private static void send(Turn turn, Ref target, String word) {
        Ref result = target.ask(receiver -> {
            receiver.note(word);
            return null;
        });
        turn.when(result, told -> {
            if (!told.argument(0).fate().equals("fulfilled")) {
                told.note(word + " " + told.argument(0).fate());
            }
        });
    }
}
