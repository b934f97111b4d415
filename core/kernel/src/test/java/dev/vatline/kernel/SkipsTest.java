package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kernel that restarts cannot know whether its rows are old, so its links skip the positions that it may have used. */
class SkipsTest {
    private static final int SENDER = 1;
    private static final int HOME = 2;
    private static final int WITNESS = 3;
    private static final int COURIER = 4;

    private final Script script = new Script(Settings.DEFAULT, 5, Versions.V5);
    private final Machine sender = script.rig.machines.get(SENDER);
    private final long aide = script.vat("aide", SENDER);

    SkipsTest() {
        script.on("use", play -> play.tell(play.argument(0), "m " + play.number()));
        script.on("pass", play -> play.tell(play.argument(0), "back", play.argument(1), play.argument(2)));
        script.on("back", play -> play.tell(play.argument(0), "use 2", play.argument(1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {HOME, SENDER})
    void aReferenceThatIsHandedBackStillFollowsTheLostCall(int home) {
        assertTheLostCallIsFollowed(home, 1);
    }

    @Test
    void aLostCallIsStillFollowedAfterSevenMoreRestarts() {
        assertTheLostCallIsFollowed(HOME, 8);
    }

    @Test
    void aLostCallIsStillFollowedAfterEightMoreRestarts() {
        assertTheLostCallIsFollowed(HOME, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {HOME, SENDER})
    void aLostCallIsStillFollowedAfterThirtyMoreRestarts(int home) {
        assertTheLostCallIsFollowed(home, 31);
    }

    @Test
    void aSoundFenceThatIsOlderThanThirtyRestartsStillPasses() {
        script.rig.raiseVersion();
        long diary = script.vat("diary", HOME);
        long witness = script.vat("witness", WITNESS);
        script.on("keep", play -> play.tell(play.argument(0), "m kept"));
        script.on("lend", play -> {
            play.tell(play.argument(0), "m first");
            play.tell(play.argument(1), "keep", play.argument(0));
        });
        script.settle();
        script.rig.network.capture(WITNESS, HOME);
        script.client.ask(aide, "lend", diary, witness);
        script.rig.clock.runFor(100);
        for (int start = 0; start < 30; start++) {
            sender.crash(100);
            script.client.ask(aide, "use 0", diary);
        }
        script.rig.clock.runFor(1_000);
        assertThat(script.seen).doesNotContain("m kept");

        script.rig.network.release(WITNESS, HOME);
        script.settle();

        assertThat(script.seen).startsWith("m first").endsWith("m kept");
    }

    private void assertTheLostCallIsFollowed(int home, int starts) {
        script.rig.raiseVersion();
        long diary = script.vat("diary", home);
        long witness = script.vat("witness", WITNESS);
        long courier = script.vat("courier", COURIER);
        Caller caller = script.caller(SENDER, "caller", false);
        List.of("aide", "diary", "witness", "courier").forEach(name -> script.find(caller, name));
        script.settle();
        MemoryRows old = sender.rows.copy();

        script.rig.network.capture(SENDER, HOME);
        script.rig.network.capture(WITNESS, SENDER);
        script.rig.network.freeze(COURIER, SENDER, 20_000L * starts);
        caller.send(
                new Act.Send(diary, value("lost"), Names.NONE),
                new Act.Send(witness, value("pass", courier, aide, diary), Names.NONE));
        script.rig.clock.runFor(100);
        caller.line.leave();
        script.rig.clock.runFor(20);
        sender.goBackTo(old, 1_000);
        script.rig.network.release(SENDER, HOME);
        long other = script.vat("other", home);
        for (int start = 1; start < starts; start++) {
            script.client.ask(aide, "use 0", other);
            sender.crash(100);
        }
        script.rig.clock.runFor(1_000);
        script.seen.clear();
        IntStream.range(0, 20).forEach(_ -> script.client.ask(aide, "use 1", other));
        script.rig.clock.runFor(30_000L * starts);

        assertThat(script.seen).hasSize(20).containsOnly("m 1");
        assertThat(script.kernel(home).peersAwaitedInVain()).containsExactly(SENDER);
    }

    @Test
    void manyRestartsLoseNoCallAndLeaveFewRowsInMemory() {
        script.rig.raiseVersion();
        useAfterEachRestart(30);

        assertThat(count(Space.SKIPS, SENDER))
                .as("eight for each of three links")
                .isEqualTo(24);
        assertThat(count(Space.GAPS, HOME)).isEqualTo(8);
        assertThat(count(Space.OLD_SKIPS, HOME))
                .as("one for each earlier restart")
                .isEqualTo(22);
        script.finish();
    }

    @Test
    void skipsThatTheReceiverHasYetToHearOfCountAsNoFrames() {
        script.rig.raiseVersion();
        long diary = script.vat("diary", HOME);
        script.settle();
        script.rig.network.capture(SENDER, HOME);
        for (int call = 0; call < 12; call++) {
            sender.crash(1_000);
            script.client.ask(aide, "use " + call, diary);
        }
        assertThat(script.kernel(SENDER).census().unacknowledgedFrames()).isBetween(12L, 50L);

        script.rig.network.release(SENDER, HOME);
        script.settle();

        assertThat(script.seen).containsExactlyElementsOf(calls(12));
        script.finish();
    }

    @Test
    void aRestartAtVersionFiveSkipsNothing() {
        useAfterEachRestart(2);

        assertThat(count(Space.SKIPS, SENDER) + count(Space.GAPS, HOME)).isZero();
    }

    private void useAfterEachRestart(int restarts) {
        long diary = script.vat("diary", HOME);
        for (int call = 0; call < restarts; call++) {
            sender.crash(1_000);
            script.client.ask(aide, "use 0", aide);
            script.client.ask(aide, "use " + (call + 1), diary);
        }
        script.settle();

        assertThat(script.seen)
                .filteredOn(seen -> !seen.equals("m 0"))
                .isEqualTo(calls(restarts + 1).subList(1, restarts + 1));
    }

    private static List<String> calls(int count) {
        return IntStream.range(0, count).mapToObj(call -> "m " + call).toList();
    }

    private long count(Space space, int kernel) {
        return script.rig.machines.get(kernel).rows.all().stream()
                .filter(row -> row.key()[0] == space.code())
                .count();
    }
}
