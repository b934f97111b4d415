package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One vat floods a queue that it shares with Ann, who has no part in that. */
class BystandersTest {
    private static final int FLOOD = 5000;

    /** Why all that a link holds goes again. */
    enum Ending {
        NEW_ROUTE,
        NEW_SENDER,
        NEW_RECEIVER
    }

    private final Script script = new Script(Settings.DEFAULT.withChunkBytes(4 << 10));
    private final Caller client = script.client;
    private final long flooder = script.vat("flooder", 1);
    private final long ann = script.vat("ann", 1);
    private int flooded;

    BystandersTest() {
        script.on("flooded", _ -> flooded++);
        script.on("light", _ -> script.seen.add(String.valueOf(flooded)));
    }

    @Test
    void herTimerFiresWhileALoopSetsOverdueOnes() {
        int[] pages = {0};
        script.on("page", play -> {
            IntStream.range(0, 200).forEach(_ -> setTimer(play, "due", 1));
            if (++pages[0] < 300) {
                long id = play.delivery.fresh(Names.Kind.RECORD);
                play.act(new Act.Await(id, play.self(), value("page"), new long[0], 0, Act.Await.NEVER));
            }
        });
        script.on("due", _ -> {});
        script.on("nap", play -> setTimer(play, "woke", play.delivery.timeMillis() + 20));
        script.on("woke", _ -> script.seen.add("woke"));
        script.rig.machines.get(1).crawl();
        client.tell(flooder, "page");
        client.tell(ann, "nap");

        script.rig.clock.runUntil("she woke", () -> !script.seen.isEmpty());

        assertThat(pages[0]).isLessThan(100);
    }

    @Test
    void herTimerDoesNotWaitForManyThatCameDueJustBefore() {
        long[] dueMillis = {0};
        script.on("set", play -> {
            dueMillis[0] = play.delivery.timeMillis() + 10_000;
            IntStream.range(0, FLOOD).forEach(_ -> setTimer(play, "flooded", dueMillis[0]));
        });
        script.on("nap", play -> setTimer(play, "woke", dueMillis[0] + 1));
        script.on("woke", play -> script.seen.add(String.valueOf(play.delivery.timeMillis() - dueMillis[0])));
        client.tell(flooder, "set");
        script.rig.clock.runFor(1_000);
        client.tell(ann, "nap");
        script.rig.clock.runFor(1_000);
        script.rig.machines.get(1).crawl();

        script.rig.clock.runUntil("she woke", () -> !script.seen.isEmpty());

        assertThat(Integer.parseInt(script.seen.getFirst())).isLessThan(20);
    }

    @Test
    void herCallAfterAHealDoesNotWaitForTheBacklogOfTheCut() {
        long bob = floodDuringACut();
        script.rig.machines.get(1).use(kernel -> kernel.routeChanged(2));
        script.rig.clock.runUntil("the flood had begun to arrive", () -> flooded > 0);

        client.tell(ann, "call", bob);
        script.rig.clock.runUntil("all had come", () -> flooded == FLOOD && !script.seen.isEmpty());

        assertThat(Integer.parseInt(script.seen.getFirst())).isLessThan(FLOOD / 4);
        script.finish();
    }

    @ParameterizedTest
    @EnumSource
    void herCallFromDuringACutDoesNotWaitForItsBacklog(Ending ending) {
        long bob = floodDuringACut();
        client.tell(ann, "call", bob);
        script.rig.clock.runFor(1_000);

        switch (ending) {
            case NEW_ROUTE -> script.rig.machines.get(1).use(kernel -> kernel.routeChanged(2));
            case NEW_SENDER -> script.rig.machines.get(1).crash(100);
            case NEW_RECEIVER -> script.rig.machines.get(2).crash(10_000);
        }
        script.rig.clock.runUntil("all had come", () -> flooded == FLOOD && !script.seen.isEmpty());

        assertThat(Integer.parseInt(script.seen.getFirst())).isLessThan(FLOOD / 4);
        script.finish();
    }

    @Test
    void herCallsDoNotWaitThoughTheyHaveBecomeABacklogThemselves() {
        int calls = 100;
        long bob = floodDuringACut();
        script.rig.network.freeze(1, 2, 1_000L * calls);
        for (int call = 0; call < calls; call++) {
            client.tell(ann, "call", bob);
            script.rig.clock.runFor(900);
        }

        script.rig.clock.runUntil("hers had come", () -> script.seen.size() == calls);

        assertThat(Integer.parseInt(script.seen.getLast())).isLessThan(FLOOD / 4);
    }

