package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.vatline.api.Refusal;
import dev.vatline.node.Node;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Turns that fail, nodes that crash and links that misbehave. {@link CrashAtEveryWriteTest} has case 24. */
class CrashTest extends Scenario {
    private record Sent(Host from, Host to, byte[] packet) {}

    @Test
    void case23_aTurnThatThrowsLeavesNoTraceAndSparesItsNeighbours() {
        assumeFalse(b.isClient(), "a client's methods are not transactions");

        a.does(turn -> {
            turn.get("B").tell(atB -> atB.get("C").say("before"));
            Ref failed = turn.get("B").ask(atB -> {
                atB.get("C").tell(atC -> atC.note("a trace"), atB.newPromise("p"), atB.newObject("x"));
                atB.forget("C");
                throw new Refusal("changed my mind");
            });
            turn.get("B").tell(atB -> atB.get("C").say("after"));
            turn.when(failed, told -> told.note(told.argument(0).fate()));
        });

        assertThat(heardBy("C")).containsExactly("before", "after");
        assertThat(heardBy("A")).containsExactly("THREW Refusal");
        stage.world().assertTablesEmpty();
    }

    /** Within one kernel there are no frames to repeat, and only the crash is left. */
    @Test
    void case25_oldFramesAndAcknowledgmentsAfterACrashDeliverNothing() {
        List<Sent> old = record();
        a.says("B", "m1");
        b.says("A", "reply");
        a.says("B", "m2");

        SimulatedNode node = stage.nodeOf(b);
        node.losePower();
        node.restart();
        stage.world().settle();
        a.says("B", "m3");
        b.says("A", "second reply");
        for (Sent sent : List.copyOf(old).reversed()) {
            network().inject(sent.from, sent.to, sent.packet);
        }
        a.says("B", "m4");

        assertThat(heardBy("B")).isEqualTo(messages(4));
        assertThat(heardBy("A")).containsExactly("reply", "second reply");
    }

    @Test
    void case26_aFrameAfterAGapWaitsAndOtherLinksGoOn() {
        assumeFalse(layout == Layout.ONE_KERNEL, "see BadPeerTest");
        a.says("B", "m1");
        Cut gap = network().drop(hostOf(a), hostOf(b));
        stage.together(() -> {
            a.says("B", "m2");
            stage.waitMillis(50);
            gap.mend();
            a.says("B", "m3");
            c.says("B", "from C");
        });
        stage.world().settle();

        assertThat(heardBy("B")).containsExactly("m1", "from C", "m2", "m3");
    }

    @Test
    void case26_rubbishFromAPeerRunsNothingAndOtherLinksGoOn() {
        assumeFalse(layout == Layout.ONE_KERNEL, "see BadPeerTest");
        List<Sent> seen = record();
        a.says("B", "m1");
        byte[] genuine = seen.stream()
                .filter(sent -> sent.from.equals(hostOf(a)) && sent.to.equals(hostOf(b)))
                .findFirst()
                .orElseThrow()
                .packet();
        byte[] noise = new byte[64];
        new SplittableRandom(1).nextBytes(noise);

        int round = 0;
        for (byte[] rubbish : List.of(new byte[0], noise, Arrays.copyOf(genuine, genuine.length - 1))) {
            String word = "from C " + ++round;
            stage.together(() -> {
                network().inject(hostOf(a), hostOf(b), rubbish);
                c.does(turn -> {
                    turn.note("sent " + word);
                    turn.get("B").say(word);
                });
            });
            a.says("B", "m" + (round + 1));
            stage.world().settle();
            assertThat(stage.diary().between("sent " + word, word)).isEqualTo(stage.path(c, b));
        }

        assertThat(heardBy("B")).filteredOn(word -> word.startsWith("m")).isEqualTo(messages(4));
    }

    /** Packets between kernels, from now on. */
    private List<Sent> record() {
        List<Sent> seen = new ArrayList<>();
        List<Host> ends = List.of(hostOf(a), hostOf(b));
        network().tap((from, to, packet) -> {
            if (ends.contains(from) && ends.contains(to) && Node.isDatagram(packet)) {
                seen.add(new Sent(from, to, packet));
            }
        });
        return seen;
    }

    private SimulatedNetwork network() {
        return stage.world().network();
    }

    private Host hostOf(Actor actor) {
        return stage.nodeOf(actor).host();
    }
}