    @Test
    void herRequestToTheDirectoryDoesNotWaitForTheFloodsRequests() {
        script.on("flood", play -> {
            IntStream.range(0, 50).forEach(_ -> play.tell(Names.host(1), "flooded"));
            if (play.number() > 1) {
                play.tell(play.self(), "flood " + (play.number() - 1));
            }
        });
        script.on("call", play -> play.tell(Names.host(1), "light"));
        script.rig.machines.get(1).crawl();
        client.tell(flooder, "flood " + FLOOD / 50);
        script.rig.clock.runUntil("the flood had begun to arrive", () -> flooded > FLOOD / 10);

        client.tell(ann, "call");
        script.rig.clock.runUntil("hers had come", () -> !script.seen.isEmpty());

        assertThat(Integer.parseInt(script.seen.getFirst())).isLessThan(FLOOD / 2);
    }

    @Test
    void theFloodsRequestsToTheDirectoryKeepTheirOrderThroughCrashes() {
        List<Integer> served = new ArrayList<>();
        script.on(
                "flood",
                play -> IntStream.range(0, FLOOD).forEach(number -> play.tell(Names.host(1), "serve " + number)));
        Machine machine = script.rig.machines.get(1);
        script.on("serve", play -> machine.onCommit(() -> served.add(play.number())));
        machine.crawl();

        client.tell(flooder, "flood");
        for (int crash = 0; crash < 20; crash++) {
            script.rig.clock.runFor(500 + crash);
            machine.crash(10);
        }
        script.settle();

        assertThat(served).isEqualTo(IntStream.range(0, FLOOD).boxed().toList());
        script.finish();
    }

    @Test
    void herTimerDoesNotWaitForThoseOfSeveralVatsThatCameDueJustBefore() {
        int vats = 10;
        // Small parts would give each of these vats a line after 16 timers.
        Script usual = new Script();
        long dueMillis = usual.rig.clock.wallMillis() + 10_000;
        usual.on("set", play -> IntStream.range(0, FLOOD / vats).forEach(_ -> setTimer(play, "due", dueMillis)));
        usual.on("nap", play -> setTimer(play, "woke", dueMillis + 1));
        usual.on("due", _ -> {});
        IntStream.range(0, vats).forEach(number -> usual.client.ask(usual.vat("flooder" + number, 1), "set"));
        usual.client.ask(usual.vat("ann", 1), "nap");
        usual.rig.clock.runFor(1_000);
        Machine machine = usual.rig.machines.get(1);
        long writesBefore = machine.rows.writes();

        machine.crawl();
        usual.rig.clock.runUntil("she woke", () -> !usual.seen.isEmpty());

        assertThat(machine.rows.writes() - writesBefore)
                .as("rows written before she woke")
                .isLessThan(FLOOD / 4);
    }

    @Test
    void herCallDoesNotWaitForABacklogOfAFewStretches() {
        assertThat(floodedBeforeHerCall(100)).isLessThan(FLOOD / 4);
    }

    /** With these small parts a link remembers 512 stretches, and not 16,384. */
    @Test
    @ExpectedToFail(
            value = "heavy flows join the shared queue once a link has too many stretches",
            withExceptions = AssertionError.class)
    void herCallDoesNotWaitForABacklogOfVeryManyStretches() {
        assertThat(floodedBeforeHerCall(2500)).isLessThan(FLOOD / 4);
    }

    /** Two vats take turns to flood a link that is cut, and then Ann uses it. */
    private int floodedBeforeHerCall(int stretches) {
        long[] flooders = {flooder, script.vat("second", 1)};
        long sink = script.vat("sink", 2);
        long bob = script.vat("bob", 2);
        script.on(
                "flood",
                play -> IntStream.range(0, FLOOD / stretches)
                        .forEach(_ -> play.act(new Act.Send(play.argument(0), padded("flooded ", 1000), Names.NONE))));
        script.on("call", play -> play.tell(play.argument(0), "light"));
        script.rig.network.freeze(1, 2, 110_000);
        for (int stretch = 0; stretch < stretches; stretch++) {
            client.tell(flooders[stretch % 2], "flood", sink);
            script.rig.clock.runFor(100_000 / stretches);
        }
        client.ask(ann, "call", bob);
        script.rig.clock.runUntil("all had come", () -> flooded == FLOOD && !script.seen.isEmpty());
        return Integer.parseInt(script.seen.getFirst());
    }

    /** Returns Bob, who is beside the flood's sink. The cut lasts five more seconds. */
    private long floodDuringACut() {
        long sink = script.vat("sink", 2);
        long bob = script.vat("bob", 2);
        script.on(
                "flood",
                play -> IntStream.range(0, FLOOD)
                        .forEach(_ -> play.act(new Act.Send(play.argument(0), padded("flooded ", 1000), Names.NONE))));
        script.on("call", play -> play.tell(play.argument(0), "light"));
        script.rig.network.freeze(1, 2, 20_000);
        client.ask(flooder, "flood", sink);
        script.rig.clock.runFor(15_000);
        return bob;
    }

    private static void setTimer(Play play, String word, long dueMillis) {
        long id = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(id, play.self(), value(word), new long[0], 1, dueMillis));
    }
}
